package dev.fermata.core.workflow;

import dev.fermata.core.schema.*;
import java.util.List;
import org.jspecify.annotations.Nullable;

public final class Execution {
  public static final class DamagedCheckpoint extends RuntimeException {}

  public static Execution resume(Program program, History history) {
    throw new UnsupportedOperationException();
  }

  public int replayed() {
    throw new UnsupportedOperationException();
  }

  public void answer(Answer answer) {
    throw new UnsupportedOperationException();
  }

  public Pause run(long wallMillis) {
    throw new UnsupportedOperationException();
  }

  public void found(Found found) {
    throw new UnsupportedOperationException();
  }

  public void lookAgain() {
    throw new UnsupportedOperationException();
  }

  public List<Claim> claims() {
    throw new UnsupportedOperationException();
  }

  public boolean mustAppend() {
    throw new UnsupportedOperationException();
  }

  public boolean needsCheck() {
    throw new UnsupportedOperationException();
  }

  public void checked() {
    throw new UnsupportedOperationException();
  }

  public Progress drain() {
    throw new UnsupportedOperationException();
  }

  public long firstEventBehind(List<Claim> stale) {
    throw new UnsupportedOperationException();
  }

  public @Nullable Execution rewind(long event) {
    throw new UnsupportedOperationException();
  }
}
