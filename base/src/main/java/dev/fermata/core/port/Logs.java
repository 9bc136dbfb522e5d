package dev.fermata.core.port;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The replicas that run on one loop. Groups are numbered from 0. */
public interface Logs {
  /** How replicas reach those of other nodes. Messages may be lost, repeated or reordered. */
  interface Wire {
    /** Sends a message. A bulk message carries state, and must not delay the others. */
    void send(String node, int group, ByteString message, boolean bulk);
  }

  /** Gives the replicas their wire. Called once, before the first {@link #open}. */
  void connect(Wire wire);

  /**
   * Writes a blank, proven replica of a group that has never run, in place of any earlier one, and
   * calls back once it is durable. The replica does not run until {@link #open}.
   *
   * @param bootstrapVersion identifies the choice of initial members that includes this process
   */
  void create(int group, long bootstrapVersion, Runnable durable);

  /**
   * Writes the blank replica that this node would have created in an earlier {@link #boot}, or in
   * this one, had it not missed the beginning of the group. It keeps a replica that exists. The
   * blank one is judged like any other: it is proven only in the same boot, and is lost if this
   * machine has since acknowledged anything for the group.
   */
  void createLate(int group, long bootstrapVersion, long boot, Runnable durable);

  /** The start id of this node's first process since its machine booted, which may be this one. */
  long boot(long start);

  /** Whether this machine is known to have acknowledged nothing for a group since it booted. */
  default boolean hasAcknowledgedNothing(int group) {
    return false;
  }

  /** Null if the node has no token store. */
  default @Nullable TokenStoreSetup tokenStore() {
    return null;
  }

  /**
   * Starts this node's replica of a group from whatever its disk holds: current, old or nothing.
   *
   * @param initialMembers the group's initial voters, the same list for the whole of its life
   * @param bootstrapVersion identifies that list, or is 0 if the group did not use {@link #create}.
   *     A replica that was created under another version counts as an empty disk
   * @param bootstrap true only in the explicit step that bootstraps the group. Otherwise a replica
   *     with an empty disk waits to be filled by a leader, and a group of such replicas elects none
   * @param machines builds the state machine, now and whenever its store has been changed from
   *     outside
   */
  <C extends MessageLite, R> Log<C, R> open(
      int group,
      List<String> initialMembers,
      long bootstrapVersion,
      boolean bootstrap,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines);

  /** Delivers a message that a {@link Wire} carried. It is dropped if the group is not open. */
  void receive(String node, int group, ByteString message);

  /**
   * A hint that the node's process may have ended, so that its followers need not wait for the
   * election timeout. A wrong hint deposes no leader that a majority still hears.
   */
  void linkLost(String node);

  /**
   * The last step of a clean stop. Leaves tokens in the token store, by which the replicas can be
   * proven after a reboot, and calls back when the process may end. The caller must limit its wait,
   * and end the process either way.
   */
  default void prepareToStop(Runnable done) {
    done.run();
  }

  /** The room on the disk that copies may take. */
  default long spareBytes() {
    return Long.MAX_VALUE;
  }

  /** How long the log has lately taken to sync, or -1 if it has not been written. */
  default long syncMillis() {
    return -1;
  }
}
