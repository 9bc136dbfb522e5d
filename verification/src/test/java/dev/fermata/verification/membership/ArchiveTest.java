package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.ShardCut;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The archive, a standby and a promotion, on real replicas in virtual time. */
class ArchiveTest {
  private final Region.Outside outside = new Region.Outside();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  /** In half of the seeds the old cluster is not dead, and goes on after the promotion. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aPromotionKeepsEveryAckAndRepeatsNoDeed(int seed) {
    var old = Region.archived(seed, outside, it -> it.setRetentionMillis(10_000));
    var standby = Region.standby(~seed, outside);
    var ids = new ArrayList<String>();
    var acknowledged = new HashMap<String, Position>();
    for (int step = 40 + old.fleet.random.nextInt(60); step > 0; step--) {
      var id = "e" + step;
      ids.add(id);
      old.submit(id, "errand", step % 3, _ -> watch(old, id, acknowledged));
      disturb(old, standby);
      old.fleet.scheduler.runFor(old.fleet.random.nextInt(600));
    }
    old.verify();

    standby.promoted();
    old.fleet.scheduler.runFor(seed % 2 * 10_000L);

    for (var id : ids) {
      standby.start(id, Integer.parseInt(id.substring(1)) % 3);
    }
    standby.fleet.awaitThat(
        "every errand is over",
        () -> ids.stream().noneMatch(id -> outside.keysOf(id, "after").isEmpty()));
    standby.fleet.scheduler.runFor(5_000);
    assertThat(standby.rows("done")).containsOnlyKeys(ids);
    assertThat(standby.rows("total")).containsEntry("all", (long) ids.size());
    acknowledged.forEach(
        (id, before) -> {
          var after = standby.status(id).getEnding().getPosition();
          assertThat(after).as(id).isEqualTo(before);
        });
    for (var id : ids) {
      assertThat(outside.keysOf(id, "once")).as(id).hasSizeLessThan(2);
      assertThat(Set.copyOf(outside.keysOf(id, "keyed"))).as(id).hasSize(1);
      assertThat(Set.copyOf(outside.keysOf(id, "after"))).as(id).hasSize(1);
    }
  }

  private static void watch(Region region, String id, Map<String, Position> acknowledged) {
    region
        .clients()
        .status(
            id,
            30_000,
            region.toClient(
                outcome -> {
                  if (outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding()) {
                    acknowledged.put(id, status.getEnding().getPosition());
                  }
                }));
  }

  private static void disturb(Region old, Region standby) {
    var random = old.fleet.random;
    var node = "n" + random.nextInt(1, 4);
    switch (random.nextInt(40)) {
      case 0, 1 -> restart(old.fleet, node);
      case 2 -> restart(standby.fleet, node);
      case 3 -> old.store.setConditions(20, 1);
      case 4 -> old.store.setConditions(300, 0.2);
      case 5 -> old.admin().reshard(old.fleet.view().getGroupsCount(), _ -> {});
      case 6, 7, 8, 9, 10, 11 -> old.store.setConditions(20, 0);
      case 12, 13, 14 -> {
        standby.fleet.awaitRest();
        standby.follow();
      }
      default -> {}
    }
  }

  private static void restart(Fleet fleet, String node) {
    fleet.kill(node);
    fleet.start(node);
  }

  @Test
  void allCallsWaitWhileTheStoreIsFull() {
    var old = Region.archived(1, outside, _ -> {});
    old.store.setFull(true);
    old.start("deed", 0);
    old.submit("harmless", "harmless", 0, _ -> {});
    old.submit("prepare", "hold", 0, _ -> {});
    old.fleet.scheduler.runFor(60_000);

    assertThat(outside.posts).isEmpty();

    old.store.setFull(false);
    old.fleet.awaitThat("it commits", () -> old.rows("done").containsKey("deed"));
    assertThat(outside.keysOf("deed", "once")).hasSize(1);
    assertThat(outside.keysOf("prepare", "hold")).hasSize(1);
    old.fleet.awaitThat("it commits", () -> old.status("harmless").getEnding().getCommitted());
  }

  @Test
  void theDeedsOfOneCutLeaveOneWorkflowAfterTheOther() {
    var old = Region.archived(1, outside, _ -> {});
    old.store.setConditions(20, 1);
    for (var id : ids(100)) {
      old.submit(id, "hold", 0, _ -> {});
    }
    old.fleet.scheduler.runFor(2_000);
    var sendsByMillis = new TreeMap<Long, Integer>();
    old.fleet.services = loop -> (_, _) -> sendsByMillis.merge(loop.millis(), 1, Integer::sum);

    old.store.setConditions(20, 0);
    old.awaitCuts();

    assertThat(sendsByMillis.values().stream().mapToInt(it -> it).sum()).isEqualTo(100);
    assertThat(sendsByMillis.values()).allMatch(sends -> sends < 10);
  }

  /** A check at another shard needs a second try, which takes longer than a cut. */
  @Test
  void cutsDoNotStarveAWorkflowThatEndsWithASlowCheck() {
    var old = Region.archived(1, outside, it -> it.setCutMillis(50));
    var seen = new HashSet<Long>();
    old.fleet.dropped =
        (_, packet) ->
            packet.getRequest().hasSpace()
                && !packet.getRequest().getSpace().hasFind()
                && seen.add(packet.getId());

    old.<Status>done(then -> old.submit("slow", "glance", 0, then));
    old.fleet.scheduler.runFor(30_000);

    assertThat(seen).isNotEmpty();
    assertThat(old.status("slow").getEnding().getCommitted()).isTrue();
  }

  /** Every request to another node's shard needs a second try, so a run takes several seconds. */
  @ParameterizedTest
  @CsvSource({"glance, ''", "frown, nothing-done", "survey, ''"})
  void norOneWhoseReadsAreSlowToo(String type, String reason) {
    var old = Region.archived(1, outside, it -> it.setCutMillis(50));
    var seen = new HashSet<Long>();
    old.fleet.dropped = (_, packet) -> packet.getRequest().hasSpace() && seen.add(packet.getId());

    old.<Status>done(then -> old.submit("slow", type, 0, then));
    old.fleet.scheduler.runFor(30_000);

    var ending = old.status("slow").getEnding();
    assertThat(ending.hasPosition()).isTrue();
    assertThat(ending.getCommitted()).isEqualTo(reason.isEmpty());
    assertThat(ending.getReason()).isEqualTo(reason);
    old.awaitCuts();
    assertThat(Region.standby(2, outside).promoted().status("slow").getEnding()).isEqualTo(ending);
  }

  @Test
  void deedsThatHaveWaitedKeepToTheirServicesRate() {
    var old = Region.archived(1, outside, _ -> {});
    var rate =
        new ServiceSettings(
            Map.of(), Map.of(), Map.of("bank", ServiceLimits.parseRate("1/s")), Set.of());
    old.<Admin.Deployed>done(
        then ->
            old.admin().deploy(Namespace.DEFAULT, Region.JAR, rate, Set.of(), Stamps.NONE, then));
    old.store.setConditions(20, 1);
    List.of(ids(10)).forEach(id -> old.start(id, 600));
    old.fleet.scheduler.runFor(30_000);
    old.store.setConditions(20, 0);

    for (int second = 0; second < 15; second++) {
      int before = outside.posts.size();
      old.fleet.scheduler.runFor(900);
      assertThat(outside.posts).hasSizeLessThanOrEqualTo(before + 1);
    }
    assertThat(outside.posts).hasSize(10);
  }

  @Test
  void newLeadersGoOnFromTheLogThatWasKeptWhileTheStoreWasAway() {
    var old = Region.backedUp(1, outside);
    var images = List.copyOf(outside.objects.subMap("images", "j").keySet());
    old.store.setConditions(20, 1);
    var ids = ids(100);
    old.finish(ids);
    for (var node : List.of("n1", "n2", "n3")) {
      restart(old.fleet, node);
      old.fleet.scheduler.runFor(10_000);
    }
    old.store.setConditions(20, 0);
    old.awaitCuts();

    assertThat(outside.objects.subMap("images", "j")).containsOnlyKeys(images);
    assertThat(Region.standby(2, outside).restored().rows("done")).containsOnlyKeys(ids);
  }

  /** The log is no longer kept once the archive has been stopped by force. */
  @Test
  void aGapInTheLogIsBridgedByAnImageThatAStandbyLoadsInPlaceOfItsOwn() {
    var old = Region.archived(1, outside, _ -> {});
    old.start("parked", 5);
    old.awaitCuts();
    var standby = Region.standby(2, outside);
    old.store.setConditions(20, 1);
    old.abandonArchive();
    old.finish(ids(100));
    old.fleet.scheduler.runFor(10_000);
    long before = old.archive.latest().getNumber();
    old.store.setConditions(20, 0);
    old.startArchive(it -> it.setMode(ArchiveSettings.Mode.STANDBY));
    old.awaitCuts();
    old.awaitCuts();

    assertThat(old.archive.cut(before + 1).getShardsList()).allMatch(ShardCut::getRestarted);
    old.verify();
    standby.promoted().fleet.scheduler.runFor(10_000);
    assertThat(standby.rows("total")).containsEntry("all", 101L);
    assertThat(outside.keysOf("parked", "keyed")).hasSize(1);
  }

  @Test
  void aFencedClusterSendsNoNewDeedAndBecomesReadOnly() {
    var old = Region.archived(1, outside, _ -> {});
    Region.standby(2, outside).promoted();
    var fence = old.archive.latest();
    old.submit("late", "errand", 0, _ -> {});
    old.fleet.scheduler.runFor(30_000);

    assertThat(outside.posts).isEmpty();
    assertThat(old.archive.latest()).isEqualTo(fence);
    assertThat(old.fleet.view().getWriteMode().getReadOnly()).isTrue();
    assertThat(old.startArchive(_ -> {})).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void deedsWaitUntilTheArchiveKnowsThatItIsStopped() {
    var old = Region.archived(1, outside, _ -> {});
    old.store.setConditions(20, 1);
    old.<ArchiveAdmin.Status>done(then -> old.admin().archive().stop(false, Stamps.NONE, then));
    old.start("deed", 0);
    old.fleet.scheduler.runFor(10_000);
    assertThat(outside.posts).isEmpty();

    old.store.setConditions(20, 0);
    old.finish("deed");
    assertThat(old.archive.fenceFor("another", 0).getEnd()).isEqualTo(ArchiveCut.End.STOPPED);
  }

  @Test
  void theRetentionBoundsTheArchiveAndKeepsEveryCutWithinIt() {
    var old = Region.archived(1, outside, it -> it.setRetentionMillis(10_000));
    var standby = Region.standby(2, outside);
    old.finish("first");
    old.fleet.scheduler.runFor(120_000);
    long wanted = old.archive.latest().getWallMillis();
    old.finish("second");
    old.awaitCuts();
    var latest = old.archive.latest();

    old.verify();
    assertThat(outside.objects).hasSizeLessThan(60);
    assertThat(old.archive.cut(latest.getOldest()).getWallMillis())
        .isLessThanOrEqualTo(latest.getWallMillis() - 10_000);
    standby.follow();
    var earlier = old.archive.lastThat(latest, cut -> cut.getWallMillis() <= wanted);
    standby.fleet.<Boolean>await(
        then ->
            standby.loader.restore(earlier, Piece.getDefaultInstance(), () -> then.accept(true)));
    assertThat(standby.rows("done")).containsOnlyKeys("first");
  }

  @Test
  void anyObjectThatIsDamagedOrMissingFailsTheCheck() {
    var old = Region.archived(1, outside, _ -> {});
    old.logMuch();
    old.finish(ids(100));
    old.awaitCuts();
    var latest = outside.objects.firstKey();

    assertThat(outside.objects.subMap("log", "m")).isNotEmpty();
    for (var name : List.copyOf(outside.objects.subMap(latest, false, "owner", false).keySet())) {
      var whole = outside.objects.remove(name);
      assertThatThrownBy(old::verify, name).hasMessageContaining(name + " is missing");
      var damaged = whole.clone();
      damaged[damaged.length / 2] ^= 1;
      outside.objects.put(name, damaged);
      assertThatThrownBy(old::verify, name).hasMessageContaining(name + " fails its checksum");
      outside.objects.put(name, whole);
    }
  }

  @Test
  void whatTheRetentionDeletesDuringACheckIsNoDamage() {
    var old = Region.archived(1, outside, it -> it.setRetentionMillis(10_000));
    old.fleet.scheduler.runFor(30_000);
    var whenItBegan = old.archive.latest();
    var oldest = old.archive.cut(whenItBegan.getOldest());
    old.fleet.awaitThat("the oldest cut is deleted", () -> !old.archive.has(oldest));

    assertThatCode(() -> new ArchiveReader(old.archive).verify(0, whenItBegan))
        .doesNotThrowAnyException();
  }

  @Test
  void anotherClustersArchiveIsRefused() {
    Region.archived(1, outside, _ -> {});
    var promoted = Region.standby(2, outside).promoted();

    assertThat(promoted.startArchive(_ -> {})).asString().contains("Name an empty place");
  }

  private static String[] ids(int count) {
    return IntStream.range(0, count).mapToObj(i -> "e" + i).toArray(String[]::new);
  }
}
