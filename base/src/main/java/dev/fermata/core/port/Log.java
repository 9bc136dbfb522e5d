package dev.fermata.core.port;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's handle on its group's replicated log.
 *
 * <p>Proposals and confirmations are allowed only between {@link StateMachine#lead} and {@link
 * StateMachine#follow}. Those still open at {@code follow} are never called back, and their outcome
 * is unknown. The log keeps a prefix of one term's proposals, in order, each once, and only as
 * entries of that term.
 */
public interface Log<C, R> {
  /**
   * How a replica sees its group.
   *
   * @param leader null if it knows of none
   * @param voters the committed voting members
   * @param learners members that are still catching up
   * @param votes whether this replica knows that it is a voter
   * @param appliedIndex how far it knows the log to be committed; a follower's state may trail that
   * @param waitingFor why this replica cannot serve yet, in words for an operator; empty if it can
   * @param damage what is wrong with its state on disk, until that is repaired; empty if nothing
   * @param incarnations the latest known incarnation of each node; 0 for one that is left out. A
   *     machine with a lower one has been replaced, and must not be believed
   */
  record Report(
      long term,
      @Nullable String leader,
      List<String> voters,
      List<String> learners,
      boolean proven,
      boolean votes,
      long appliedIndex,
      String waitingFor,
      String damage,
      Map<String, Long> incarnations) {
    /** Part of {@code waitingFor} if the group cannot go on until an operator trusts disks. */
    public static final String OPERATOR_DECIDES = "an operator must decide";
  }

  /**
   * The last entry of a proven voter's log, which need not be committed or durable yet.
   *
   * @param membership is equal on two replicas only if they have the same voters, from the same
   *     change of members
   * @param incarnations the latest known incarnation of each voter as of that entry, in the order
   *     of their names
   * @param self this replica's place in that list
   */
  record LastEntry(long term, long index, long membership, List<Long> incarnations, int self) {
    public long incarnation() {
      return incarnations.get(self);
    }
  }

  /** Proposes a command. The callback runs straight after it was applied here, before the next. */
  void propose(C command, Consumer<R> applied);

  /**
   * A read index check: calls back once a proven majority, asked after this call, still follows
   * this leader, and all that was committed by then has been applied here.
   */
  void confirm(Runnable confirmed);

  /**
   * The bytes that are proposed and not yet applied. They grow with a slow disk or a lost majority.
   * One large command counts only in part.
   */
  long backlogBytes();

  /** Whether this leader has more than a batch of those, while its lane's logs have no room. */
  default boolean isShortOfMemory() {
    return false;
  }

  /**
   * The time since a running replica first got the last committed command, which is at most that
   * command's age. A state machine cannot measure this itself, since it may be given its commands
   * late.
   */
  long quietMillis();

  /** On the leader: whether its predecessor told it to take over. */
  default boolean wasHandedTheLead() {
    return false;
  }

  /** On the leader: how many committed entries the slowest follower lacks. */
  default long replicationLag() {
    return 0;
  }

  /** On the leader: whether every other voter, but for these, was proven when it last answered. */
  default boolean areVotersProvenExcept(List<String> excused) {
    return true;
  }

  /**
   * Says that the group's first commands bring a large state, which is whole once it passes this
   * test. Until then the replica takes no commands that the group has committed without it, if its
   * disk has no room for them.
   */
  default void fillsUntil(Predicate<Store> isWhole) {}

  /**
   * For a leader whose state is not {@link #fillsUntil whole} yet: the voters whose disks have no
   * room for a state of this size, or for the one that it has so far.
   */
  default List<String> votersWithoutRoomFor(long bytes) {
    return List.of();
  }

  /** On the leader, between two entries: the index of the last one that it has applied. */
  default long appliedIndex() {
    return report().appliedIndex();
  }

  /**
   * On the leader: calls back later with the commands of a batch of applied entries, from the one
   * after {@code after}. It gives none if the log no longer has that one.
   */
  default void readApplied(long after, long upTo, Consumer<List<List<ByteString>>> then) {
    then.accept(List.of());
  }

  /** Has the replica keep the entries above the index that its state names, while it has room. */
  default void keepsAbove(ToLongFunction<Store> index) {}

  /** About how much of the disk this replica's state takes. */
  default long stateBytes() {
    return 0;
  }

  /** The node that this replica believes to be the leader. Cheap, unlike {@link #report}. */
  @Nullable String leader();

  Report report();

  /** Whether this replica needs a copy of the state, and its disk has no room for one. Cheap. */
  default boolean lacksRoom() {
    return false;
  }

  /** Whether this replica's disk is not proven, or it needs a copy of the state. Cheap. */
  default boolean lacksData() {
    return false;
  }

  /** Whether this replica is getting or applying the entries that it missed while down. Cheap. */
  default boolean isCatchingUp() {
    return false;
  }

  /** Null unless this replica is proven, and a voter as of its last entry. Cheap. */
  @Nullable LastEntry lastEntry();

  /**
   * Tells the one watcher of {@link #lastEntry} now, and again whenever that may have changed. It
   * hears of a change of members or incarnations in the task that makes it, and so before any other
   * replica does, and of a stop before this replica leaves a token. It must not call the log.
   */
  void watchLastEntry(Consumer<@Nullable LastEntry> watcher);

  /**
   * On the leader: changes the members towards these voters, one safe step at a time. Idempotent.
   */
  void moveTo(List<String> voters);

  /**
   * Like {@link #confirm}, for the end of a move. It first tells the token store, if there is one,
   * so that the disks of the members that have left can never elect a leader.
   */
  default void confirmMove(Runnable confirmed) {
    confirm(confirmed);
  }

  /** On the leader: tells the token store of the last move, which may be from before it was set. */
  default void repeatLastMove() {}

  /**
   * On the leader, once every node that could lead later has the token store. A store that was
   * added to the cluster vouches for no disk of this group until then.
   */
  default void introduceToTokenStore() {}

  /**
   * On the leader, again and again while the view has a voter as down. With a token store, a bare
   * majority of three or five becomes the survivors, of which one can then reboot.
   */
  default void noteDown(String voter) {}

  /**
   * On a follower: names the voter that goes first in an election, if the leader falls silent or
   * its link breaks. That voter still needs the best log. An empty name means no preference.
   */
  default void nameSuccessor(String node) {}

  /** On the leader: tries to hand the lead to a voter that is proven and has caught up. */
  void handOver(String node);

  /**
   * Sets whether the group is so new that its replicas may be blank because they missed its
   * bootstrap. While it is, a unanimous vote counts even if most replicas are blank. Use this only
   * for a state machine that detects lost data by itself.
   */
  default void setNewGroup(boolean isNew) {}

  /**
   * Makes this replica wait for {@link #trustDisk} if it is its group's only voter and its disk is
   * unproven. Call it straight after opening the log.
   */
  default void holdLoneVoter() {}

  /**
   * Trusts this replica's disk to hold everything that it ever acknowledged, as an operator asks.
   */
  void trustDisk();

  /**
   * Stops a replica that has left its group, and deletes its log and state. If they name no other
   * voter, they are set aside.
   */
  void retire();
}
