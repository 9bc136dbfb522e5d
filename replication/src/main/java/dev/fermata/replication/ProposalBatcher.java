package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import java.util.function.Consumer;

/**
 * A leadership that its machine has been told of: takes its requests, and sends them in batches.
 *
 * <p>Between near nodes one entry is in flight, and all that comes meanwhile shares the next. Where
 * a commit takes long, the log is pipelined, so that a command does not first wait out the round
 * trip of the entry before it.
 */
final class ProposalBatcher<C extends MessageLite, R> {
  /** Too little to delay an append, so an idle group needs no second connection. */
  private static final int SMALL_DIFF_BYTES = 16 << 10;

  /** The least time between pipelined entries. Commits that take less are not pipelined. */
  private static final long PIPELINE_GAP_MILLIS = 6;

  final Leadership leadership;

  private final Guard guard;
  private final Applier<C, R> applier;
  private final Proposals<C, R> proposals = new Proposals<>();
  private boolean pumping;
  private boolean awaitingGap;
  private long appendedAtMillis;

  /**
   * About the shortest time that a commit has lately taken, so that a mere stall does not count.
   */
  private long commitMillis;

  ProposalBatcher(Guard guard, Leadership leadership, Applier<C, R> applier) {
    this.guard = guard;
    this.leadership = leadership;
    this.applier = applier;
  }

  void propose(C command, Consumer<R> applied) {
    proposals.add(command, applied);
    if (isAllCommitted() || mayPipeline()) {
      pumpSoon();
    }
  }

  void confirm(Runnable confirmed) {
    leadership.readIndexQueue.add(confirmed);
    pumpSoon();
  }

  void reshape(Consumer<MembershipChanger> request) {
    request.accept(leadership.membershipChanger);
    pumpSoon();
  }

  /** Sends a diff to the followers whose logs are near enough to have a use for it. */
  void share(long from, ByteString diff) {
    Host host = guard.host;
    boolean bulk = diff.size() > SMALL_DIFF_BYTES;
    leadership.holdersOf(from).forEach(follower -> host.send(follower, guard.group, diff, bulk));
  }

  long backlogBytes() {
    return proposals.bytes();
  }

  /** Applies an entry of this term, from the very objects that were proposed. */
  void apply(long index, Entry entry) {
    var batch = proposals.take(index);
    if (batch == null) {
      applier.apply(entry);
    } else {
      commitMillis = Math.min(commitMillis + 1, guard.host.loop.millis() - batch.sentAtMillis());
      applier.apply(entry, batch.proposals());
    }
  }

  /** Called once all that is known to be committed has been applied. */
  void carryOn() {
    leadership.readIndexQueue.release();
    if (((proposals.hasWaiting() || leadership.membershipChanger.isHandingOver())
            && isAllCommitted())
        || (proposals.hasWaiting() && mayPipeline())
        || (leadership.readIndexQueue.isPingDue() && !proposals.hasWaiting())) {
      pumpSoon();
    }
  }

  private void pumpSoon() {
    if (!pumping) {
      pumping = true;
      guard.host.loop.late(
          () -> {
            pumping = false;
            pump();
          });
    }
  }

  /** Sends off what has gathered. A new entry goes first, so that no ping delays it. */
  void pump() {
    if (guard.owner.leadership() != leadership) {
      return;
    }
    if (isAllCommitted()) {
      if (!leadership.membershipChanger.act()) {
        appendIfAny();
      }
    } else if (proposals.hasWaiting() && mayPipeline()) {
      pipeline();
    }
    leadership.readIndexQueue.release();
    leadership.readIndexQueue.ask(proposals.hasWaiting());
  }

  private void appendIfAny() {
    if (proposals.hasWaiting() && !guard.owner.isCongested()) {
      appendedAtMillis = guard.host.loop.millis();
      int maxBytes = guard.host.settings.batchBytes();
      leadership.readIndexQueue.onEntry();
      guard.engine.append(proposals.nextEntry(guard.log.last() + 1, maxBytes, appendedAtMillis));
    }
  }

  private void pipeline() {
    long waitMillis = appendedAtMillis + PIPELINE_GAP_MILLIS - guard.host.loop.millis();
    if (waitMillis <= 0) {
      appendIfAny();
      leadership.sendAhead();
      return;
    }
    awaitingGap = true;
    guard.host.loop.after(
        waitMillis,
        () -> {
          awaitingGap = false;
          pumpSoon();
        });
  }

  /**
   * MicroRaft counts the leader's own copy only at a moment when all its log is durable, so the
   * next entry waits for that. Changes of members and of the lead need an empty pipeline.
   */
  private boolean mayPipeline() {
    int inFlight = proposals.entriesInFlight();
    return commitMillis > 2 * PIPELINE_GAP_MILLIS
        && !awaitingGap
        && inFlight < AppendSender.MAX_AHEAD
        && inFlight == guard.log.last() - applier.index()
        && guard.log.durableIndex() == guard.log.last()
        && leadership.membershipChanger.isIdle();
  }

  private boolean isAllCommitted() {
    return applier.index() == guard.log.last();
  }
}
