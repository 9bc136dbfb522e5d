package dev.fermata.core.port;

/**
 * The state machine of one replica. It is built from its {@link Store}, and rebuilt when the store
 * has been changed from outside, by another replica's copy or by the leader's diff.
 *
 * @param <C> its commands
 * @param <R> the result of applying a command, for its proposer
 */
public interface StateMachine<C, R> {
  /** Applies a committed command. The same commands give the same results on every replica. */
  R apply(C command);

  /**
   * Writes to the store whatever has changed only in memory. It is called between commands, a few
   * times a second while they arrive, so short-lived state may never be written at all.
   */
  void save();

  /**
   * Whether what the store holds after a {@link #save} depends on the commands alone, and not on
   * when the state machine was built, read or saved before. If so, followers write their leader's
   * diffs, and build a state machine only to be elected or to bridge a gap between diffs. If not,
   * the state must be a single key, since a repair may take its keys from several replicas.
   */
  default boolean savesAlike() {
    return false;
  }

  /** This replica is proven, leads in this term, and has applied every entry of earlier terms. */
  void lead(long term);

  /**
   * This replica has stopped leading. Called once for each {@link #lead}, even if it is being
   * discarded.
   */
  void follow();
}
