package dev.fermata.core.commit;

import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Position;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One attempt at its coordinator, until every shard has settled it. */
final class OpenCommit {
  /** The approximate memory of a part, besides its message. */
  private static final int PART_BYTES = 2 << 10;

  /** The same for each claim or delta. Parsed, a small one takes several times its bytes. */
  private static final int ENTRY_BYTES = 256;

  /** The attempt's business with one shard. */
  final class Participant {
    final DecisionSender sender;

    /** How many tuples it changes there, as far as that is still known. */
    final int changes;

    /** Whether the attempt waits for this shard's vote, or for it to settle. */
    boolean awaited;

    private long chargedBytes;

    private Participant(DecisionSender sender, int changes) {
      this.sender = sender;
      this.changes = changes;
    }

    OpenCommit commit() {
      return OpenCommit.this;
    }
  }

  final Attempt attempt;

  /** Its memory, with the ending that the workflow holds meanwhile if this leader has seen it. */
  final long bytes;

  /** In the order of the attempt's parts. */
  final Participant[] participants;

  @Nullable PreparePhase prepare;
  @Nullable Decision decision;
  int unsettledShards;

  /** The position at which its commit has been proposed. The log may yet abort it. */
  @Nullable Position position;

  /** Its neighbours in a chain. The predecessor is dropped once this attempt is decided. */
  @Nullable OpenCommit predecessor;

  @Nullable OpenCommit follower;

  OpenCommit(Attempt attempt, int endingBytes, IntFunction<DecisionSender> senders) {
    this.attempt = attempt;
    unsettledShards = attempt.getPartsCount();
    participants = new Participant[unsettledShards];
    long sum = endingBytes;
    for (int i = 0; i < participants.length; i++) {
      var part = attempt.getParts(i);
      long entries = (long) part.getClaimsCount() + part.getDeltasCount();
      sum += PART_BYTES + ENTRY_BYTES * entries + part.getSerializedSize();
      participants[i] = new Participant(senders.apply(part.getShard()), part.getDeltasCount());
    }
    bytes = sum;
  }

  boolean hasPartOn(int shard) {
    return attempt.getPartsList().stream().anyMatch(part -> part.getShard() == shard);
  }

  /** Only then can it be in a chain, or have others wait in line for it. */
  boolean hadTurn() {
    return attempt.getContender().getConflicts() > 0;
  }

  boolean isAborted() {
    return decision != null && !decision.hasPosition();
  }

  /** Visits the prepare phases of the attempts that come after it in its chain, in order. */
  void forEachFollower(Consumer<PreparePhase> action) {
    for (var next = follower; next != null && next.prepare != null; next = next.follower) {
      action.accept(next.prepare);
    }
  }

  /** Shares its memory equally among the shards that it waits for, or else all of its own. */
  void charge() {
    int awaited = 0;
    for (var participant : participants) {
      awaited += participant.awaited ? 1 : 0;
    }
    long share = unsettledShards == 0 ? 0 : bytes / (awaited == 0 ? participants.length : awaited);
    for (var participant : participants) {
      long charge = awaited == 0 || participant.awaited ? share : 0;
      participant.sender.chargedBytes += charge - participant.chargedBytes;
      participant.chargedBytes = charge;
    }
  }
}
