package dev.fermata.core.space;

import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.ApplyPuts;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.TicketTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a shard's space: its tuples, its holds, and the set of settled attempts.
 * This is the participant's state in two-phase commit.
 *
 * <p>Invariant: the same commands give the same verdicts on every replica, whenever each was saved
 * or rebuilt.
 *
 * <p>A commit with many puts is applied by several commands, and what is not applied yet stays
 * held. To others it is then like a commit that has been settled on one shard and not yet on the
 * next.
 */
public final class Space {
  /**
   * Is notified of changes to holds. It is called from inside {@link #apply}, so it must defer any
   * real work.
   */
  public interface Observer {
    default void granted() {}

    default void ticketEnded(ChannelId channel) {}

    default void committed(Hold hold, Position position) {}

    /** This share of a hold has ended: a slice of a large commit, or some members. */
    default void releasedShare(Hold share, boolean committed) {}

    default void released(Hold hold, boolean committed) {}
  }

  public static final Observer NOBODY = new Observer() {};

  public final Channels channels;
  public final Holds holds;
  public final Tickets tickets;
  public final RecentDeltas recent;
  private final SettledSet settled;
  private Observer observer = NOBODY;

  /** Loads the state that the store held at the end of a {@link #save}. */
  public Space(Store store) {
    this(store, Channels.USUAL_CAPACITY);
  }

  public Space(Store store, int channelCacheBytes) {
    this.channels = new Channels(store, channelCacheBytes);
    this.holds = new Holds(store, channels);
    this.tickets =
        new Tickets(
            new TicketTable(store, channels),
            channels,
            holds,
            channel -> observer.ticketEnded(channel));
    this.recent = new RecentDeltas(store);
    this.settled = new SettledSet(store);
  }

  /** Keeps its caches within about this many bytes together. */
  public void limitCaches(LongSupplier maxBytes) {
    channels.limitCache(() -> maxBytes.getAsLong() / 3 * 2);
    recent.limitCache(() -> maxBytes.getAsLong() / 4);
  }

  /**
   * Applies a command of the log. The returned verdict is meaningful only for a prepare or a
   * ticket.
   */
  public Verdict apply(SpaceCommand command, long shardTime) {
    recent.trim(shardTime);
    return switch (command.getKindCase()) {
      case PREPARE -> prepare(command.getPrepare());
      case SETTLE -> settle(command.getSettle(), shardTime);
      case APPLY_PUTS -> applyPuts(command.getApplyPuts(), shardTime);
      case TICKET -> tickets.apply(command.getTicket(), command.getKeepsOwnCopies(), shardTime);
      case EXPIRE_TICKETS -> {
        tickets.expire(shardTime);
        yield Verdict.SETTLED;
      }
      case EXTEND_INDEX -> {
        channels.extend(command.getExtendIndex());
        yield Verdict.SETTLED;
      }
      case RETAIN_CHANGES -> {
        recent.retain(command.getRetainChanges());
        yield Verdict.SETTLED;
      }
      case KIND_NOT_SET -> throw new Invariants.Broken("the log has a command of a newer version");
    };
  }

  public void save() {
    channels.save();
    holds.save();
    recent.save();
    settled.save();
  }

  /** How many holds wait for their decision. */
  public int holds() {
    return holds.size();
  }

  /** The attempts that have a hold. */
  public List<AttemptId> holders() {
    var holders = new ArrayList<AttemptId>();
    holds.upTo(Long.MAX_VALUE).forEach(hold -> hold.forEachAttempt(holders::add));
    return holders;
  }

  /**
   * Drops all holds, settled attempts and recent deltas. A restore needs this, since the new
   * cluster has its own attempts and snapshots.
   */
  public void dropAttempts() {
    for (var hold : holds.upTo(Long.MAX_VALUE)) {
      var progress = holds.progressOf(hold.attempt());
      release(hold, progress == null ? null : progress.getPosition());
    }
    settled.clear();
    recent.clear();
  }

  public void observe(Observer observer) {
    this.observer = observer;
  }

  /**
   * Returns the verdict for a repeated prepare of an attempt that is held or settled, or null if
   * the attempt is new.
   */
  public @Nullable Verdict knownVerdict(AttemptId attempt) {
    if (holds.get(attempt) != null) {
      return Verdict.GRANTED;
    }
    return settled.contains(attempt) ? Verdict.SETTLED : null;
  }

  /** The same for any prepare. A combined one is judged only if all its members are new. */
  public @Nullable Verdict knownVerdict(Prepare prepare) {
    for (var member : prepare.getMembersList()) {
      if (knownVerdict(member.getAttempt()) != null) {
        return Verdict.BUSY;
      }
    }
    return knownVerdict(prepare.getAttempt());
  }

  private Verdict prepare(Prepare prepare) {
    var knownVerdict = knownVerdict(prepare);
    if (knownVerdict != null) {
      return knownVerdict;
    }
    var channelParts = ChannelPart.of(prepare.getPart());
    var workflow = prepare.getContender().getWorkflow();
    var verdict =
        Escrow.worse(holds.judge(prepare, channelParts), tickets.judge(workflow, channelParts));
    if (verdict == Verdict.GRANTED) {
      holds.add(prepare, channelParts);
      observer.granted();
    }
    return verdict;
  }

  private Verdict settle(Settle settle, long shardTime) {
    settle(settle.getDecisionsList(), settle.getMaxPuts(), shardTime);
    settle.getRangesList().forEach(settled::add);
    if (settle.hasLowWater()) {
      settled.raise(settle.getLowWater());
      for (var attempt : holds.before(settle.getLowWater())) {
        settle(List.of(Decision.newBuilder().setAttempt(attempt).build()), 0, shardTime);
      }
    }
    return Verdict.SETTLED;
  }

  private void settle(List<Decision> decisions, int maxPuts, long shardTime) {
    Map<Long, DecidedMembers> combined = Map.of();
    for (var decision : decisions) {
      settled.add(decision.getAttempt());
      var hold = holds.get(decision.getAttempt());
      if (hold == null || isCommitting(hold)) {
        continue;
      }
      if (hold.isCombined()) {
        var members = combined.get(hold.number());
        if (members == null) {
          members = new DecidedMembers(hold);
          combined = SmallMaps.with(combined, hold.number(), members);
        }
        members.add(decision);
      } else if (decision.hasPosition()) {
        commit(hold, decision.getPosition(), maxPuts, shardTime);
      } else {
        release(hold, null);
      }
    }
    combined.forEach((_, members) -> members.apply(holds, recent, observer, shardTime));
  }

  /**
   * The home may have forgotten such an attempt, so nothing that it says later concerns the hold.
   */
  private boolean isCommitting(Hold hold) {
    return holds.progressOf(hold.attempt()) != null;
  }

  private void commit(Hold hold, Position position, int maxPuts, long shardTime) {
    tickets.committed(hold.prepare().getContender().getWorkflow(), hold.channelParts(), shardTime);
    // A follower's commit needs all of this one's puts, so they cannot wait for later slices.
    if (maxPuts > 0
        && Holds.unconditionalPuts(hold.channelParts()) > maxPuts
        && !holds.isFollowed(hold)) {
      holds.beginCommit(hold, position);
      observer.committed(hold, position);
    } else {
      recent.add(
          position, workflowOf(hold), 0, hold.prepare().getPart().getDeltasList(), shardTime);
      observer.committed(hold, position);
      release(hold, position);
    }
  }

  private Verdict applyPuts(ApplyPuts command, long shardTime) {
    var hold = holds.get(command.getAttempt());
    var progress = holds.progressOf(command.getAttempt());
    if (hold == null || progress == null) {
      return Verdict.SETTLED;
    }
    var slice = holds.applyPuts(hold, command.getMaxPuts());
    int number = progress.getAppliedPuts();
    recent.add(progress.getPosition(), workflowOf(hold), number, deltasOf(slice), shardTime);
    observer.releasedShare(new Hold(hold.number(), hold.prepare(), slice), true);
    var rest = hold.channelParts();
    if (rest.isEmpty() || !rest.getLast().isUnconditional()) {
      recent.add(progress.getPosition(), workflowOf(hold), number + 1, deltasOf(rest), shardTime);
      release(hold, progress.getPosition());
    }
    return Verdict.SETTLED;
  }

  private static String workflowOf(Hold hold) {
    return hold.prepare().getContender().getWorkflow();
  }

  private static List<Delta> deltasOf(List<ChannelPart> channelParts) {
    return channelParts.stream().flatMap(ChannelPart::deltas).toList();
  }

  private void release(Hold hold, @Nullable Position committedAt) {
    holds.release(hold, committedAt);
    observer.released(hold, committedAt != null);
  }
}
