package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;

public final class Program {
  public static final String TRANSACTION = "transaction";
  public static final Program TRANSACTIONS = new Program();

  public static final class Refused extends Exception {
    public List<String> errors() {
      throw new UnsupportedOperationException();
    }
  }

  public static Program load(ByteString jar) throws Refused {
    throw new UnsupportedOperationException();
  }

  public ByteString hash() {
    return ByteString.EMPTY;
  }

  public Set<String> types() {
    return Set.of(TRANSACTION);
  }

  public Optional<String> problemWith(String type, ByteString canonicalInput) {
    throw new UnsupportedOperationException();
  }
}
