package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts that are within the limits end, whatever else the channel has seen or is asked. */
class CountersTest {
  private static final int JOBS = 1_500;
  private static final int WIDTH = 600;

  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private final List<String> answers = new ArrayList<>();

  @Test
  void requestsThatTogetherNeedMoreCountersThanAChannelKeepsAllEnd() {
    put("jobs", JOBS);
    for (int request = 0; request < 20; request++) {
      check(ranges("jobs", 8 * request, 8, WIDTH));
    }

    rig.loop.runUntil(() -> answers.size() == 20, 20_000);
    assertThat(answers).hasSize(20).containsOnly("0 stale");
  }

  @Test
  void soDoThoseThatCountOnTwoChannelsInOppositeOrders() {
    put("jobs", JOBS);
    put("tasks", JOBS);
    for (int request = 0; request < 20; request++) {
      var claims = new ArrayList<>(ranges("jobs", 8 * request, 8, WIDTH));
      claims.addAll(ranges("tasks", 8 * request, 8, WIDTH));
      check(request % 2 == 0 ? claims : claims.reversed());
    }

    rig.loop.runUntil(() -> answers.size() == 20, 40_000);
    assertThat(answers).hasSize(20).containsOnly("0 stale");
  }

  @Test
  void aFirstAttemptThatWouldQueueForCountersIsRefusedSoThatItKeepsNoHolds() {
    put("jobs", JOBS);
    check(ranges("jobs", 0, 30, WIDTH));
    var part = Part.newBuilder().addAllClaims(ranges("jobs", 100, 1, WIDTH)).build();
    rig.loop.runFor(50);

    SpaceHarness.Ended ended =
        rig.await(then -> rig.commit(Contender.getDefaultInstance(), part, then));

    assertThat(ended.position()).isNull();
    assertThat(answers).isEmpty();
  }

  @Test
  void aLargeTupleDoesNotMakeCountsOfSmallOnesCostly() {
    put("jobs", 120);
    var large = "{'text':'" + "x".repeat(200_000) + "'}";
    rig.commitNow(List.of(Messages.delta("jobs", large, 1)));
    check(ranges("jobs", 0, 40, 80));
    rig.loop.runFor(5_000);
    rig.commitNow(List.of(Messages.delta("jobs", large, -1)));
    check(ranges("jobs", 1, 40, 80));
    rig.loop.runFor(5_000);

    assertThat(answers).containsExactly("0 stale", "0 stale");
  }

  private void put(String channel, int count) {
    rig.commitNow(
        IntStream.range(0, count)
            .mapToObj(n -> Messages.delta(channel, "{'n':" + n + "}", 1))
            .toList());
  }

  private void check(List<Claim> claims) {
    rig.snapshots.check(
        claims,
        (_, stale) -> answers.add(stale.size() + " stale"),
        () -> answers.add("too costly"));
  }

  private static List<Claim> ranges(String channel, int first, int count, int width) {
    var claims = new ArrayList<Claim>();
    for (int low = first; low < first + count; low++) {
      var range =
          Range.newBuilder()
              .setLow(Messages.json("" + low))
              .setHigh(Messages.json("" + (low + width - 1)));
      var pattern =
          Messages.pattern(channel, "*").toBuilder()
              .addConditions(Condition.newBuilder().addPath("n").setRange(range));
      claims.add(Claim.newBuilder().setPattern(pattern).setMin(width).setMax(width).build());
    }
    return claims;
  }
}
