package dev.fermata.core.space;

import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a shard's space: its tuples, its holds, and the set of settled attempts.
 * This is the participant's state in two-phase commit.
 *
 * <p>Invariant: the same commands give the same verdicts on every replica, whenever each was saved
 * or rebuilt.
 */
public final class Space {
  /**
   * Is notified of changes to holds. It is called from inside {@link #apply}, so it must defer any
   * real work.
   */
  public interface Observer {
    default void granted() {}

    default void committed(Hold hold, Position position) {}

    default void released(Hold hold, boolean committed) {}
  }

  public static final Observer NOBODY = new Observer() {};

  public final Channels channels;
  public final Holds holds;
  public final RecentDeltas recent;
  private final SettledSet settled;
  private Observer observer = NOBODY;

  /** Loads the state that the store held at the end of a {@link #save}. */
  public Space(Store store) {
    this(store, Channels.USUAL_CAPACITY);
  }

  public Space(Store store, int cachedChannels) {
    this.channels = new Channels(store, cachedChannels);
    this.holds = new Holds(store, channels);
    this.recent = new RecentDeltas(store);
    this.settled = new SettledSet(store);
  }

  /** Applies a command of the log. The returned verdict is meaningful only for a prepare. */
  public Verdict apply(SpaceCommand command, long shardTime) {
    recent.trim(shardTime);
    return switch (command.getKindCase()) {
      case PREPARE -> prepare(command.getPrepare());
      case SETTLE -> settle(command.getSettle(), shardTime);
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
    return holds.upTo(Long.MAX_VALUE).stream().map(Hold::attempt).toList();
  }

  /**
   * Drops all holds, settled attempts and recent deltas. A restore needs this, since the new
   * cluster has its own attempts and snapshots.
   */
  public void dropAttempts() {
    List.copyOf(holds.upTo(Long.MAX_VALUE)).forEach(hold -> release(hold, false));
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

  private Verdict prepare(Prepare prepare) {
    var knownVerdict = knownVerdict(prepare.getAttempt());
    if (knownVerdict != null) {
      return knownVerdict;
    }
    var channelParts = ChannelPart.of(prepare.getPart());
    var verdict = holds.judge(channelParts);
    if (verdict == Verdict.GRANTED) {
      holds.add(prepare, channelParts);
      observer.granted();
    }
    return verdict;
  }

  private Verdict settle(Settle settle, long shardTime) {
    for (var decision : settle.getDecisionsList()) {
      settled.add(decision.getAttempt());
      var hold = holds.get(decision.getAttempt());
      if (hold != null) {
        if (decision.hasPosition()) {
          recent.add(decision.getPosition(), hold.prepare(), shardTime);
          observer.committed(hold, decision.getPosition());
        }
        release(hold, decision.hasPosition());
      }
    }
    settle.getRangesList().forEach(settled::add);
    if (settle.hasLowWater()) {
      settled.raise(settle.getLowWater());
      holds.before(settle.getLowWater()).forEach(abandoned -> release(abandoned, false));
    }
    return Verdict.SETTLED;
  }

  private void release(Hold hold, boolean committed) {
    holds.release(hold, committed);
    observer.released(hold, committed);
  }
}
