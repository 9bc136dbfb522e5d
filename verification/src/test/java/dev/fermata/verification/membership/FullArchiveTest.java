package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.ArchiveSettings.Mode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The retention needs no room in the store to make some. */
class FullArchiveTest {
  private static final long RETENTION_MILLIS = 60_000;

  private final Region.Outside outside = new Region.Outside();

  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "STANDBY"})
  void aStoreWithNoFreeByteFreesItselfOnceItsCutsAreOld(Mode mode) {
    var old = withTwoImages(mode);
    old.store.setCapacityBytes(old.store.usedBytes());
    long last = old.archive.latest().getNumber();
    old.fleet.scheduler.runFor(20_000);
    assertThat(old.archive.latest().getNumber()).isEqualTo(last);
    old.verify();

    old.fleet.scheduler.runFor(RETENTION_MILLIS);
    old.finish("second");
    old.awaitCuts();

    old.verify();
    assertThat(Region.standby(2, outside).restored().rows("done"))
        .containsOnlyKeys("first", "second");
  }

  /** The first writes fail, so the record of what is given up follows the deletions. */
  @Test
  void theLatestCutOutlastsAnyStallAndNewLeadersKnowWhatIsGivenUp() {
    var old = withTwoImages(Mode.STANDBY);
    old.store.setFull(true);
    old.fleet.scheduler.runFor(3 * RETENTION_MILLIS);
    long last = old.archive.latest().getNumber();
    assertThat(Region.standby(2, outside).restored().rows("done")).containsOnlyKeys("first");

    for (var node : old.fleet.machines.keySet()) {
      old.fleet.kill(node);
      old.fleet.start(node);
    }
    old.fleet.scheduler.runFor(RETENTION_MILLIS);
    old.store.setFull(false);
    old.awaitCuts();

    assertThat(old.archive.cut(last + 1).getOldest()).isEqualTo(last);
    old.verify();
  }

  /** The first image is still needed, since the second is younger than the retention. */
  private Region withTwoImages(Mode mode) {
    var old =
        Region.archived(1, outside, it -> it.setMode(mode).setRetentionMillis(RETENTION_MILLIS));
    old.logMuch();
    old.finish("first");
    old.fleet.scheduler.runFor(RETENTION_MILLIS + 5_000);
    return old;
  }
}
