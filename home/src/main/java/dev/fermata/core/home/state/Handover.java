package dev.fermata.core.home.state;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Reclaim;
import java.util.List;

/** Applies one reclaim: gives some of a workflow's calls to a new sender. */
record Handover(CallTable table, Reclaim reclaim, Grant grant) {
  /** Assigns those of the named calls that still wait. Returns whether there were any. */
  boolean ofDueCalls() {
    boolean claimed = false;
    long room = room();
    for (var due : reclaim.getDueList()) {
      var entry = table.find(due.getCall());
      if (room > 0 && entry != null && entry.delivery != null && entry.delivery.isWaitingAs(due)) {
        room -= entry.delivery.intent().getSerializedSize();
        if (entry.delivery.waitsInLine()) {
          table.participants.renewTimeout(grant.time());
        }
        entry.delivery.send(grant);
        table.changed(entry);
        claimed = true;
      }
    }
    return claimed;
  }

  /** Reassigns the keyed calls of a lost sender, and answers its once calls as lost. */
  void ofLostSender() {
    long room = room();
    for (var entry : List.copyOf(table.unanswered())) {
      if (entry.delivery != null && isTaken(entry.delivery)) {
        if (entry.delivery.wasHeldFrom(reclaim)) {
          entry.delivery.waitUntil(grant.time());
          table.changed(entry);
        } else if (entry.kind == Intent.Kind.ONCE || (room > 0 && !hasRate(entry))) {
          room -= entry.kind == Intent.Kind.ONCE ? 0 : entry.delivery.intent().getSerializedSize();
          handOver(entry);
        } else {
          entry.delivery.waitAfterLoss(grant);
          table.changed(entry);
        }
      }
    }
  }

  /** Only the logs of older backups report a broken connection in this way. */
  void ofBrokenCall() {
    var entry = table.find(reclaim.getCall());
    if (entry != null
        && entry.delivery != null
        && reclaim.getNewOwner().equals(entry.delivery.owner())) {
      handOver(entry);
    }
  }

  private boolean isTaken(Delivery call) {
    return reclaim.getLost().equals(call.owner())
        && (!reclaim.getOnlyHeld() || call.wasHeldFrom(reclaim));
  }

  private boolean hasRate(CallEntry entry) {
    return reclaim.getRatedServicesList().contains(entry.delivery().intent().getService());
  }

  private void handOver(CallEntry entry) {
    var lost = entry.delivery().handOver(grant);
    table.changed(entry);
    if (lost != null) {
      table.close(entry, lost, grant.time());
    }
  }

  /** The bytes that it may still assign. A duplicate finds them used up by its original. */
  private long room() {
    if (reclaim.getMaxBytes() == 0) {
      return Long.MAX_VALUE;
    }
    var given = table.givenBy(reclaim.getNonce());
    return reclaim.getMaxBytes() - given.stream().mapToLong(Intent::getSerializedSize).sum();
  }
}
