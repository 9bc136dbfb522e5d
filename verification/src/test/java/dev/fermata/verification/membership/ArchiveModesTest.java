package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.Mode;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.view.ControlRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup never delays its cluster, and a standby loses nothing that anybody has seen. */
class ArchiveModesTest {
  private final Region.Outside outside = new Region.Outside();

  @Test
  void aPromotionLosesNoAcknowledgedCommit() {
    var old = Region.archived(1, outside, _ -> {});
    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Done.class);
    old.store.setConditions(20, 1);
    assertThat(old.<Status>told(then -> old.put("unsaved", then)))
        .isInstanceOf(Outcome.Unknown.class);

    assertThat(Region.standby(2, outside).promoted().rows("done")).containsOnlyKeys("k");
  }

  @Test
  void nothingShowsWhatTheArchiveLacks() {
    var old = Region.archived(1, outside, _ -> {});
    old.store.setFull(true);
    old.<Status>done(then -> old.put("k", then));
    var told = new ArrayList<Outcome<?>>();
    old.read("done", old.toClient(told::add));
    old.clients().status("k", 0, old.toClient(told::add));
    old.submit("k", "harmless", 0, old.toClient(told::add));
    old.submit("asks", "harmless", 0, old.toClient(told::add));
    old.fleet.awaitThat("all are answered", () -> told.size() == 4);

    assertThat(told)
        .allSatisfy(it -> assertThat(it).asString().contains("Unknown", "standby's archive"));
    assertThat(outside.posts).isEmpty();

    old.store.setFull(false);
    assertThat(old.<Snapshots.Reading>told(then -> old.read("done", then)))
        .isInstanceOf(Outcome.Done.class);
  }

  /** Otherwise the repeats of clients who get no ack can keep the cluster from making a cut. */
  @Test
  void aStandbyThatMakesNoCutLogsNoMoreStarts() {
    var old = Region.archived(1, outside, it -> it.setCutMillis(5_000));
    old.store.setFull(true);
    old.fleet.scheduler.runFor(21_000);
    assertThat(old.<Status>told(then -> old.put("k", then)))
        .asString()
        .contains("OVERLOADED", "not advancing");
    assertThat(old.rows("done")).isEmpty();

    old.store.setFull(false);
    old.fleet.scheduler.runFor(1_000);
    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void anAnswerAndACallDoNotWaitForTheNextRegularCut() {
    var old = Region.archived(1, outside, it -> it.setCutMillis(5_000));
    long since = old.fleet.scheduler.millis();
    old.<Status>told(then -> old.put("k", then));
    old.finish("deeds");

    assertThat(old.fleet.scheduler.millis() - since).isLessThan(2_500);
  }

  @Test
  void aNodeThatHasNotHeardOfTheStandbyHoldsItsAnswersToo() {
    var old = Region.backedUp(1, outside);
    var late = old.fleet.node(leaderOfNeither(old, Groups.CONTROL, Groups.ofShard(0))).lane(0);
    var name = late.router().self().getNode();
    old.fleet.dropped =
        (to, packet) ->
            to.equals(name)
                && (packet.hasGossip()
                    || packet.getResponse().hasControl()
                    || (packet.hasReplication() && packet.getGroup() == Groups.CONTROL));
    setMode(old, Mode.STANDBY);
    old.fleet.awaitThat("it is a standby", () -> old.archive.latest().getStandby());
    old.store.setFull(true);
    old.<Status>done(then -> old.put("k", then));
    var told = new ArrayList<Outcome<Status>>();
    late.clientService().status("k", 0, late.standbyGate().before(told::add));
    old.fleet.scheduler.runFor(1_000);

    assertThat(late.router().view().getArchive().getMode()).isEqualTo(Mode.BACKUP);
    assertThat(told).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupDelaysNothingWhileItsStoreIsAway(boolean isOnlyFull) {
    var old = Region.backedUp(1, outside);
    old.store.setFull(true);
    old.store.setConditions(20, isOnlyFull ? 0 : 1);
    old.fleet.kill("n1");
    old.fleet.scheduler.runFor(20_000);
    old.fleet.start("n1");
    old.fleet.scheduler.runFor(11 * 60_000);
    old.<Integer>done(then -> old.admin().reshard(3, then));
    old.fleet.awaitThat("it has split", () -> Groups.shardCount(old.fleet.view()) == 3);

    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Done.class);
    assertThat(old.<Snapshots.Reading>told(then -> old.read("done", then)))
        .isInstanceOf(Outcome.Done.class);
    old.finish("deeds");

    old.store.setFull(false);
    old.store.setConditions(20, 0);
    old.awaitCuts();
    assertThat(Region.standby(2, outside).restored().rows("done")).containsOnlyKeys("k", "deeds");
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "STANDBY"})
  void aShardWithNoLeaderHoldsUpTheOthersOnlyUnderAStandby(Mode mode) {
    var old = Region.archived(1, outside, it -> it.setMode(mode));
    old.start("deed", 20);
    old.fleet.scheduler.runFor(5_000);
    int other = Groups.ofShard(1 - old.fleet.node("n1").lane(0).router().homeOf("deed"));
    old.fleet.dropped = (_, packet) -> packet.hasReplication() && packet.getGroup() == other;
    old.fleet.scheduler.runFor(60_000);

    assertThat(outside.keysOf("deed", "keyed")).hasSize(mode == Mode.BACKUP ? 1 : 0);
    assertThat(old.<Status>told(then -> old.clients().status("deed", 0, then)))
        .isInstanceOf(mode == Mode.BACKUP ? Outcome.Done.class : Outcome.Unknown.class);
  }

  @Test
  void aBackupIsNeverPromotedAndItsRestoreRepeatsNoDeed() {
    var old = Region.backedUp(1, outside);
    old.<Status>done(then -> old.submit("reminder", "reminder", 20, then));
    old.start("parked", 20);
    old.fleet.scheduler.runFor(2_000);
    old.store.setConditions(20, 1);
    old.fleet.scheduler.runFor(30_000);
    var sent = List.copyOf(outside.posts);

    var heir = Region.standby(2, outside);
    assertThatThrownBy(heir::promoted).hasMessageContaining("is a backup");
    heir.restored().fleet.scheduler.runFor(30_000);

    assertThat(sent).extracting(CallTransport.Post::operation).contains("keyed", "after");
    assertThat(outside.posts).isEqualTo(sent);
    assertThat(List.of("reminder", "parked"))
        .map(id -> heir.status(id).getPaused().getReason())
        .containsOnly("restored");
    assertThat(outside.objects).doesNotContainKey("fence");
  }

  /** The archive has the workflow that puts the invoice as running, and it ends unarchived. */
  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "STANDBY"})
  void aConsumerPaysOnceThroughTheLossOfItsCluster(Mode mode) {
    var old = Region.archived(1, outside, it -> it.setMode(mode));
    var spec = "{\"kind\": \"consumer\", \"channel\": \"invoices\", \"type\": \"deliver\"}";
    var payer = Json.parse(ByteString.copyFromUtf8(spec));
    old.<Json>done(then -> old.fleet.node("n1").lane(0).triggers().define("payer", payer, then));
    old.<Status>done(then -> old.submit("order", "invoice", 20, then));
    old.awaitCuts();
    old.store.setConditions(20, 1);
    old.fleet.scheduler.runFor(25_000);
    assertThat(old.status("order").getEnding().getCommitted()).isTrue();

    var heir = Region.standby(2, outside);
    (mode == Mode.STANDBY ? heir.promoted() : heir.restored()).fleet.scheduler.runFor(60_000);

    assertThat(outside.posts).extracting(CallTransport.Post::operation).containsExactly("keyed");
  }

  @Test
  void aNewArchiveIsABackupWhichIsStoppedByForceAtOnce() {
    var old = Region.archived(1, outside, _ -> {});
    old.stopArchive(false);
    old.fleet.awaitThat(
        "it is off", () -> old.fleet.view().getArchive().getState() == ArchiveSettings.State.OFF);
    outside.objects.clear();
    old.startArchive(_ -> {});
    old.awaitCuts();
    assertThat(old.fleet.view().getArchive().getMode()).isEqualTo(Mode.BACKUP);

    old.store.setConditions(20, 1);
    assertThat(old.stopArchive(true)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aStandbyBecomesABackupOnlyOnceItsArchiveSaysSo() {
    var old = Region.archived(1, outside, _ -> {});
    old.store.setFull(true);
    setMode(old, Mode.BACKUP);
    old.fleet.scheduler.runFor(2_000);
    assertThat(old.<Status>told(then -> old.put("k", then)))
        .isInstanceOf(Outcome.Refused.class)
        .asString()
        .contains("The standby's archive is not advancing");
    assertThat(old.stopArchive(true)).isInstanceOf(Outcome.Refused.class);

    old.store.setFull(false);
    old.awaitCuts();
    old.awaitCuts();
    old.store.setFull(true);
    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Done.class);
    assertThat(old.fleet.node(old.fleet.witness()).lane(0).standbyGate().isOpen()).isTrue();
    assertThatThrownBy(Region.standby(2, outside)::promoted).hasMessageContaining("is a backup");
  }

  @Test
  void aStandbyHoldsNothingUntilItHasItsFirstImages() {
    var old = Region.backedUp(1, outside);
    old.store.setFull(true);
    setMode(old, Mode.STANDBY);
    old.fleet.scheduler.runFor(2_000);

    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Done.class);
    assertThat(old.archive.latest().getStandby()).isFalse();
  }

  @Test
  void anArchiveOfAnEarlierReleaseActsAsAStandbyUntilItGetsAMode() {
    var old = Region.archived(1, outside, _ -> {});
    setMode(old, Mode.UNCHOSEN);
    old.awaitCuts();
    old.awaitCuts();
    old.store.setFull(true);

    assertThat(old.<Status>told(then -> old.put("k", then))).isInstanceOf(Outcome.Unknown.class);
    assertThat(old.startArchive(it -> it.setCutMillis(100)))
        .asString()
        .contains("--backup or --standby");
    assertThat(old.startArchive(it -> it.setMode(Mode.BACKUP))).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aNodeThatHasNotHeardOfAStandbysNewShardLoadsItsPieces() {
    Region.archived(1, outside, _ -> {});
    var heir = Region.standby(2, outside);
    var late = leaderOfNeither(heir, Groups.CONTROL, Groups.CONTROL);
    heir.fleet.cutOff.add(late);
    heir.<BackupResponse>done(
        then -> heir.admin().backup(BackupRequest.newBuilder().setGrow(3).build(), then));
    heir.fleet.cutOff.clear();
    var load =
        BackupRequest.newBuilder().setShard(2).setLoad(Piece.newBuilder().setShard(2).setNumber(1));

    assertThat(
            heir.fleet.<Outcome<BackupResponse>>await(
                then -> heir.fleet.admin(late).backup(load.build(), then)))
        .asString()
        .contains("it waits for piece 0");
  }

  @Test
  void aRestartedNodeOfAFormerStandbyAnswersWithoutAskingShardZero() {
    var old = Region.archived(1, outside, _ -> {});
    Region.valueOf(old.startArchive(it -> it.setMode(Mode.BACKUP)));
    old.fleet.scheduler.runFor(10_000);
    var node = leaderOfNeither(old, Groups.ofShard(0), Groups.ofShard(0));
    old.fleet.kill(node);
    old.fleet.start(node);
    old.fleet.scheduler.runFor(3_000);
    assertThat(old.fleet.node(node).lane(0).standbyGate().isOpen()).isTrue();

    Region.valueOf(old.startArchive(it -> it.setMode(Mode.STANDBY)));
    old.fleet.scheduler.runFor(10_000);
    old.store.setFull(true);
    Region.valueOf(old.startArchive(it -> it.setMode(Mode.BACKUP)));
    old.fleet.scheduler.runFor(3_000);
    assertThat(old.fleet.node(node).lane(0).standbyGate().isOpen())
        .as("until the archive knows")
        .isFalse();
  }

  /** The follower would otherwise lead the shard beyond the restore's goal, again and again. */
  @Test
  void aFollowerLeavesAShardAloneWhileARestoreIsAtWork() {
    var old = Region.archived(1, outside, _ -> {});
    var heir = Region.standby(2, outside);
    var feed = new ArchiveReader(old.archive).feed(0);
    var probe = BackupRequest.newBuilder().setLoad(feed.probe());
    Function<Boolean, LoadProgress> progress =
        closes ->
            heir.<BackupResponse>done(
                    then -> heir.admin().backup(probe.setCloses(closes).build(), then))
                .getProgress();
    old.awaitCuts();
    var goal = old.archive.latest();
    assertThat(feed.next(progress.apply(false), goal, null)).isNotNull();

    assertThat(feed.next(progress.apply(true), goal, Piece.getDefaultInstance())).isNotNull();
    assertThat(feed.next(progress.apply(false), goal, null)).isNull();

    heir.fleet.scheduler.runFor(180_000);
    assertThat(feed.next(progress.apply(false), goal, null)).isNotNull();
  }

  private static String leaderOfNeither(Region region, int group, int other) {
    return Stream.of("n1", "n2", "n3")
        .filter(
            node ->
                Stream.of(0, 1)
                    .map(lane -> region.fleet.node(node).lane(lane).router())
                    .noneMatch(it -> it.leads(group) || it.leads(other)))
        .findFirst()
        .orElseThrow();
  }

  /** Goes straight to the control group, which also takes the settings of an earlier release. */
  private static void setMode(Region region, Mode mode) {
    var settings =
        region.fleet.view().getArchive().toBuilder().setMode(mode).setNeverStandby(false);
    var router = region.fleet.node(region.fleet.witness()).lane(0).router();
    region.fleet.<ControlResponse>await(
        then ->
            ControlRequests.control(
                router, ControlRequest.newBuilder().setArchive(settings), then));
  }
}
