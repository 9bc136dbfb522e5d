package dev.fermata.core.view;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Packet;
import org.jspecify.annotations.Nullable;

/**
 * Answers one lane's requests for the node's {@link CounterReplica}. On the control group's lane it
 * also has that follow the log, and enrols it.
 */
public final class CounterServer {
  private final Router router;
  private final CounterReplica replica;
  private @Nullable Log<?, ?> followed;
  private boolean enrolling;

  public CounterServer(Router router, CounterReplica replica) {
    this.router = router;
    this.replica = replica;
  }

  /** Enrols the replica if it has not yet, so that it is available when another replica fails. */
  public void enrolIfNeeded() {
    var log = router.replicaHere(Groups.CONTROL);
    if (log == null) {
      return;
    }
    if (!log.equals(followed)) {
      followed = log;
      log.watchLastEntry(replica::follow);
    }
    var entry = replica.lacksEnrolment();
    if (entry == null || enrolling) {
      return;
    }
    enrolling = true;
    ControlRequests.control(
        router,
        ControlRequest.newBuilder().setEnrol(true),
        response -> {
          enrolling = false;
          if (response.getEpoch() != 0) {
            replica.enrolled(entry.incarnation(), response.getEpoch());
          }
        });
  }

  public void onIncrement(String asker, Packet packet) {
    var increment = packet.getIncrement();
    var offer = replica.increment(increment.getAtLeast(), increment.getTicks());
    if (!offer.hasReached()) {
      enrolIfNeeded();
    }
    var answer = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    router.send(asker, answer.setOffer(offer).build());
  }
}
