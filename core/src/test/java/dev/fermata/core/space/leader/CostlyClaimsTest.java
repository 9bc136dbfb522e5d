package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.AwaitFired;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Subscribe;
import dev.fermata.core.schema.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No set of patterns makes a shard's leader scan without a bound. */
class CostlyClaimsTest {
  private static final int JOBS = 3_000;

  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private final List<String> woken = new ArrayList<>();

  CostlyClaimsTest() {
    put(0, JOBS);
  }

  @Test
  void claimsThatAreEachCheapButCostlyTogetherAreRefused() {
    assertThat(check(ranges(100, 400))).isEqualTo("0 stale");
    assertThat(commits(ranges(100, 400))).isTrue();

    assertThat(check(ranges(400, 400))).isEqualTo("too costly");
    assertThat(commits(ranges(400, 400))).isFalse();
  }

  @Test
  void claimsThatNeedMoreCountersThanAChannelKeepsAreRefused() {
    assertThat(check(ranges(30, 1_000))).isEqualTo("0 stale");
    assertThat(check(ranges(70, 1_000))).isEqualTo("too costly");
  }

  @Test
  void aWatchWhoseCounterWasReplacedGetsANewOneInsteadOfAScan() {
    watch(IntStream.range(0, 70).mapToObj(low -> exactly(JOBS - low, low, JOBS)).toList());
    rig.loop.runFor(3_000);
    assertThat(woken).isEmpty();

    var job = Part.newBuilder().addDeltas(Messages.delta("jobs", "{'n':" + JOBS + "}", 1));
    rig.commit(Contender.getDefaultInstance(), job.build(), _ -> {});
    long maxWork = 0;
    for (int millis = 0; millis < 3_000; millis++) {
      long before = rig.store(0).work();
      rig.loop.runFor(1);
      maxWork = Math.max(maxWork, rig.store(0).work() - before);
    }

    assertThat(woken).hasSize(70);
    assertThat(maxWork).as("operations on the store in one millisecond").isLessThan(5 * JOBS);
  }

  @Test
  void aCommitThatIsTooLargeToTestAgainstAllWatchesWakesJustTheRightOnes() {
    watch(IntStream.range(0, 200).mapToObj(n -> exactly(0, 4_000 + 10 * n, 9_000)).toList());
    rig.loop.runFor(500);

    put(JOBS, 4_025);
    rig.loop.runFor(2_000);

    assertThat(woken).containsExactlyInAnyOrder("w0", "w1", "w2");
  }

  private void put(int first, int end) {
    rig.commitNow(
        IntStream.range(first, end)
            .mapToObj(n -> Messages.delta("jobs", "{'n':" + n + "}", 1))
            .toList());
  }

  private static List<Claim> ranges(int count, int width) {
    return IntStream.range(0, count).mapToObj(n -> exactly(width, n, n + width - 1)).toList();
  }

  private static Claim exactly(long count, int low, int high) {
    var range =
        Range.newBuilder().setLow(Messages.json("" + low)).setHigh(Messages.json("" + high));
    var pattern =
        Messages.pattern("jobs", "*").toBuilder()
            .addConditions(Condition.newBuilder().addPath("n").setRange(range));
    return Claim.newBuilder().setPattern(pattern).setMin(count).setMax(count).build();
  }

  private String check(List<Claim> claims) {
    return rig.await(
        then ->
            rig.snapshots.check(
                claims,
                (_, stale) -> then.accept(stale.size() + " stale"),
                () -> then.accept("too costly")));
  }

  private boolean commits(List<Claim> claims) {
    var part = Part.newBuilder().addAllClaims(claims).build();
    SpaceHarness.Ended ended =
        rig.await(then -> rig.commit(Contender.getDefaultInstance(), part, then));
    return ended.position() != null;
  }

  private void watch(List<Claim> claims) {
    var batch = Subscribe.newBuilder();
    for (var claim : claims) {
      batch.addWatches(
          Watch.newBuilder().setWorkflow("w" + batch.getWatchesCount()).addClaims(claim));
    }
    SpaceResponse response =
        rig.await(then -> rig.ask(0, SpaceRequest.newBuilder().setSubscribe(batch), then));
    poll(response.getSubscription().getToken());
  }

  private void poll(long token) {
    var poll = AwaitFired.newBuilder().setToken(token).setReceived(woken.size());
    rig.ask(
        0,
        SpaceRequest.newBuilder().setAwaitFired(poll),
        response -> {
          response.getSubscription().getFiredList().forEach(it -> woken.add(it.getWorkflow()));
          if (response.getSubscription().getToken() == token) {
            poll(token);
          }
        });
  }
}
