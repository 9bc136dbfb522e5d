package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.inspect.LaterPrepares;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Piece;
import dev.fermata.verification.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The prepares of a cluster that went on after the point to which it is restored. */
class RestoredPreparesTest {
  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  @Test
  void aWorkflowPausesBeforeItReleasesWhatMayHaveBeenConfirmed() {
    prepare();
    old.awaitCuts();
    var restored = restoredTo(old.archive.latest());

    assertThat(restored.status("w").getPaused().getDetail()).contains("confirmed bank/hold");
    assertThat(outside.posts).hasSize(1);
  }

  @Test
  @KnownBug(number = 1045, failsWith = "the prepare and its ending")
  void aPrepareFromAfterThatPointIsEnded() {
    var earlier = old.archive.latest();
    prepare();
    restoredTo(earlier);

    assertThat(outside.posts).as("the prepare and its ending").hasSize(2);
  }

  @Test
  void theOperatorGetsThosePreparesUntilTheOldClusterHasEndedThem() {
    var earlier = old.archive.latest();
    var reader = new ArchiveReader(old.archive);
    prepare();
    old.awaitCuts();
    var key = outside.keysOf("w", "hold").getFirst();
    assertThat(LaterPrepares.after(earlier, reader))
        .isEqualTo(
            new LaterPrepares(List.of(new LaterPrepares.Open("w", "bank", "hold", key)), true));
    assertThat(LaterPrepares.after(old.archive.latest(), reader).open()).isEmpty();

    old.fleet.scheduler.runFor(30_000);
    assertThat(outside.posts).hasSize(2);
    assertThat(LaterPrepares.after(earlier, reader).open()).isEmpty();
  }

  @Test
  void aVoteThatGetsNoAnswerIsNotReleasedUnasked() {
    outside.unanswered = "debit";
    old.submit("w", "debit", 0, _ -> {});
    old.fleet.scheduler.runFor(3_000);
    assertThat(outside.keysOf("w", "debit")).hasSize(1);
    restoredTo(old.archive.latest());

    assertThat(outside.keysOf("w", "debit/release"))
        .as("the release of a vote that may be confirmed")
        .isEmpty();
  }

  private void prepare() {
    old.submit("w", "regret", 20, _ -> {});
    old.fleet.scheduler.runFor(3_000);
    assertThat(outside.keysOf("w", "hold")).hasSize(1);
  }

  private Region restoredTo(ArchiveCut cut) {
    var restored = Region.standby(2, outside);
    restored.fleet.<Boolean>await(
        then -> restored.loader.restore(cut, Piece.getDefaultInstance(), () -> then.accept(true)));
    restored.fleet.scheduler.runFor(60_000);
    return restored;
  }
}
