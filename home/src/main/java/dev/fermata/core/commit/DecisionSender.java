package dev.fermata.core.commit;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.commit.OpenCommit.Participant;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.AttemptIds;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The second phase of two-phase commit: sends one home's decisions to one shard, with one batch in
 * flight at a time.
 *
 * <p>If no other attempt is open at the shard, its acknowledgement may wait for another packet.
 * That is the next vote at the latest, so it seldom holds up the next batch.
 *
 * <p>Invariant: the low-water mark never passes an attempt whose decision is unsent, so the shard
 * may treat every earlier attempt as settled. {@link Coordinator} describes the whole protocol.
 */
final class DecisionSender {
  /** A shard applies a batch in one task, so a batch is closed once it changes this many tuples. */
  private static final int MAX_BATCH_CHANGES = 256;

  /** The memory of the open attempts that counts against this shard. */
  long chargedBytes;

  private final int shard;
  private final Router router;
  private final Consumer<Participant> settled;

  /** The attempts whose decision has not been sent yet. The first is the next low-water mark. */
  private final NavigableSet<AttemptId> unsettled = new TreeSet<>(AttemptIds.ORDER);

  private final Queue<Participant> unsent = new ArrayDeque<>();
  private final Queue<Participant> inFlight = new ArrayDeque<>();
  private @Nullable PendingRequest sending;

  /** The batch in flight, if its acknowledgement may wait. */
  private @Nullable Settle lazilyAcknowledged;

  /** The last low-water mark sent. The shard drops every hold below it. */
  private AttemptId lowWater = AttemptId.getDefaultInstance();

  DecisionSender(int shard, Router router, Consumer<Participant> settled) {
    this.shard = shard;
    this.router = router;
    this.settled = settled;
  }

  /**
   * Registers an attempt. This must be called in the attempts' order, and before the shard is asked
   * to prepare.
   */
  void expect(AttemptId attempt) {
    invariant(
        AttemptIds.ORDER.compare(lowWater, attempt) < 0,
        "attempt %s is below the low-water mark %s",
        attempt,
        lowWater);
    unsettled.add(attempt);
  }

  /** Sends the decision of an attempt that has one. */
  void send(Participant participant) {
    unsent.add(participant);
    hurry();
    if (!router.isCombining() && !participant.commit().hadTurn()) {
      sendNext();
    } else if (sending == null && unsent.size() == 1) {
      router.soon(this::sendNext); // The same log entry may decide the rest of its hold or chain.
    }
  }

  /** Repeats a batch whose acknowledgement may be waiting, and asks for that at once. */
  void hurry() {
    if (sending != null && lazilyAcknowledged != null) {
      sending.cancel();
      ask(lazilyAcknowledged, false);
    }
  }

  void stop() {
    lazilyAcknowledged = null;
    unsent.clear();
    if (sending != null) {
      sending.cancel();
    }
  }

  private void sendNext() {
    if (sending != null || unsent.isEmpty()) {
      return;
    }
    lowWater = unsettled.getFirst();
    var batch = Settle.newBuilder().setLowWater(lowWater);
    for (int changes = 0; !unsent.isEmpty() && changes < MAX_BATCH_CHANGES; ) {
      var participant = unsent.remove();
      inFlight.add(participant);
      changes += Math.max(1, participant.changes);
      var decision = Objects.requireNonNull(participant.commit().decision);
      batch.addDecisions(decision);
      if (participant.commit().hadTurn()) {
        batch.setUrgent(true);
      }
      boolean expected = unsettled.remove(decision.getAttempt());
      invariant(expected, "a shard would be told %s twice, or without a prepare", decision);
    }
    addRanges(batch);
    ask(batch.build(), unsettled.isEmpty() && !batch.getUrgent());
  }

  private void ask(Settle batch, boolean lazily) {
    lazilyAcknowledged = lazily ? batch : null;
    long holdMillis = lazily ? router.timings().commit().lazySettleAckMillis : 0;
    var request = SpaceRequest.newBuilder().setSettle(batch);
    sending = router.askSpace(shard, request, holdMillis, _ -> onSent());
  }

  /**
   * Tells the shard that no attempt is open between each decision and the open attempt before it.
   * An attempt that stays open holds back the low-water mark, and the shard would otherwise have to
   * remember every later attempt separately.
   */
  private void addRanges(Settle.Builder batch) {
    if (unsettled.isEmpty()) {
      return;
    }
    var lastAfterOpen = new TreeMap<AttemptId, AttemptId>(AttemptIds.ORDER);
    for (var decision : batch.getDecisionsList()) {
      var open = unsettled.lower(decision.getAttempt());
      if (open != null) {
        lastAfterOpen.merge(open, decision.getAttempt(), AttemptIds::later);
      }
    }
    lastAfterOpen.forEach(
        (open, last) -> batch.addRangesBuilder().setFirst(AttemptIds.next(open)).setLast(last));
  }

  private void onSent() {
    while (!inFlight.isEmpty()) {
      settled.accept(inFlight.remove());
    }
    sending = null;
    sendNext();
  }
}
