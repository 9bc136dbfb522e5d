package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Stamps;
import dev.fermata.verification.simulation.load.ArchiveLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that is led elsewhere than to the next cut. */
class StandbyTest {
  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  @Test
  void oneThatIsTakenBackHasWholeCommits() {
    old.finish("first");
    old.awaitCuts();
    var earlier = old.archive.latest();
    old.finish("second");
    old.fleet.scheduler.runFor(60_000);
    var standby = Region.standby(2, outside);

    standby.fleet.<Boolean>await(
        then ->
            standby.loader.restore(earlier, Piece.getDefaultInstance(), () -> then.accept(true)));

    assertThat(standby.rows("done")).containsOnlyKeys("first");
    assertThat(standby.status("first").getEnding()).isEqualTo(old.status("first").getEnding());
  }

  @Test
  void oneThatWasClosedAsTheLastStateIsNotFinishedAsIfItPaused() {
    var standby = Region.standby(2, outside);
    var goal = old.archive.latest();
    var interrupted =
        new ArchiveLoader(
            old.archive,
            (step, then) -> {
              if (!step.hasFinish()) {
                standby.loader.steps().accept(step, then);
              }
            });
    var lastState = Piece.newBuilder().setLastState(true).build();
    interrupted.restore(goal, lastState, () -> {});
    standby.fleet.scheduler.runFor(5_000);

    var feed = new ArchiveReader(old.archive).feed(0);
    BackupResponse shard =
        standby.done(
            then ->
                standby
                    .admin()
                    .backup(BackupRequest.newBuilder().setLoad(feed.probe()).build(), then));
    assertThatThrownBy(() -> feed.next(shard.getProgress(), goal, Piece.getDefaultInstance()))
        .hasMessageContaining("do not pause");
    assertThat(feed.next(shard.getProgress(), goal, lastState)).isNull();
  }

  @Test
  void oneThatMustGrowIsPromotedWithANodeDown() {
    var standby = Region.standby(2, outside);
    old.<Integer>done(then -> old.admin().reshard(3, then));
    old.finish("first");
    old.awaitCuts();
    standby.fleet.kill("n3");
    standby.fleet.scheduler.runFor(60_000);

    assertThat(standby.promoted().rows("done")).containsOnlyKeys("first");
  }

  @Test
  void oneWhoseGoalTheRetentionDeletesGoesOnFromALaterCut() {
    old.startArchive(it -> it.setRetentionMillis(10_000));
    var standby = Region.standby(2, outside);
    old.finish("first");
    var goal = old.archive.latest();
    old.fleet.awaitThat("its goal is deleted", () -> !old.archive.has(goal));

    standby.fleet.<Boolean>await(then -> standby.loader.follow(goal, () -> then.accept(true)));

    assertThat(standby.promoted().rows("done")).containsOnlyKeys("first");
  }

  /** The new archive numbers its cuts from 1 again, and has fewer or more than the old one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void oneThatFollowsItsClusterToANewArchiveMissesNothing(int millis) {
    old.finish("first");
    old.fleet.scheduler.runFor(10_000);
    var standby = Region.standby(2, outside);
    old.<ArchiveAdmin.Status>done(then -> old.admin().archive().stop(false, Stamps.NONE, then));
    old.finish("between");
    outside.objects.clear();
    old.startArchive(it -> it.setMode(ArchiveSettings.Mode.STANDBY));
    old.fleet.scheduler.runFor(millis);
    old.finish("last");
    old.awaitCuts();
    old.fleet.awaitThat("it is a standby", () -> old.archive.latest().getStandby());

    standby.follow();
    outside.objects.subMap("images", "j").clear(); // The promotion must have no image left to load.

    assertThat(standby.promoted().rows("done")).containsOnlyKeys("first", "between", "last");
  }

  @Test
  void manySmallCutsAreReplayedInFewPieces() {
    var feed = new ArchiveReader(old.archive).feed(0);
    var progress = LoadProgress.newBuilder();
    ToIntFunction<ArchiveCut> piecesUpTo =
        goal -> {
          int count = 0;
          for (Piece piece; (piece = feed.next(progress.build(), goal, null)) != null; count++) {
            progress.setPieces(piece.getNumber() + 1).setBookmark(piece.getBookmark());
          }
          return count;
        };
    var first = old.archive.latest();
    assertThat(piecesUpTo.applyAsInt(first)).isPositive();
    for (int i = 0; i < 100; i++) {
      old.<Status>told(then -> old.clients().status("none", 0, then));
    }

    assertThat(old.archive.latest().getNumber()).isGreaterThanOrEqualTo(first.getNumber() + 100);
    assertThat(piecesUpTo.applyAsInt(old.archive.latest())).isLessThan(20);
  }

  @Test
  void aBurstOfCommandsIsReplayedInSmallPieces() {
    var world = new Region.Outside();
    var busy = Region.archived(1, world, it -> it.setCutMillis(5_000));
    var follower = Region.standby(2, world);
    IntStream.range(0, 400).forEach(i -> busy.submit("w" + i, "reminder", 600, _ -> {}));
    busy.awaitCuts();
    var sizes = new ArrayList<Integer>();
    var loader =
        new ArchiveLoader(
            follower.archive,
            (step, then) -> {
              sizes.add(step.getLoad().getCommandsCount());
              follower.loader.steps().accept(step, then);
            });
    follower.fleet.<Boolean>await(
        then -> loader.follow(busy.archive.latest(), () -> then.accept(true)));

    assertThat(Collections.max(sizes)).isEqualTo(FrozenShard.PIECE_COMMANDS);
    assertThat(follower.promoted().status("w0").hasEnding()).isFalse();
  }
}
