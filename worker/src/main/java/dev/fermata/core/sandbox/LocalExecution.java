package dev.fermata.core.sandbox;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An execution on the lane. Whatever may call the user's code is guarded. */
record LocalExecution(Execution execution, Supervision supervision) implements ExecutionHandle {
  @Override
  public Pause run(long wallMillis) {
    return supervision.guarded(() -> execution.run(wallMillis, supervision::shouldYield));
  }

  @Override
  public Progress drain() {
    var progress = supervision.guarded(execution::drain);
    // The allocation count includes garbage. A reload from the checkpoint lets it start from zero.
    if (progress.hasCheckpoint() && supervision.shouldShedGarbage()) {
      supervision.usage.clearBytes();
      var _ = supervision.guarded(execution::reloadCheckpoint);
    }
    return progress;
  }

  @Override
  public @Nullable ExecutionHandle rewind(long event, @Nullable RetryTerms terms) {
    supervision.usage.clearBytes();
    var rewound = supervision.guarded(() -> Optional.ofNullable(execution.rewind(event, terms)));
    return rewound.map(earlier -> new LocalExecution(earlier, supervision)).orElse(null);
  }

  @Override
  public void answer(Answer answer) {
    execution.answer(answer);
  }

  @Override
  public void found(Found found) {
    supervision.usage.add(0, found.getSerializedSize()); // The execution keeps the page.
    execution.found(found);
  }

  @Override
  public void readAgain() {
    execution.readAgain();
  }

  @Override
  public List<Claim> claims() {
    return execution.claims();
  }

  @Override
  public boolean needsCheck() {
    return execution.needsCheck();
  }

  @Override
  public boolean onlyStartsTimers() {
    return execution.onlyStartsTimers();
  }

  @Override
  public boolean checkNeedsPosition() {
    return execution.checkNeedsPosition();
  }

  @Override
  public void checked(Position position) {
    execution.checked(position);
  }

  @Override
  public boolean mustAppend() {
    return execution.mustAppend();
  }

  @Override
  public int awaitedAnswers() {
    return execution.awaitedAnswers();
  }

  @Override
  public long firstEventBehind(List<Claim> stale) {
    return execution.firstEventBehind(stale);
  }

  @Override
  public long reviewBefore() {
    return execution.reviewBefore();
  }

  @Override
  public boolean hasEnded() {
    return execution.hasEnded();
  }

  @Override
  public Progress unsent() {
    return execution.unsent();
  }

  @Override
  public int replayed() {
    return execution.replayed();
  }
}
