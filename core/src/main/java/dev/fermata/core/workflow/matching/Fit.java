package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;

/** Says whether a committed tuple can serve one of a match's wants at all. */
@FunctionalInterface
public interface Fit {
  Fit ANY = (_, _) -> true;

  boolean test(int want, ByteString tuple);
}
