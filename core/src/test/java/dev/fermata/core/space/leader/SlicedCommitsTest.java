package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.ApplyPuts;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.ChangeScan;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A large commit is applied by many short commands, and still appears entirely or not at all. */
class SlicedCommitsTest {
  private static final int PUTS = 20_000;
  private static final String ROWS = "rows/k";

  @Test
  void noTaskAppliesAllAndANewLeaderFinishes() {
    var rig = new SpaceHarness(1, 1);
    Position before = rig.await(rig::nextPosition);
    rig.commitNow(puts(PUTS));
    assertThat(rig.space(0).channels.total(Messages.channel(ROWS))).isBetween(1L, PUTS / 2L);

    rig.failOver(0);
    long[] work = {rig.store(0).work()};
    rig.loop.runUntil(
        () -> {
          assertThat(rig.store(0).work() - work[0]).isLessThan(PUTS / 2);
          work[0] = rig.store(0).work();
          return rig.space(0).holds() == 0;
        },
        1_000);

    assertThat(rig.space(0).channels.total(Messages.channel(ROWS))).isEqualTo(PUTS);
    assertThat(rowsOf(rig, 0, before)).isZero();
  }

  @Test
  void aReadAfterTheAckWaitsForTheLastSlice() {
    var rig = new SpaceHarness(1, 1);
    rig.commitNow(puts(PUTS));
    Position after = rig.await(rig::nextPosition);
    assertThat(rig.space(0).holds()).isOne();

    assertThat(rowsOf(rig, PUTS - 1, after)).isOne();
  }

  @Test
  void aLargePrepareWaitsForTheCommitBeforeItAndASmallOneDoesNot() {
    var rig = new SpaceHarness(1, 1);
    rig.commitNow(puts(3 * PUTS));
    var order = new ArrayList<String>();
    for (int count : List.of(PUTS, 1)) {
      var part = Part.newBuilder().addAllDeltas(puts(count)).build();
      rig.commit(
          Contender.getDefaultInstance(),
          part,
          _ ->
              order.add(
                  count + " " + (rig.space(0).channels.total(Messages.channel(ROWS)) > 3 * PUTS)));
    }
    rig.loop.runFor(1_000);

    assertThat(order).containsExactly("1 false", PUTS + " true");
  }

  @Test
  void theChangeFeedJoinsTheSlicesAndNoLaterSettleDropsThem() {
    var space = new Space(new CountingStore());
    var retention = ChangeRetention.newBuilder().setMillis(1_000_000);
    space.apply(SpaceCommand.newBuilder().setRetainChanges(retention).build(), 0);
    var attempt = Messages.attempt(0, 1);
    space.apply(Messages.prepare(attempt, Part.newBuilder().addAllDeltas(puts(10)).build()), 0);
    space.apply(settleInSlices(attempt, Messages.position(5), 3), 0);
    for (int time = 100; space.holds() > 0; time += 100) {
      space.apply(Messages.settle(attempt, null), time);
      space.apply(Messages.lowWater(Messages.attempt(0, 9)), time);
      space.apply(applyPuts(attempt, 3), time);
    }

    var read =
        ReadChanges.newBuilder()
            .setChannel("rows")
            .setAfter(Messages.position(1))
            .setPosition(Messages.position(9))
            .setLimit(2)
            .setMaxBytes(1 << 20);
    var page = new ChangeScan(space.recent, read.build()).advance(Slice.unlimited());
    assertThat(Objects.requireNonNull(page).getCommitsList()).hasSize(1);
    assertThat(page.getCommits(0).getDeltasList()).containsExactlyElementsOf(puts(10));
  }

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  /** The follower keeps being rebuilt from its store, between any two slices. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void verdictsAgreeWithBruteForce(long seed) {
    var run = new Run(seed);
    for (int step = 1; step <= 400; step++) {
      run.step(step);
    }
    assertThat(run.slices).isPositive();
  }

  private static final class Run implements Space.Observer {
    private final Random random;
    private final RandomTuples terms;
    private final NaiveSpace model = new NaiveSpace();
    private final Space leader = new Space(new CountingStore());
    private CountingStore store = new CountingStore();
    private Space follower = new Space(store, 2);
    int slices;

    Run(long seed) {
      random = new Random(seed);
      terms = new RandomTuples(random, 12);
      leader.observe(this);
    }

    void step(int step) {
      var held = new ArrayList<>(model.holds.keySet());
      if (random.nextInt(8) == 0) {
        follower.save();
        store = store.copy();
        follower = new Space(store, 2);
      } else if (held.size() <= random.nextInt(5)) {
        var attempt = Messages.attempt(0, step);
        var part = randomPart();
        var right = model.prepare(attempt, part);
        assertThat(apply(Messages.prepare(attempt, part))).isIn(right);
      } else {
        var attempt = terms.pick(held);
        apply(
            leader.holds.progressOf(attempt) != null
                ? applyPuts(attempt, 1 + random.nextInt(4))
                : settleInSlices(attempt, Messages.position(step), 2));
      }
      var pattern = terms.pattern();
      assertThat(follower.channels.count(pattern))
          .isEqualTo(NaiveSpace.count(model.counts, pattern));
      assertThat(follower.holds.possible(pattern)).isEqualTo(leader.holds.possible(pattern));
    }

    private Part randomPart() {
      var part = Part.newBuilder();
      for (int i = random.nextInt(10); i > 0; i--) {
        part.addDeltas(Messages.delta(terms.channel(), terms.tuple(), 1 + random.nextInt(2)));
      }
      if (random.nextBoolean()) {
        part.addDeltas(Messages.delta(terms.channel(), terms.tuple(), -1));
      }
      if (random.nextBoolean()) {
        var pattern = terms.pattern();
        long count = NaiveSpace.count(model.counts, pattern);
        var claim = Messages.atLeast(count + 1 - random.nextInt(4), pattern).toBuilder();
        part.addClaims(claim.setMax(count + random.nextInt(8)));
      }
      return part.build();
    }

    private Verdict apply(SpaceCommand command) {
      var verdict = leader.apply(command, 0);
      assertThat(follower.apply(command, 0)).isEqualTo(verdict);
      return verdict;
    }

    /** The model commits the slice by itself, and holds the rest. */
    @Override
    public void releasedShare(Hold slice, boolean committed) {
      slices++;
      var applied = Part.newBuilder();
      var rest = Objects.requireNonNull(model.holds.get(slice.attempt())).toBuilder();
      for (var channelPart : slice.channelParts()) {
        for (var change : channelPart.changes()) {
          var delta = Delta.newBuilder().setChannel(channelPart.channel()).setTuple(change.tuple());
          applied.addDeltas(delta.setChange(change.amount()));
          rest.addDeltas(delta.setChange(-change.amount()));
        }
      }
      var own = Messages.attempt(1, slices);
      model.holds.put(own, applied.build());
      model.settle(own, Messages.position(1));
      model.holds.put(slice.attempt(), rest.build());
    }

    @Override
    public void released(Hold hold, boolean committed) {
      model.settle(hold.attempt(), Messages.position(1));
    }
  }

  private static long rowsOf(SpaceHarness rig, int n, Position position) {
    var query = Query.newBuilder().setPattern(Messages.pattern(ROWS, "{'n':" + n + "}"));
    var read = Read.newBuilder().setQuery(query).setPosition(position).setLimit(10);
    SpaceResponse response =
        rig.await(then -> rig.ask(0, SpaceRequest.newBuilder().setRead(read), then));
    assertThat(response.getPage().getHeldUp() || response.getPage().getExpired()).isFalse();
    return response.getPage().getRowsCount();
  }

  private static List<Delta> puts(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> Messages.delta(ROWS, "{'n':" + n + "}", 1))
        .toList();
  }

  private static SpaceCommand settleInSlices(AttemptId attempt, Position position, int maxPuts) {
    var command = Messages.settle(attempt, position).toBuilder();
    command.getSettleBuilder().setMaxPuts(maxPuts);
    return command.build();
  }

  private static SpaceCommand applyPuts(AttemptId attempt, int maxPuts) {
    var slice = ApplyPuts.newBuilder().setAttempt(attempt).setMaxPuts(maxPuts);
    return SpaceCommand.newBuilder().setApplyPuts(slice).build();
  }
}
