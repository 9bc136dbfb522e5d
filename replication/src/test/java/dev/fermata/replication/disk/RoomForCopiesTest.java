package dev.fermata.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoomForCopiesTest {
  private final RoomForCopies room = new RoomForCopies(() -> 1000);

  @Test
  void copiesThatDoNotFitTogetherTakeTurns() {
    var first = room.reserve(400, false);
    assertThat(room.reserve(400, false).fits).isTrue();
    assertThat(room.reserve(400, false)).isNull();
    first.release();
    assertThat(room.reserve(400, false).fits).isTrue();
  }

  @Test
  void aCopyThatMayNotFitHasTheDiskToItself() {
    var large = room.reserve(900, false);
    assertThat(large.fits).isFalse();
    assertThat(room.reserve(0, false)).isNull();
    large.release();
    assertThat(room.reserve(0, false).fits).isTrue();
    assertThat(room.reserve(0, true)).isNull();
  }
}
