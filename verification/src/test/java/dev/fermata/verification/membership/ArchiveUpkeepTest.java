package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ShardCut;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The archive goes on through upgrades, and through an outage that outlasts the logs. */
class ArchiveUpkeepTest {
  private static final int NEXT = Formats.NEWEST + 1;
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});
  private final Region standby = Region.standby(2, outside);

  @Test
  void anUpgradeOfOneNodeAtATimeNeedsNoNewImage() {
    var images = images();
    NODES.forEach(node -> upgrade(standby.fleet, node));
    standby.fleet.awaitThat("the standby has it", () -> Formats.isOn(NEXT, standby.fleet.view()));

    for (var node : NODES) {
      old.start(node, 1);
      upgrade(old.fleet, node);
      standby.follow();
    }
    old.fleet.awaitThat("the format is on", () -> Formats.isOn(NEXT, old.fleet.view()));
    old.finish("last");
    old.fleet.scheduler.runFor(5_000);

    assertThat(old.archive.latest().getManifest().getFormat()).isEqualTo(NEXT);
    assertThat(images()).isEqualTo(images);
    assertPromotionHas("n1", "n2", "n3", "last");
  }

  @Test
  void aClusterThatFollowsSettlesThoughItIsNotReady() {
    old.awaitCuts();
    standby.follow();
    var fleet = standby.fleet;

    fleet.awaitThat(
        "it has settled",
        () -> fleet.<List<String>>await(fleet.admin("n1")::whyNotSettled).isEmpty());
    assertThat(fleet.<List<String>>await(fleet.admin("n1")::whyNotReady)).isNotEmpty();
  }

  /** The last cut is made to say that its images are of the release before. */
  @Test
  void anUpgradeWithAStopOfAllNodesBeginsWithNewImages() {
    old.finish("before");
    old.awaitCuts();
    NODES.forEach(old.fleet::kill);
    old.fleet.scheduler.runFor(1_000);
    var last = old.archive.latest().toBuilder();
    last.getManifestBuilder().setFormat(Formats.OLDEST - 1);
    last.getShardsBuilderList().forEach(it -> it.getImageBuilder().setFormat(Formats.OLDEST - 1));
    outside.objects.remove(outside.objects.ceilingKey("cuts/"));
    assertThat(old.archive.append(last.build())).isTrue();
    standby.follow();

    NODES.forEach(old.fleet::start);
    old.awaitCuts();
    old.finish("after");
    old.awaitCuts();

    assertThat(old.archive.cut(last.getNumber() + 1).getShardsList())
        .allMatch(it -> it.getRestarted() && it.getImage().getFormat() == Formats.NEWEST);
    assertPromotionHas("before", "after");
  }

  /** With these settings a replica keeps 512 KiB of log, or as much as its state. */
  @Test
  void logsStayBoundedWhileTheStoreIsFullAndAnImageThenBridgesTheGap() {
    old.startArchive(
        it -> it.setMode(ArchiveSettings.Mode.BACKUP)); // A standby would take no starts.
    old.awaitCuts();
    old.awaitCuts();
    old.store.setFull(true);
    old.start("waiting", 0);
    old.fleet.scheduler.runFor(2_000);
    long lastCut = old.archive.latest().getNumber();

    // Each logs its request, of 10 MB in all, and leaves no tuple.
    var take = "{'take':[{'channel':'none','key':'k','match':{'text':'%s'}}]}";
    var body = ByteString.copyFromUtf8(take.replace('\'', '"').formatted("x".repeat(20_000)));
    for (int i = 0; i < 500; i++) {
      var id = "t" + i;
      old.<Status>done(then -> old.clients().transact(id, body, then));
      old.fleet.scheduler.runFor(100);
      assertLogsAreBounded();
    }
    old.store.setFull(false);
    old.finish("waiting");
    old.startArchive(it -> it.setMode(ArchiveSettings.Mode.STANDBY));
    old.fleet.awaitThat("it is a standby", () -> old.archive.latest().getStandby());

    assertThat(old.archive.cut(lastCut + 1).getShardsList()).anyMatch(ShardCut::getRestarted);
    assertPromotionHas("waiting");
  }

  /** A stalled standby takes no new work, but the workflows that run go on writing to the log. */
  @Test
  void soTheyDoUnderAStandby() {
    var jar = Program.pack(List.of(Chatter.class));
    old.<Admin.Deployed>done(then -> old.admin().deploy(jar, Map.of(), then));
    for (int i = 0; i < 20; i++) {
      var id = "chatter" + i;
      old.<Status>done(then -> old.submit(id, "chatter", 50, then));
    }
    old.start("waiting", 0);
    old.awaitCuts();
    old.store.setFull(true);
    old.fleet.scheduler.runFor(2_000);
    long lastCut = old.archive.latest().getNumber();

    for (int i = 0; i < 600; i++) {
      old.fleet.scheduler.runFor(100);
      assertLogsAreBounded();
    }
    old.store.setFull(false);
    old.awaitCuts();
    old.finish("waiting");
    old.awaitCuts();

    assertThat(old.archive.cut(lastCut + 1).getShardsList()).anyMatch(ShardCut::getRestarted);
    assertPromotionHas("waiting");
  }

  private void assertLogsAreBounded() {
    for (var node : NODES) {
      long state = stateBytes(node);
      long log = old.fleet.machines.get(node).disk.usedBytes() - state;
      assertThat(log).as("bytes of log").isLessThan(state + (2 << 20));
    }
  }

  private void assertPromotionHas(String... ids) {
    old.verify();
    assertThat(standby.promoted().rows("done")).containsOnlyKeys(ids);
    assertThat(ids).allSatisfy(id -> assertThat(outside.keysOf(id, "once")).hasSizeLessThan(2));
  }

  private List<String> images() {
    return List.copyOf(outside.objects.subMap("images", "j").keySet());
  }

  private long stateBytes(String node) {
    var disk = old.fleet.machines.get(node).disk.mount(old.fleet.scheduler.newLoop());
    return IntStream.range(0, 2).mapToLong(it -> disk.stateBytes(Groups.ofShard(it))).sum();
  }

  private static void upgrade(Fleet fleet, String node) {
    fleet.kill(node);
    fleet.machines.get(node).info = MemoryNode.info(node).toBuilder().setMaxFormat(NEXT).build();
    fleet.start(node);
    fleet.awaitRest();
  }
}
