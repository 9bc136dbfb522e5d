package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.view.Views;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A new node has been given a view by a member, and then its links to all members break. */
class NewcomerTest {
  private static final String NEW = "new";
  private static final List<String> FIRST = List.of("n1", "n2", "n3");
  private static final List<String> SECOND = List.of("n4", "n5", "n6");
  private static final List<String> THIRD = List.of("n7", "n8", "n9");

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);

  NewcomerTest() {
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getControl().getHeartbeat().getNode().getId().equals(NEW);
    fleet.add(MemoryNode.info(NEW), Fleet.peers("n1"));
    assertThat(fleet.scheduler.runUntil(() -> fleet.node(NEW).view().getVersion() > 0, 10_000))
        .isTrue();
    FIRST.forEach(member -> fleet.holes.add(Set.of(member, NEW)));
    fleet.dropped = (_, _) -> false;
  }

  @Test
  void aNewNodeJoinsThoughAllMembersThatItKnewHaveLeft() {
    replaceTheFirst();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfItIsCutOffUntilThoseHaveLeft() {
    fleet.cutOff.add(NEW);
    fleet.scheduler.runFor(60_000);
    replaceTheFirst();
    fleet.scheduler.runFor(60_000);
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfThoseRestartBeforeThereAreOthers() {
    restart(FIRST);
    replaceTheFirst();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfTheirSuccessorsRestartAfterTheyHaveLeft() {
    fleet.cutOff.add(NEW);
    replaceTheFirst();
    restart(SECOND);
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfItIsCutOffForLongerThanItIsSoughtEagerly() {
    fleet.cutOff.add(NEW);
    replaceTheFirst();
    fleet.scheduler.runFor(1_500_000);
    fleet.cutOff.clear();
    expectAdmitted();
  }

  @Test
  void oneThatIsStrandedSaysWhatItNeedsAndJoinsWithThat() {
    fleet.cutOff.add(NEW);
    replaceTheFirst();
    fleet.scheduler.runFor(1_500_000);
    fleet.cutOff.clear();
    List<String> reasons = fleet.await(fleet.admin(NEW)::whyNotReady);
    assertThat(reasons).anyMatch(reason -> reason.contains("a live one in --seeds"));

    fleet.kill(NEW);
    fleet.machines.get(NEW).seeds = Fleet.peers("n4");
    fleet.start(NEW);
    expectAdmitted();
  }

  @Test
  void itAlsoJoinsIfAllWhoFirstHeardOfItHaveLeft() {
    fleet.cutOff.add(NEW);
    replaceTheFirst();
    fleet.scheduler.runFor(1_500_000);
    replace(SECOND, THIRD);
    fleet.cutOff.clear();
    fleet.scheduler.runFor(120_000);
    assertThat(Views.node(fleet.node("n7").view(), NEW)).isPresent();
  }

  @Test
  void aNewNodeThatIsGoneIsSoughtOnlyOnceAMinute() {
    fleet.kill(NEW);

    fleet.scheduler.runFor(1_500_000);

    int[] sought = {0};
    var address = MemoryNode.info(NEW).getPeer();
    fleet.observer = packet -> sought[0] += packet.getGossip().toString().contains(address) ? 1 : 0;
    fleet.scheduler.runFor(600_000);
    assertThat(sought[0]).as("three members call it, and name it to each other").isBetween(1, 60);
  }

  @Test
  void aBlankStrangerAtItsAddressIsLeftAlone() {
    fleet.wipe(NEW);
    fleet.holes.clear();
    fleet.machines.get(NEW).seeds = Fleet.peers(NEW, "n9");
    fleet.start(NEW);
    fleet.scheduler.runFor(120_000);
    assertThat(Views.isBootstrapped(fleet.node(NEW).view())).isFalse();
  }

  private void replaceTheFirst() {
    replace(FIRST, SECOND);
  }

  private void restart(List<String> members) {
    members.forEach(fleet::kill);
    members.forEach(fleet::start);
  }

  private void replace(List<String> leavers, List<String> successors) {
    for (int i = 0; i < leavers.size(); i++) {
      replace(leavers.get(i), successors.get(i));
    }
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
    assertThat(Views.node(fleet.node("n4").view(), NEW).filter(node -> node.getUp()))
        .as("the new node is admitted")
        .isPresent();
  }
}
