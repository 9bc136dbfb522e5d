package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.Views;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A new node has been given a view by the cluster's only member, and then their link breaks. */
class NewcomerTest {
  private final Fleet fleet = Fleet.founded(1, 1, 1, 1);

  NewcomerTest() {
    fleet.dropped = (_, packet) -> packet.getRequest().getControl().hasHeartbeat();
    fleet.add(MemoryNode.info("n3"), Fleet.peers("n1"));
    assertThat(fleet.scheduler.runUntil(() -> fleet.node("n3").view().getVersion() > 0, 10_000))
        .isTrue();
    fleet.holes.add(Set.of("n1", "n3"));
    fleet.dropped = (_, _) -> false;
  }

  @Test
  void aNewNodeJoinsThoughTheOnlyMemberThatItKnewHasLeft() {
    replaceN1();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfItIsCutOffUntilThatMemberHasLeft() {
    fleet.cutOff.add("n3");
    fleet.scheduler.runFor(60_000);
    replaceN1();
    fleet.scheduler.runFor(60_000);
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfThatMemberRestartsBeforeThereIsAnother() {
    fleet.kill("n1");
    fleet.start("n1");
    replaceN1();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfTheOtherMemberRestartsAfterThatOneHasLeft() {
    fleet.cutOff.add("n3");
    replaceN1();
    fleet.kill("n2");
    fleet.start("n2");
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfItIsCutOffForLongerThanItIsSoughtEagerly() {
    fleet.cutOff.add("n3");
    replaceN1();
    fleet.scheduler.runFor(1_500_000);
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void oneThatIsStrandedSaysWhatItNeedsAndJoinsWithThat() {
    fleet.cutOff.add("n3");
    replaceN1();
    fleet.scheduler.runFor(1_500_000);
    fleet.cutOff.clear();
    List<String> reasons = fleet.await(fleet.admin("n3")::whyNotReady);
    assertThat(reasons).anyMatch(reason -> reason.contains("a live one in --seeds"));

    fleet.kill("n3");
    fleet.machines.get("n3").seeds = Fleet.peers("n2");
    fleet.start("n3");
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfAllWhoFirstHeardOfItHaveLeft() {
    fleet.cutOff.add("n3");
    replaceN1();
    fleet.scheduler.runFor(1_500_000);
    replace("n2", "n4");
    fleet.cutOff.clear();
    fleet.scheduler.runFor(120_000);
    assertThat(Views.node(fleet.node("n4").view(), "n3")).isPresent();
  }

  @Test
  void aNewNodeThatIsGoneIsSoughtOnlyOnceAMinute() {
    fleet.kill("n3");
    fleet.add(MemoryNode.info("n2"), Fleet.peers("n1"));
    fleet.scheduler.runFor(1_500_000);

    int[] sought = {0};
    var address = MemoryNode.info("n3").getPeer();
    fleet.observer = packet -> sought[0] += packet.getGossip().toString().contains(address) ? 1 : 0;
    fleet.scheduler.runFor(600_000);
    assertThat(sought[0]).as("two members call it, and name it to each other").isBetween(1, 40);
  }

  @Test
  void aBlankStrangerAtItsAddressIsLeftAlone() {
    fleet.wipe("n3");
    fleet.holes.clear();
    fleet.machines.get("n3").seeds = Fleet.peers("n3", "n9");
    fleet.start("n3");
    fleet.scheduler.runFor(120_000);
    assertThat(Views.isBootstrapped(fleet.node("n3").view())).isFalse();
  }

  private void replaceN1() {
    replace("n1", "n2");
  }

  private void replace(String leaver, String successor) {
    fleet.add(MemoryNode.info(successor), Fleet.peers(leaver));
    fleet.awaitThat(
        successor + " has joined", () -> Views.node(fleet.view(), successor).isPresent());
    fleet.awaitThat(
        leaver + " is drained", () -> fleet.drain(leaver).equals(new Outcome.Done<>(0)));
    fleet.kill(leaver);
  }

  private void expectAdmitted() {
    fleet.scheduler.runFor(120_000);
    assertThat(Views.node(fleet.node("n2").view(), "n3").filter(node -> node.getUp()))
        .as("the new node is admitted")
        .isPresent();
  }
}
