package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import java.util.function.Consumer;

/**
 * A leadership that its machine has been told of: takes its requests, and sends them in batches.
 */
final class Tenure<C extends MessageLite, R> {
  /** Too little to delay an append, so an idle group needs no second connection. */
  private static final int SMALL_DIFF_BYTES = 16 << 10;

  final Leadership leadership;

  private final Guard guard;
  private final Applier<C, R> applier;
  private final Proposals<C, R> proposals = new Proposals<>();
  private boolean pumping;

  Tenure(Guard guard, Leadership leadership, Applier<C, R> applier) {
    this.guard = guard;
    this.leadership = leadership;
    this.applier = applier;
  }

  void propose(C command, Consumer<R> applied) {
    proposals.add(command, applied);
    if (isAllCommitted()) {
      pumpSoon();
    }
  }

  void confirm(Runnable confirmed) {
    leadership.confirmations.add(confirmed);
    pumpSoon();
  }

  void reshape(Consumer<Reshaper> request) {
    request.accept(leadership.reshaper);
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
    if (proposals.isInFlight(index)) {
      applier.apply(entry, proposals.takeInFlight());
    } else {
      applier.apply(entry);
    }
  }

  /** Called once all that is known to be committed has been applied. */
  void carryOn() {
    leadership.confirmations.release();
    if (((proposals.hasWaiting() || leadership.reshaper.isHandingOver()) && isAllCommitted())
        || (leadership.confirmations.isPingDue() && !proposals.hasWaiting())) {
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
    if (isAllCommitted()
        && !leadership.reshaper.act()
        && proposals.hasWaiting()
        && !guard.owner.isCongested()) {
      int maxBytes = guard.host.settings.batchBytes();
      leadership.confirmations.onEntry();
      guard.engine.append(proposals.nextEntry(guard.log.last() + 1, maxBytes));
    }
    leadership.confirmations.release();
    leadership.confirmations.ask(proposals.hasWaiting());
  }

  private boolean isAllCommitted() {
    return applier.index() == guard.log.last();
  }
}
