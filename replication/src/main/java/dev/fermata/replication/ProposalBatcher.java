package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import java.util.function.Consumer;

/**
 * Takes the proposals and read confirmations of a state machine that leads, and batches them.
 *
 * <p>All commands that arrive while the leader syncs one entry share the next, unless that sync is
 * slow. The log is pipelined, so no command waits for the round trip of the entry before it.
 */
final class ProposalBatcher<C extends MessageLite, R> {
  /**
   * A diff up to this size is not sent as bulk traffic. It is too small to delay an append, and an
   * idle group then needs no second connection.
   */
  private static final int SMALL_DIFF_BYTES = 16 << 10;

  final Leadership leadership;

  private final Guard guard;
  private final Applier<C, R> applier;
  private final Proposals<C, R> proposals = new Proposals<>();
  private boolean sendScheduled;
  private boolean awaitingGap;
  private boolean betweenSlices;
  private long appendedAtMillis;

  /** Roughly the minimum of recent commit times, so that one stall does not space entries out. */
  private long commitMillis;

  ProposalBatcher(Guard guard, Leadership leadership, Applier<C, R> applier) {
    this.guard = guard;
    this.leadership = leadership;
    this.applier = applier;
  }

  void propose(C command, Consumer<R> applied) {
    proposals.add(command, applied);
    if (isAllCommitted() || mayPipeline()) {
      sendSoon();
    }
  }

  void confirm(Runnable confirmed) {
    leadership.readIndexQueue.add(confirmed);
    sendSoon();
  }

  void confirmMove(Runnable confirmed) {
    guard.lastMove.record(leadership, () -> confirm(confirmed));
  }

  void introduceToTokenStore() {
    confirm(guard.lastMove::introduce);
  }

  void changeMembers(Consumer<MembershipChanger> request) {
    request.accept(leadership.membershipChanger);
    sendSoon();
  }

  /** Sends a diff to the followers that hold the log up to the diff's start. */
  void share(long from, ByteString diff) {
    Host host = guard.host;
    boolean bulk = diff.size() > SMALL_DIFF_BYTES;
    leadership.holdersOf(from).forEach(follower -> host.send(follower, guard.group, diff, bulk));
  }

  long backlogBytes() {
    return proposals.bytes();
  }

  /** Applies an entry of this term. It uses the proposed objects, so nothing is parsed. */
  void apply(long index, Entry entry) {
    var batch = proposals.take(index);
    if (batch == null) {
      applier.apply(entry);
    } else {
      commitMillis = Math.min(commitMillis + 1, guard.host.loop.millis() - batch.sentAtMillis());
      applier.apply(entry, batch.proposals());
    }
  }

  /**
   * Confirms reads and schedules the next batch. Call it once all committed entries are applied.
   */
  void afterApply() {
    releaseReads();
    if (((proposals.hasWaiting() || leadership.membershipChanger.isHandingOver())
            && isAllCommitted())
        || (proposals.hasWaiting() && mayPipeline())
        || leadership.readIndexQueue.isPingDue(proposals.hasWaiting())) {
      sendSoon();
    }
  }

  private void releaseReads() {
    if (!betweenSlices && leadership.readIndexQueue.release()) {
      betweenSlices = true;
      guard.host.loop.soon(
          () -> {
            betweenSlices = false;
            sendSoon();
          });
    }
  }

  private void sendSoon() {
    if (!sendScheduled) {
      sendScheduled = true;
      guard.host.loop.late(
          () -> {
            sendScheduled = false;
            sendWaiting();
          });
    }
  }

  /** Sends the waiting commands, and then any ping for reads, so that no ping delays an entry. */
  void sendWaiting() {
    if (guard.owner.leadership() != leadership) {
      return;
    }
    if (isAllCommitted()) {
      if (leadership.membershipChanger.act()) {
        guard.owner.tellWatcher();
      } else {
        appendIfAny();
      }
    } else if (proposals.hasWaiting() && mayPipeline()) {
      pipeline();
    }
    releaseReads();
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
    // Spaces entries out, so that those of one round trip fill only half of the pipeline.
    long gapMillis = 2 * commitMillis / AppendSender.MAX_AHEAD;
    if (!isAllDurable()) {
      gapMillis = Math.max(gapMillis, guard.host.timings.raft().slowSyncMillis);
    }
    long waitMillis = appendedAtMillis + gapMillis - guard.host.loop.millis();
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
          sendSoon();
        });
  }

  /**
   * Whether another entry may be appended while earlier ones are uncommitted. Membership changes
   * and leadership transfers need an empty pipeline.
   */
  private boolean mayPipeline() {
    int inFlight = proposals.entriesInFlight();
    return !awaitingGap
        && inFlight < AppendSender.MAX_AHEAD
        && inFlight == guard.log.last() - applier.index()
        && (isAllDurable() || !guard.host.isSyncWorthAwaiting())
        && leadership.membershipChanger.isIdle();
  }

  private boolean isAllDurable() {
    return guard.log.durableIndex() == guard.log.last();
  }

  private boolean isAllCommitted() {
    return applier.index() == guard.log.last();
  }
}
