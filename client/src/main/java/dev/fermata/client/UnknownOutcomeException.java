package dev.fermata.client;

/** No node gave an answer in time. The request may have taken effect, and is safe to repeat. */
public final class UnknownOutcomeException extends IllegalStateException {
  UnknownOutcomeException(String last) {
    super(
        "No node gave an answer. %s\nAny change may or may not have been made, so ask again with the same id."
            .formatted(last));
  }
}
