package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.view.Views;
import dev.fermata.replication.host.Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node runs on, but its disk has no room for the copy of a state. */
class NoRoomTest {
  private final Fleet fleet = new Fleet(1, 0);
  private Load load;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aMoveToItIsCalledOffAndTriedAgainMuchLater(int replicas) {
    found(5, replicas);
    addFullNode("n6");
    awaitNoRoomOn("n6");

    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), "n6")).isEmpty();
    var atRest = fleet.view();
    fleet.scheduler.runFor(20_000);
    assertThat(fleet.view()).isEqualTo(atRest);
    load.verify();

    setCapacity("n6", Long.MAX_VALUE);
    fleet.scheduler.runFor(ControlTimings.AVOID_FULL_DISK_MILLIS);
    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), "n6")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLostNodesReplicasAreRebuiltOnOthers(int replicas) {
    found(6, replicas);
    fleet.kill("n1");
    addFullNode("n7");
    awaitNoRoomOn("n7");

    fleet.awaitThat("n1 has no replicas", () -> Views.groupsOn(fleet.view(), "n1").isEmpty());
    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), "n7")).isEmpty();
    load.verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void itsOwnReplicasGoElsewhereIfTheyNeedACopy(int replicas) {
    found(6, replicas);
    fleet.wipe("n1");
    setCapacity("n1", 0);
    fleet.start("n1");
    awaitNoRoomOn("n1");

    fleet.awaitRest();
    assertThat(Views.groupsOn(fleet.view(), "n1")).isEmpty();
    load.verify();
  }

  @Test
  void aDrainThatHasNoOtherPlaceGoesOnOnceThereIsRoom() {
    found(3, 3);
    addFullNode("n4");
    awaitNoRoomOn("n4");
    assertThat(fleet.drain("n1")).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(30_000);
    assertThat(fleet.view().getGroupsList()).anyMatch(GroupInfo::getMoving);

    setCapacity("n4", Long.MAX_VALUE);
    fleet.awaitThat("n1 is empty", () -> Views.groupsOn(fleet.view(), "n1").isEmpty());
    load.verify();
  }

  /** The logs are short, so that a new replica needs a copy. */
  private void found(int nodes, int replicas) {
    fleet.replication = Settings.TINY;
    IntStream.rangeClosed(1, nodes).forEach(i -> fleet.add("n" + i));
    assertThat(fleet.found("n1", 6, replicas)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    load = new Load(fleet);
    fleet.scheduler.runFor(20_000);
  }

  private void addFullNode(String node) {
    fleet.add(node);
    setCapacity(node, 0);
  }

  private void setCapacity(String node, long bytes) {
    fleet.machines.get(node).disk.setCapacityBytes(bytes);
  }

  private void awaitNoRoomOn(String node) {
    fleet.awaitThat(
        node + " has no room",
        () ->
            Views.node(fleet.view(), node).stream()
                .anyMatch(it -> it.getGroupsWithoutRoomCount() > 0));
  }
}
