package dev.fermata.verification.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveSettings.Mode;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only one cluster acts at a time, and a promotion claims no more than it can prove. */
class FenceTest {
  private static final Promotion.Word NO_WORD = new Promotion.Word(false, false);

  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  @Test
  void aClusterThatCannotSeeItsFenceHasStoppedWhenThePromotionEnds() {
    old.finish("kept");
    old.start("sleeper", (int) Promotion.WAIT.toSeconds() + 5);
    old.fleet.scheduler.runFor(2_000);
    old.store.setConditions(20, 1);
    Region.standby(2, outside).promoted();
    old.fleet.scheduler.runFor(Promotion.WAIT.toMillis());
    outside.posts.clear();

    assertThat(old.<Status>told(then -> old.submit("late", "harmless", 0, then)))
        .isInstanceOf(Outcome.Unknown.class);
    assertThat(old.<Status>told(then -> old.clients().status("kept", 0, then)))
        .isInstanceOf(Outcome.Unknown.class);
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.machines.keySet().forEach(old.fleet::start);
    old.fleet.scheduler.runFor(30_000);

    assertThat(outside.posts).isEmpty();
    assertThat(old.<Snapshots.Reading>told(then -> old.read("done", then)))
        .isInstanceOf(Outcome.Unknown.class);
  }

  /** The archive has these calls, so only the lease stops them. */
  @Test
  void alsoIfItsCallsOnlyWaitForTheirRate() {
    limitTheBankToOneCallASecond();
    old.store.setFull(true);
    IntStream.range(0, 50).forEach(i -> old.start("e" + i, 600));
    old.fleet.scheduler.runFor(55_000);
    old.store.setFull(false);
    old.fleet.awaitThat("the first leaves", () -> !outside.posts.isEmpty());
    old.fleet.scheduler.runFor(1_000);
    old.store.setConditions(20, 1);
    Region.standby(2, outside).promoted();
    old.fleet.scheduler.runFor(Promotion.WAIT.toMillis());
    int sent = outside.posts.size();
    old.fleet.scheduler.runFor(60_000);

    assertThat(outside.posts).hasSize(sent);
  }

  private void limitTheBankToOneCallASecond() {
    var rate =
        new ServiceSettings(
            Map.of(), Map.of(), Map.of("bank", ServiceLimits.parseRate("1/s")), Set.of());
    old.<Admin.Deployed>done(
        then ->
            old.admin().deploy(Namespace.DEFAULT, Region.JAR, rate, Set.of(), Stamps.NONE, then));
  }

  /** No cut has the commits when the promotion begins. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClusterThatSeesItsFenceHandsOverAllThatItHasConfirmed(boolean restarts) {
    var heir = Region.standby(2, outside);
    old.store.setConditions(20, 1);
    var acknowledged = new ArrayList<String>();
    for (int i = 0; i < 100; i++) {
      var key = "k" + i;
      old.put(
          key, it -> acknowledged.addAll(it instanceof Outcome.Done ? List.of(key) : List.of()));
      old.fleet.scheduler.runFor(50);
      if (i == 40) {
        Promotion.begin(old.archive, "standby", outside.clock.getAsLong(), NO_WORD);
        old.store.setConditions(20, 0);
      } else if (i == 50 && restarts) {
        old.fleet.machines.keySet().forEach(old.fleet::kill);
        old.fleet.machines.keySet().forEach(old.fleet::start);
      }
    }
    old.fleet.scheduler.runFor(Promotion.WAIT.toMillis());

    assertThat(heir.promoted().rows("done").keySet())
        .containsAll(acknowledged)
        .hasSizeGreaterThan(40);
    assertThat(promote("standby", outside.clock.getAsLong()).last().getComplete()).isTrue();
  }

  @Test
  void andTheResponsesThatComeWhileThePromotionWaits() {
    var responds = new HashMap<String, Consumer<CallTransport.Result>>();
    old.fleet.services =
        loop ->
            (post, then) -> responds.put(post.workflow(), it -> loop.soon(() -> then.accept(it)));
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.machines.keySet().forEach(old.fleet::start);
    old.awaitCuts();
    List.of("slow", "slower", "silent").forEach(id -> old.submit(id, "wire", 0, _ -> {}));
    old.fleet.awaitThat("the calls are out", () -> responds.size() == 3);

    Promotion.begin(old.archive, "standby", outside.clock.getAsLong(), NO_WORD);
    for (var id : List.of("slow", "slower")) {
      old.fleet.scheduler.runFor(10_000);
      requireNonNull(responds.get(id))
          .accept(new CallTransport.Responded(200, ByteString.copyFromUtf8("{}")));
    }
    old.fleet.scheduler.runFor(5_000);
    var heir = Region.standby(2, outside).promoted();
    heir.fleet.scheduler.runFor(20_000);

    assertThat(List.of("slow", "slower", "silent"))
        .map(id -> heir.status(id).getEnding().getCommitted())
        .containsExactly(true, true, false);
    assertThat(promote("standby", outside.clock.getAsLong()).last().getCallsOut()).isOne();
  }

  @Test
  void afterALongOutageAllGoesOnAndNoCallIsLost() {
    old.store.setConditions(20, 1);
    old.start("deed", 0);
    old.fleet.scheduler.runFor(60_000);
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(20_000);

    assertThat(old.status("deed").getEnding().getCommitted()).isTrue();
    assertThat(outside.keysOf("deed", "once")).hasSize(1);
  }

  @Test
  void aOnceCallWhoseNodeDiesWhileItWaitsForACutIsSentLater() {
    old.store.setConditions(20, 1);
    old.start("deed", 0);
    old.fleet.scheduler.runFor(5_000);
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.machines.keySet().forEach(old.fleet::start);
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(20_000);

    assertThat(outside.keysOf("deed", "once")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatHasLeftIsNot(boolean wasABackup) {
    old.startArchive(it -> it.setMode(wasABackup ? Mode.BACKUP : Mode.STANDBY));
    old.awaitCuts();
    old.awaitCuts();
    old.store.setFull(wasABackup);
    old.fleet.services = _ -> (post, _) -> outside.posts.add(post);
    old.start("deed", 0);
    assertThat(old.fleet.scheduler.runUntil(() -> !outside.posts.isEmpty(), 5_000)).isTrue();
    if (wasABackup) {
      old.store.setFull(false);
      old.startArchive(it -> it.setMode(Mode.STANDBY));
      old.fleet.awaitThat("it is a standby", () -> old.archive.latest().getStandby());
    }
    old.store.setFull(true);
    old.fleet.scheduler.runFor(3_000);
    old.fleet.machines.keySet().forEach(old.fleet::kill);
    old.fleet.machines.keySet().forEach(old.fleet::start);
    old.fleet.scheduler.runFor(20_000);
    old.store.setFull(false);
    old.fleet.scheduler.runFor(20_000);

    assertThat(outside.keysOf("deed", "once")).hasSize(1);
    assertThat(outside.keysOf("deed", "keyed")).isNotEmpty();
  }

  @Test
  void noCommandLiftsAFence() {
    old.store.setConditions(20, 1);
    old.start("held", 0);
    Region.standby(2, outside).promoted();
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(5_000);

    assertThat(
            List.<Object>of(
                old.stopArchive(false),
                old.stopArchive(true),
                old.startArchive(_ -> {}),
                setReadOnly(false)))
        .allSatisfy(it -> assertThat(it).asString().contains("stays fenced"));
    old.fleet.scheduler.runFor(10_000);
    assertThat(outside.posts).isEmpty();
  }

  @Test
  void aClusterThatWentOnByForceStopsOnceItFindsAFence() {
    old.store.setConditions(20, 1);
    old.abandonArchive();
    Promotion.fence(old.archive, "standby", 0, new Promotion.Word(true, false));
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(5_000);

    assertThat(setReadOnly(false)).asString().contains("stays fenced");
  }

  @Test
  void aDeedThatWaitsForACutStaysUnsentWhileTheClusterIsReadOnly() {
    old.store.setConditions(20, 1);
    old.start("held", 0);
    old.fleet.scheduler.runFor(2_000);
    assertThat(setReadOnly(true)).isInstanceOf(Outcome.Done.class);
    old.store.setConditions(20, 0);
    old.fleet.scheduler.runFor(10_000);
    assertThat(outside.posts).isEmpty();

    Region.standby(2, outside).promoted().finish("held");
    assertThat(outside.keysOf("held", "once")).hasSize(1);
  }

  @Test
  void soDoesOneThatWaitsForItsRate() {
    limitTheBankToOneCallASecond();
    old.store.setFull(true);
    IntStream.range(0, 20).forEach(i -> old.start("e" + i, 600));
    old.fleet.scheduler.runFor(25_000);
    old.store.setFull(false);
    old.fleet.awaitThat("the first leaves", () -> !outside.posts.isEmpty());

    assertThat(setReadOnly(true)).isInstanceOf(Outcome.Done.class);
    int sent = outside.posts.size();
    old.fleet.scheduler.runFor(30_000);
    assertThat(outside.posts).hasSize(sent).hasSizeLessThan(20);

    setReadOnly(false);
    old.fleet.scheduler.runFor(60_000);
    assertThat(outside.posts).hasSize(20);
  }

  @Test
  void aCopyOfTheStoreProvesNothing() {
    old.start("parked", 20);
    old.fleet.scheduler.runFor(5_000);
    var elsewhere = new Region.Outside();
    elsewhere.objects.putAll(outside.objects);
    elsewhere.clock = outside.clock;
    elsewhere.bucket.identity = "a replica";

    var heir = Region.standby(2, elsewhere);
    assertThatThrownBy(heir::promoted).hasMessageContaining("may be a copy");
    heir.restored().fleet.scheduler.runFor(30_000);

    assertThat(elsewhere.posts).isEmpty();
    assertThat(heir.status("parked").getPaused().getReason()).isEqualTo("restored");
  }

  @Test
  void aSlowClockDoesNotHideAStopByForce() {
    long then = outside.clock.getAsLong();
    old.store.setConditions(20, 1);
    old.abandonArchive();

    assertThatThrownBy(() -> promote("standby", then)).hasMessageContaining("stopped by force");
  }

  @Test
  void aPromotionThatWouldFenceNobodyIsRefused() {
    long now = outside.clock.getAsLong();
    assertThat(promote("first", now)).isEqualTo(promote("first", now + 1));
    assertThatThrownBy(() -> promote("second", now))
        .hasMessageContaining("first has been promoted");
  }

  @Test
  void soIsOneFromAStoppedArchive() {
    old.stopArchive(false);
    old.fleet.scheduler.runFor(5_000);

    assertThatThrownBy(() -> promote("standby", 0)).hasMessageContaining("was stopped");
  }

  private Promotion promote(String heir, long wallMillis) {
    return Promotion.fence(old.archive, heir, wallMillis, NO_WORD);
  }

  private Outcome<Boolean> setReadOnly(boolean readOnly) {
    return old.fleet.await(then -> old.admin().setReadOnly(readOnly, then));
  }
}
