package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.Formats;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The two steps of a rolling upgrade. A node that reports the next format plays a later build. */
class FormatSwitchTest {
  private static final int NEXT = Formats.NEWEST + 1;
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Fleet fleet = Fleet.founded(1, 3, 2, 3);

  @Test
  void nothingChangesWhileOneNodeCannotReadTheFormat() {
    restart("n1", NEXT);
    restart("n1", Formats.NEWEST);
    restart("n2", NEXT);
    restart("n3", NEXT);
    fleet.scheduler.runFor(30_000);

    assertThat(fleet.view().getRequiredFormat()).isEqualTo(Formats.NEWEST);
    assertThat(Formats.isOn(NEXT, fleet.view())).isFalse();
  }

  @Test
  void everyNodeHasSavedThatItIsRequiredBeforeAnyWritesIt() {
    restart("n1", NEXT);
    restart("n2", NEXT);
    fleet.kill("n3");
    start("n3", NEXT);

    fleet.awaitThat(
        "it is on", () -> NODES.stream().anyMatch(it -> Formats.isOn(NEXT, fleet.node(it).view())));

    for (var node : NODES) {
      assertThat(Formats.whyTooOld(Formats.NEWEST, fleet.node(node).view()))
          .hasValueSatisfying(why -> assertThat(why).contains("upgraded to format " + NEXT));
    }
  }

  /** First its folder tells it, and then, with an empty folder, the cluster does. */
  @Test
  void anOldBuildRefusesToRunAfterwards() {
    NODES.forEach(node -> restart(node, NEXT));
    fleet.awaitThat("it is on", () -> Formats.isOn(NEXT, fleet.node("n3").view()));
    var refusal = "upgraded to format " + NEXT;

    var records = fleet.machines.get("n3").records;
    var old = MemoryNode.info("n3").toBuilder().setMaxFormat(Formats.NEWEST).build();
    assertThatThrownBy(() -> NodeState.checkFormat(old, records::read))
        .hasMessageContaining(refusal);

    fleet.wipe("n3");
    start("n3", Formats.NEWEST);
    fleet.awaitThat("it gives up", () -> fleet.node("n3").refusal() != null);
    assertThat(fleet.node("n3").refusal()).contains(refusal);
  }

  private void restart(String node, int maxFormat) {
    fleet.kill(node);
    start(node, maxFormat);
    fleet.awaitRest();
  }

  private void start(String node, int maxFormat) {
    fleet.machines.get(node).info =
        MemoryNode.info(node).toBuilder().setMaxFormat(maxFormat).build();
    fleet.start(node);
  }
}
