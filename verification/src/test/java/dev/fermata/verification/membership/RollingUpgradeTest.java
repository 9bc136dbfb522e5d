package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.NodeRecord;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stages of a rolling upgrade. A node that reports the next format plays a later build. */
class RollingUpgradeTest {
  private static final int OLD = Formats.NEWEST;
  private static final int NEXT = OLD + 1;
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Region.Outside outside = new Region.Outside();
  private final Region region = Region.backedUp(1, outside);
  private final Fleet fleet = region.fleet;

  @Test
  void aReleaseCanBeTriedOnOneNodeWhichThenGoesBackOnTheSameFolder() {
    restart("n1", NEXT);
    finishErrands("tried");
    assertThat(formatsOfGroups()).containsOnly(OLD);
    assertThat(formatOfABackup()).isEqualTo(OLD);

    restart("n1", OLD);
    fleet.kill("n2");
    fleet.kill("n3");
    fleet.start("n3");
    finishErrands("back");

    assertThat(region.rows("done")).containsKeys("tried-0", "back-0");
  }

  @Test
  void theSecondNodeRaisesEveryGroup() {
    restart("n1", NEXT);
    restart("n2", NEXT);

    assertThat(formatsOfGroups()).containsOnly(NEXT);
    assertThat(fleet.view().getFormat()).as("the cluster's own").isEqualTo(OLD);
    assertThat(formatOfABackup()).isEqualTo(NEXT);
    region.awaitCuts();
    assertThat(region.archive.latest().getManifest().getFormat()).isEqualTo(NEXT);
  }

  @ParameterizedTest
  @CsvSource({"1, n1", "1, n2", "2, n1", "2, n3"})
  void theLossOfAnyNodeAtAnyStageStallsNothing(int upgraded, String lost) {
    NODES.subList(0, upgraded).forEach(node -> restart(node, NEXT));
    IntStream.range(0, 6).forEach(i -> region.start("parked-" + i, 3));

    fleet.kill(lost);

    finishErrands("without");
    fleet.awaitThat("those that were parked commit", () -> region.rows("done").size() == 12);
    assertThat(formatsOfGroups()).containsOnly(upgraded == 1 ? OLD : NEXT);
  }

  /** The node that tries the release has a state that the others cannot take, but also a log. */
  @Test
  void anOldNodeThatWasLongAwayCatchesUpFromTheNewOne() {
    restart("n1", NEXT);
    fleet.kill("n3");
    IntStream.range(0, 10).forEach(i -> finishErrands("away-" + i));
    fleet.scheduler.runFor(10_000);

    fleet.kill("n2");
    fleet.start("n3");

    finishErrands("returned");
  }

  @Test
  void aNodeThatGoesBackTooLateStillVotes() {
    restart("n1", NEXT);
    restart("n2", NEXT);
    fleet.kill("n2");
    start("n2", OLD);
    fleet.kill("n3");

    finishErrands("late");
    assertThat(formatsOfGroups()).containsOnly(NEXT);
  }

  @Test
  void aReshardingEndsOnceTheUpgradeHas() {
    region.admin().reshard(4, _ -> {});
    restart("n1", NEXT);
    finishErrands("first");
    restart("n2", NEXT);
    region.admin().reshard(8, _ -> {});
    finishErrands("second");
    restart("n3", NEXT);

    fleet.awaitThat("all serve", () -> fleet.overview().shards().size() == 8);
    assertThat(region.rows("done")).hasSize(12);
  }

  @Test
  void aFolderWhoseFilesNeedALaterReleaseIsRefused() {
    var record = NodeRecord.newBuilder().setNode("n1").setFilesFormat(NEXT).build();
    var self = MemoryNode.info("n1").toBuilder().setMaxFormat(OLD).build();

    assertThatThrownBy(() -> NodeState.checkFormat(self, _ -> record.toByteArray()))
        .hasMessageContaining("go back on an empty folder");
  }

  private int formatOfABackup() {
    var open = BackupRequest.newBuilder().setShard(0).setOpen(1).build();
    return region.<BackupResponse>done(then -> region.admin().backup(open, then)).getFormat();
  }

  private void finishErrands(String name) {
    region.finish(IntStream.range(0, 6).mapToObj(i -> name + "-" + i).toArray(String[]::new));
  }

  private Stream<Integer> formatsOfGroups() {
    var overview = fleet.overview();
    return Stream.concat(Stream.of(overview.sequencer()), overview.shards().stream())
        .map(ClusterOverview.Group::format);
  }

  private void restart(String node, int format) {
    fleet.kill(node);
    start(node, format);
    fleet.awaitRest();
  }

  private void start(String node, int format) {
    fleet.machines.get(node).info = MemoryNode.info(node).toBuilder().setMaxFormat(format).build();
    fleet.start(node);
  }
}
