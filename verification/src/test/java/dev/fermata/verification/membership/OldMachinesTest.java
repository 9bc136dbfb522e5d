package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.memory.MemoryNode;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.verification.known.KnownBug;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three nodes go on from copies of their disks and are drained. Their first machines come back. */
class OldMachinesTest {
  private static final List<String> FIRST = List.of("n1", "n2", "n3");
  private static final List<String> LATER = List.of("n4", "n5", "n6");
  private static final String SECOND_CLUSTER = "the former members acknowledge a commit";

  @Test
  void theyServeNothingIfThereIsATokenStore() {
    assertThat(commitOnTheFirstMachines(Fleet.withTokenStore(3, 1))).as(SECOND_CLUSTER).isFalse();
  }

  @Test
  @KnownBug(number = 3600, failsWith = SECOND_CLUSTER)
  void norWithoutOne() {
    assertThat(commitOnTheFirstMachines(Fleet.founded(1, 3, 1, 3))).as(SECOND_CLUSTER).isFalse();
  }

  private static boolean commitOnTheFirstMachines(Fleet fleet) {
    var first = new HashMap<String, Fleet.Machine>();
    for (var id : FIRST) {
      fleet.kill(id);
      first.put(id, fleet.machines.put(id, copyOf(fleet, fleet.machines.get(id))));
    }
    FIRST.forEach(fleet::start);
    if (fleet.tokenStore == null) {
      fleet.scheduler.runFor(5_000);
      FIRST.forEach(id -> fleet.await(fleet.admin(id)::trustDisk));
    }
    fleet.awaitRest();
    LATER.forEach(id -> fleet.add(MemoryNode.info(id), Fleet.peers("n1", "n2", "n3")));
    fleet.scheduler.runFor(10_000);
    FIRST.forEach(fleet::drain);
    fleet.awaitThat(
        "all groups have left the first nodes",
        () ->
            fleet.view().getGroupsList().stream()
                .allMatch(it -> !it.getMoving() && LATER.containsAll(it.getReplicasList())));
    FIRST.forEach(fleet::kill);
    assertThat(commits(fleet, "n4", "moved")).isTrue();

    fleet.cutOff.addAll(LATER);
    fleet.machines.putAll(first);
    FIRST.forEach(fleet::start);
    fleet.scheduler.runFor(30_000);
    return commits(fleet, "n1", "lost");
  }

  /** It has the folder, and none of the marks. */
  private static Fleet.Machine copyOf(Fleet fleet, Fleet.Machine machine) {
    var disk = new MemoryDisk(fleet.scheduler.newRandom());
    disk.restore(machine.disk.image());
    var copy = new Fleet.Machine(machine.info, machine.seeds, disk);
    copy.records = machine.records.copy();
    return copy;
  }

  private static boolean commits(Fleet fleet, String node, String id) {
    var put = ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"c\",\"key\":\"k\",\"tuple\":{}}]}");
    Outcome<Status> outcome =
        fleet.await(then -> fleet.node(node).lane(0).clientService().transact(id, put, then));
    return outcome instanceof Outcome.Done<Status>(var status) && status.getEnding().getCommitted();
  }
}
