package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.view.Views;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is drained and removed while it is only cut off, and then it returns. */
class DrainTest {
  private static final String NODE = "n4";

  private final Fleet fleet = Fleet.founded(1, 4, 4, 3);

  @BeforeEach
  void drainWhileCutOff() {
    fleet.cutOff.add(NODE);
    fleet.awaitThat("it is empty", () -> fleet.drain(NODE).equals(new Outcome.Done<>(0)));
    fleet.awaitThat("it is removed", () -> Views.node(fleet.view(), NODE).isEmpty());
  }

  /** The operator has been told that it can be switched off. */
  @Test
  void itIsGivenNoReplicasUntilTheDrainIsCancelled() {
    fleet.cutOff.clear();
    fleet.awaitThat("it is back", () -> Views.isUp(fleet.view(), NODE));
    fleet.scheduler.runFor(10_000);
    assertThat(Views.groupsOn(fleet.view(), NODE)).isEmpty();

    fleet.admin("n1").drain(NODE, false, _ -> {});
    awaitReplicas();
  }

  @Test
  void withAnEmptyFolderItJoinsAsANewNode() {
    fleet.wipe(NODE);
    fleet.cutOff.clear();
    fleet.start(NODE);
    awaitReplicas();
  }

  private void awaitReplicas() {
    fleet.awaitThat("it has replicas", () -> !Views.groupsOn(fleet.view(), NODE).isEmpty());
  }
}
