package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Founding;
import dev.fermata.core.cluster.SetupWarnings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.view.Views;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which set-ups of token stores and replicas are founded, and what the others are told. */
class SafeSetupTest {
  private static final String MARK = "fermata-token-store";
  private static final List<String> THREE = List.of("n1", "n2", "n3");

  private final Fleet fleet = new Fleet(1, 0);

  SafeSetupTest() {
    fleet.useANewTokenStore();
  }

  @Test
  void aFoundingMarksTheStoreAndNoRunningNodeDoes() {
    THREE.forEach(fleet::add);
    fleet.scheduler.runFor(10_000);
    assertThat(fleet.tokenStore.get(MARK)).isNull();

    assertThat(found(3, true)).isInstanceOf(Outcome.Done.class);
    assertThat(fleet.tokenStore.get(MARK)).isNotNull();
    fleet.awaitRest();
    assertThat(SetupWarnings.of(fleet.view())).isEmpty();

    fleet.tokenStore.delete(MARK);
    fleet.wipe("n1");
    fleet.start("n1");
    assertThat(found(3, true)).as("a repeat finds the cluster").isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    assertThat(fleet.tokenStore.get(MARK)).isNull();
  }

  @Test
  void severalNodesWithoutAStoreAreFoundedOnlyIfNoneIsRequiredAndAreThenWarned() {
    fleet.tokenStore = null;
    THREE.forEach(fleet::add);
    assertRefused(found(3, true), "--token-store URL", "--no-token-store");

    assertThat(found(3, false)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    assertThat(SetupWarnings.of(fleet.view()).toString()).contains("has no token store");
  }

  @Test
  void eachNodeTriesItsWritesOnAnObjectOfItsOwn() {
    THREE.forEach(fleet::add);
    found(3, true);
    assertThat(fleet.tokenStore.list("tokens", "", 10))
        .containsExactly("probe-n1", "probe-n2", "probe-n3", "probe-of-set-up");
  }

  @Test
  void aSingleNodeNeedsNone() {
    fleet.tokenStore = null;
    fleet.add("n1");
    assertThat(found(1, true)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void nodesWithAndWithoutAStoreAreRefused() {
    List.of("n1", "n2").forEach(fleet::add);
    fleet.tokenStore = null;
    fleet.add("n3");
    assertRefused(found(3, false), "[n3:7101] have none");
  }

  @Test
  void oneThatComesBackWithoutItsStoreIsNamed() {
    THREE.forEach(fleet::add);
    found(3, true);
    fleet.tokenStore = null;
    fleet.kill("n2");
    fleet.start("n2");
    fleet.awaitRest();
    assertThat(SetupWarnings.of(fleet.view()).toString()).contains("but not n2");
  }

  @Test
  void aStoreOnEachNodesOwnMachineIsRefused() {
    for (var node : THREE) {
      fleet.useANewTokenStore();
      fleet.add(node);
    }
    assertRefused(found(3, false), "does not reach the one that n1:7101 has marked");
  }

  @Test
  void soIsAStoreThatTakesNoWritesUntilItDoes() {
    THREE.forEach(fleet::add);
    fleet.tokenStore.setFull(true);
    assertRefused(found(3, false), "n1:7101 cannot use its token store", "get and put");

    fleet.tokenStore.setFull(false);
    assertThat(found(3, false)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void oneReplicaIsForOneNode() {
    THREE.forEach(fleet::add);
    assertRefused(found(1, false), "one replica is for a cluster of one node");
  }

  @Test
  void andSuchAClusterTakesNoSecondNode() {
    fleet.add("n1");
    found(1, false);
    fleet.add("n2");
    fleet.scheduler.runFor(60_000);

    assertThat(fleet.node("n1").view().getNodesCount()).isOne();
    assertThat(fleet.<List<String>>await(fleet.admin("n2")::whyNotReady))
        .contains(Views.ONE_REPLICA_TAKES_NO_NODE);
  }

  /** Their marks show that these machines have never acknowledged anything. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 2_000, 4_000, 8_000})
  void allProcessesMayBeKilledJustAfterAFoundingWithoutAStore(int micros) {
    fleet.tokenStore = null;
    THREE.forEach(fleet::add);
    fleet.admin("n1").bootstrap(founding(3, false), _ -> {});
    assertThat(fleet.scheduler.runUntil(() -> fleet.node("n1").view().getVersion() > 0, 10_000))
        .isTrue();
    boolean[] due = {false};
    fleet.scheduler.afterMicros(micros, () -> due[0] = true);
    fleet.scheduler.runUntil(() -> due[0], 1_000);

    THREE.forEach(fleet::kill);
    THREE.forEach(fleet::start);
    fleet.awaitRest();
  }

  private Founding founding(int replicas, boolean requiresTokenStore) {
    var peers = Fleet.peers(fleet.machines.keySet().toArray(String[]::new));
    return new Founding(peers, 1, replicas, null, requiresTokenStore);
  }

  private Outcome<String> found(int replicas, boolean requiresTokenStore) {
    var asked = founding(replicas, requiresTokenStore);
    return fleet.await(then -> fleet.admin("n1").bootstrap(asked, then));
  }

  private void assertRefused(Outcome<String> outcome, String... why) {
    assertThat(outcome).isInstanceOf(Outcome.Refused.class).asString().contains(why);
    assertThat(fleet.view().getCluster()).isEmpty();
  }
}
