package dev.fermata.spring;

/** A prepare must wait for others. Its response tells the node that this is no failure. */
final class BusyException extends CallRefusedException {
  private static final long serialVersionUID = 1;

  BusyException(String message) {
    super(503, message);
  }
}
