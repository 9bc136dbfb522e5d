package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.archive.Archive;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.tuple.SerialOrder;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes has a wrong clock, and leads every shard. */
class ArchiveClocksTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, it -> it.setRetentionMillis(320_000));

  @ParameterizedTest
  @ValueSource(ints = {-365, 365})
  void cutsKeepTheirTrueDates(int days) {
    var odd = leaderOfAllShards();
    jump(odd, days);

    for (int i = 0; i < 30; i++) {
      old.fleet.scheduler.runFor(1_000);
      long now = outside.clock.getAsLong();
      assertThat(old.archive.latest().getWallMillis()).isBetween(now - 1_000, now + 10);
    }
    assertThat(old.archive.latest().getOldest()).isOne();
  }

  /** The two clocks that are left disagree, and nobody can tell which is right. */
  @ParameterizedTest
  @CsvSource({"-365, false", "-365, true", "365, false", "365, true"})
  void whileAnotherNodeIsDownNoCutIsDatedEarlyOrGivenUp(int days, boolean restarts) {
    old.finish("early");
    old.awaitCuts();
    long moment = outside.clock.getAsLong();
    old.finish("mistake");
    var mistake = old.status("mistake").getEnding().getPosition();
    var odd = old.fleet.overview().shards().getFirst().leader();
    var others = NODES.stream().filter(it -> !it.equals(odd)).toList();
    old.fleet.kill(others.getFirst());
    if (restarts) {
      old.fleet.kill(odd);
      old.fleet.start(odd);
    }
    jump(odd, days);
    old.fleet.scheduler.runFor(60_000);
    old.awaitCuts();

    var latest = old.archive.latest();
    assertThat(latest.getOldest()).isOne();
    assertThat(LongStream.rangeClosed(1, latest.getNumber()).mapToObj(old.archive::cut))
        .filteredOn(cut -> SerialOrder.isBefore(mistake, Archive.positionOf(cut)))
        .map(ArchiveCut::getWallMillis)
        .allMatch(date -> date > moment);
    assertThat(old.archive.lastThat(latest, cut -> cut.getWallMillis() <= moment).getWallMillis())
        .isGreaterThan(moment - 1_000);
  }

  private String leaderOfAllShards() {
    var leader = old.fleet.overview().shards().getFirst().leader();
    for (var node : NODES) {
      if (!node.equals(leader)) {
        old.fleet.<Boolean>await(
            then -> old.fleet.admin(node).handOverLeads(() -> then.accept(true)));
      }
    }
    return leader;
  }

  private void jump(String node, int days) {
    long millis = Duration.ofDays(days).toMillis();
    old.fleet.node(node).loops().forEach(loop -> loop.jumpWallClock(millis));
  }
}
