package dev.fermata.core.port;

/**
 * A read of a {@link Store} met damaged bytes. That stops one replica's state machine, but not the
 * process.
 *
 * <p>Code that runs callbacks for several replicas (a loop, a router, a shared request) catches it
 * around each callback and calls {@link #stopMachine}. All other code lets it propagate.
 */
public final class DamagedStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Runnable stopMachine;

  public DamagedStoreException(Throwable cause, Runnable stopMachine) {
    super(cause);
    this.stopMachine = stopMachine;
  }

  /**
   * Ends the state machine's lead at once, since it was interrupted halfway and must not answer.
   */
  public void stopMachine() {
    stopMachine.run();
  }
}
