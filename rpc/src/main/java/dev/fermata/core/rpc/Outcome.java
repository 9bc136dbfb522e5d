package dev.fermata.core.rpc;

/** The outcome of a client's request. */
public sealed interface Outcome<T> {
  /** Why a request was refused. */
  enum Why {
    INVALID,
    /** It uses a channel of another namespace, without a grant. */
    FORBIDDEN,
    NOT_FOUND,
    CONFLICT,
    GONE,
    /** A message was recorded, and its workflow has ended without a reply. */
    UNANSWERED,
    /** It is too late, and whether an earlier try took effect is no longer known. */
    FORGOTTEN,
    OVERLOADED,
    /** A later request came first. An earlier try of this one may have taken effect before that. */
    OVERTAKEN
  }

  record Done<T>(T value) implements Outcome<T> {}

  /** The request changed nothing. */
  record Refused<T>(Why why, String detail) implements Outcome<T> {}

  /** The request may have taken effect. Send the same request again, to any node. */
  record Unknown<T>(String detail) implements Outcome<T> {}
}
