package dev.fermata.core.port;

/**
 * A read of a {@link Store} met damaged bytes. It ends the work of that one replica's machine, and
 * not the process.
 *
 * <p>Code that runs callbacks for several replicas (a loop, a router, a shared request) catches it
 * around each callback and calls {@link #stopMachine}. All other code lets it pass.
 */
public final class DamagedStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Runnable stopMachine;

  public DamagedStoreException(Throwable cause, Runnable stopMachine) {
    super(cause);
    this.stopMachine = stopMachine;
  }

  /** Ends the machine's lead at once, since it was interrupted halfway and must answer nobody. */
  public void stopMachine() {
    stopMachine.run();
  }
}
