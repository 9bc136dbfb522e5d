package dev.fermata.verification.membership;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import org.junit.jupiter.api.Test;

/** Prints the figures of one-replica.md. Put it beside Fleet, and run it as a test. */
class WitnessCost {
  @Test
  void print() {
    for (int replicas : new int[] {1, 3}) {
      for (int padding : new int[] {0, 2_000}) {
        var fleet = Fleet.founded(1, 3, 1, replicas);
        fleet.machines.values().forEach(it -> it.disk.setSyncMillis(2));
        var leader = fleet.overview().shards().getFirst().leader();
        long[] sent = {0, 0};
        fleet.observer =
            packet -> {
              if (packet.hasReplication() && packet.getGroup() == 1) {
                sent[0]++;
                sent[1] += packet.getSerializedSize();
              }
            };
        long began = fleet.scheduler.millis();
        var service = fleet.node(leader).lane(1).clientService();
        for (int i = 0; i < 1_000; i++) {
          var id = "t" + i;
          var put =
              "{\"put\":[{\"channel\":\"c\",\"key\":\"%s\",\"tuple\":{\"a\":\"%s\"}}]}"
                  .formatted(id, "x".repeat(padding));
          fleet.<Outcome<Status>>await(
              then -> service.transact(id, ByteString.copyFromUtf8(put), then));
        }
        System.out.printf(
            "COST %d replicas, %d bytes: %.2f ms, %.1f packets, %d bytes a commit%n",
            replicas,
            padding,
            (fleet.scheduler.millis() - began) / 1e3,
            sent[0] / 1e3,
            sent[1] / 1_000);
      }
    }
  }
}
