package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.matching.Fit;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A workflow's count against a real shard, whose tuples may be malformed. */
class CensusTest {
  private record Counted(Finding finding, List<Claim> claims) {}

  private record Root(int number) implements OwnChannels.Observer {
    @Override
    public boolean isWithin(int branch) {
      return branch == number;
    }
  }

  private SpaceHarness rig = new SpaceHarness(1, 1);
  private final List<String> present = new ArrayList<>();

  /** How each commit has changed the number of tuples that fit. */
  private final TreeMap<Long, Long> history = new TreeMap<>();

  private int made;
  private int opened;

  @Test
  void aLaterCountOpensOnlyAFewPages() {
    fill(10_000, 0);
    rig.commitNow(List.of(put(tuple(true))));
    fill(10_000, 0);
    assertThat(count("*", false).finding().getCount()).isEqualTo(20_000);
    rig.commitNow(List.of(put(tuple(true)), put(tuple(false))));

    opened = 0;
    assertThat(count("*", false).finding().getCount()).isEqualTo(20_001);
    assertThat(opened).isLessThan(1_000);

    opened = 0;
    assertThat(count("*", true).finding().getCount()).isEqualTo(20_001);
    assertThat(opened).isLessThan(1_500);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"1, 5, *", "2, 60, *", "3, 60, ~{'kind':1}", "4, 12, ~{'kind':1}"})
  void everyCountThatStandsIsRightWhileTuplesAreSwapped(long seed, int tuples, String pattern) {
    rig = new SpaceHarness(seed, 1, Messages.slicesOf(16));
    fill(tuples, 25);
    history.put(0L, present.stream().filter(CensusTest::fits).count());
    swapAgainAndAgain();

    int stood = 0;
    for (int i = 0; i < 300; i++) {
      var atSnapshot = count(pattern, true).finding();
      assertThat(atSnapshot.getCount()).isEqualTo(fittingAt(atSnapshot.getSnapshot()));

      var counted = count(pattern, false);
      var position = i % 2 == 0 ? commit(counted.claims()) : check(counted.claims());
      if (position.isPresent()) {
        stood++;
        assertThat(counted.finding().getCount()).isEqualTo(fittingAt(position.get()));
      }
    }
    assertThat(stood).isBetween(30, 290);
  }

  private Optional<Position> commit(List<Claim> claims) {
    var part = Part.newBuilder().addAllClaims(claims).build();
    SpaceHarness.Ended ended =
        rig.await(then -> rig.commit(Contender.getDefaultInstance(), part, then));
    return Optional.ofNullable(ended.position());
  }

  private Optional<Position> check(List<Claim> claims) {
    return rig.await(
        then ->
            rig.snapshots.check(
                claims,
                (at, stale) -> then.accept(Optional.of(at).filter(_ -> stale.isEmpty())),
                () -> {}));
  }

  private long fittingAt(Position position) {
    rig.loop.runFor(10);
    return history.headMap(position.getCounter()).values().stream().reduce(0L, Long::sum);
  }

  private void swapAgainAndAgain() {
    int index = rig.loop.random().nextInt(present.size());
    var old = present.get(index);
    var next = tuple(rig.loop.random().nextInt(6) == 0);
    var part = Part.newBuilder().addDeltas(Messages.delta("jobs", old, -1)).addDeltas(put(next));
    rig.commit(
        Contender.getDefaultInstance(),
        part.build(),
        ended -> {
          if (ended.position() != null) {
            present.set(index, next);
            history.put(ended.position().getCounter(), (fits(next) ? 1L : 0) - (fits(old) ? 1 : 0));
          }
          rig.loop.after(rig.loop.random().nextInt(20), this::swapAgainAndAgain);
        });
  }

  private Counted count(String pattern, boolean readOnly) {
    var channels = new OwnChannels("w", readOnly);
    var wants = List.of(new Want(1, Want.Verb.COUNT, Messages.pattern("jobs", pattern), true, 0));
    Fit fit =
        (_, tuple) -> {
          opened++;
          return fits(tuple.toStringUtf8());
        };
    while (true) {
      try {
        var finding = channels.match(wants, fit);
        channels.apply(finding, wants, new Root(0), 0);
        return new Counted(finding, channels.claims().all());
      } catch (PageWanted _) {
        var find = channels.pageCache().wanted().getFirst();
        var request = SpaceRequest.newBuilder().setFind(find);
        channels
            .pageCache()
            .found(
                readOnly
                    ? rig.<Optional<Found>>await(then -> rig.snapshots.find(find, then))
                        .orElseThrow()
                    : rig.<SpaceResponse>await(then -> rig.ask(0, request, then)).getFound());
      }
    }
  }

  private void fill(int tuples, int malformedEvery) {
    var more =
        IntStream.range(0, tuples)
            .mapToObj(i -> tuple(malformedEvery > 0 && i % malformedEvery == 0))
            .toList();
    present.addAll(more);
    rig.commitNow(more.stream().map(CensusTest::put).toList());
    rig.loop.runFor(2_000);
  }

  private String tuple(boolean malformed) {
    return "{'kind':1,'%s':%d}".formatted(malformed ? "junk" : "job", made++);
  }

  private static boolean fits(String tuple) {
    return !tuple.contains("junk");
  }

  private static Delta put(String tuple) {
    return Messages.delta("jobs", tuple, 1);
  }
}
