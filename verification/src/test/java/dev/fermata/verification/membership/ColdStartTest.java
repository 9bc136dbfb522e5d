package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Overload that must not outlast its cause, in virtual time. */
class ColdStartTest {
  private static final int SHARDS = 6;

  /** Three quarters of what a cluster sustains whose tasks take a millisecond each. */
  private static final int PER_SECOND = 90;

  /** A cold cluster is five times slower here. Clients repeat each refusal after a second. */
  @Test
  void aClusterRecoversFromAColdStartThoughItsClientsNeverBackOff() {
    assertThat(backlog(0)).as("the backlog of a cluster that is warm").isLessThan(2 * PER_SECOND);
    assertThat(backlog(30_000))
        .as("requests that still wait, 40 s after the cluster became warm")
        .isLessThan(2 * PER_SECOND);
  }

  private static int backlog(long coldMillis) {
    var fleet = Fleet.founded(1, 3, SHARDS, 3);
    slowDown(fleet, 5_000);
    fleet.scheduler.after(coldMillis, () -> slowDown(fleet, 1_000));
    var waiting = new HashSet<Integer>();
    for (int i = 0; i < 70 * PER_SECOND; i++) {
      int number = i;
      fleet.scheduler.after(1_000L * i / PER_SECOND, () -> insist(fleet, number, waiting));
    }
    fleet.scheduler.runFor(70_000);
    return waiting.size();
  }

  private static void slowDown(Fleet fleet, long microsPerTask) {
    for (var id : fleet.machines.keySet()) {
      fleet.node(id).loops().forEach(loop -> loop.slowDown(microsPerTask));
    }
  }

  private static void insist(Fleet fleet, int number, Set<Integer> waiting) {
    var node = fleet.node("n" + (1 + number % 3));
    var client = node.lane(number % 2).clientService();
    Consumer<Outcome<Status>> then =
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding()) {
            waiting.remove(number);
          } else {
            fleet.scheduler.after(1_000, () -> insist(fleet, number, waiting));
          }
        };
    waiting.add(number);
    node.loops()
        .get(number % 2)
        .soon(() -> client.transact("t" + number, note("k" + number % 20), then));
  }

  private static ByteString note(String key) {
    return ByteString.copyFromUtf8(
        "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(key));
  }
}
