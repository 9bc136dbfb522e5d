package dev.fermata.core.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.DeedRule;
import dev.fermata.core.schema.Reclaim;
import org.junit.jupiter.api.Test;

/** An earlier release let its once calls go without logging that. */
class MarkTimesTest {
  private static final Reclaim LOSS = Reclaim.getDefaultInstance();
  private static final ArchiveMark UNTIMED =
      ArchiveMark.newBuilder().setRule(DeedRule.getDefaultInstance()).build();

  @Test
  void underItsMarkNoCallCountsAsHeld() {
    assertThat(MarkTimes.withHeldDeeds(LOSS, UNTIMED).hasDeedRule()).isFalse();
  }

  @Test
  void onlyThoseSinceThisReleasesFirstMarkDo() {
    var second = MarkTimes.following(MarkTimes.following(UNTIMED, UNTIMED, 700), UNTIMED, 1_200);
    var loss = MarkTimes.withHeldDeeds(LOSS, second);

    assertThat(loss.hasDeedRule()).isTrue();
    assertThat(loss.getRuleSince()).isEqualTo(700);
  }
}
