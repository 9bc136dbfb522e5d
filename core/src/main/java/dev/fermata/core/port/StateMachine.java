package dev.fermata.core.port;

/**
 * The state machine of one replica. It is built from its {@link Store}, and built again when that
 * has been changed beneath it, by another replica's copy or by what the leader has saved.
 *
 * @param <C> its commands
 * @param <R> what applying one tells the proposer
 */
public interface StateMachine<C, R> {
  /** Applies a committed command. The same commands give the same results on every replica. */
  R apply(C command);

  /**
   * Writes to the store whatever has changed in memory alone. It is called between commands, a few
   * times a second while they come, so what lives for less than that may never be written at all.
   */
  void save();

  /**
   * Whether what the store holds after a {@link #save} depends on the commands alone, and not on
   * when the machine was built, read or saved before. If so, followers need not run it: they take
   * what their leader saves, and build one only to be elected or to bridge a gap.
   */
  default boolean savesAlike() {
    return false;
  }

  /** This replica is proven, leads in this term, and has applied every entry of earlier terms. */
  void lead(long term);

  /** It has stopped leading. Called once for each {@link #lead}, also before it is discarded. */
  void follow();
}
