package dev.fermata.core.rpc;

/** What came of something that a client asked for. */
public sealed interface Outcome<T> {
  /** Why a request was refused. */
  enum Why {
    INVALID,
    NOT_FOUND,
    CONFLICT,
    GONE,
    OVERLOADED
  }

  record Done<T>(T value) implements Outcome<T> {}

  /** It changed nothing. */
  record Refused<T>(Why why, String detail) implements Outcome<T> {}

  /** It may have taken effect. Ask again, in the same words, at any node. */
  record Unknown<T>(String detail) implements Outcome<T> {}
}
