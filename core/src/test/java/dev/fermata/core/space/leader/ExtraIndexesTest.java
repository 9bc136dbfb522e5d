package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.space.channel.ExtraIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts that are within the limits are judged on a channel whose indexes are all taken. */
class ExtraIndexesTest {
  private static final int JOBS = 600;
  private static final int FIELDS = 30;
  private static final ChannelId CHANNEL = Messages.pattern("jobs", "*").getChannel();

  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private final List<String> answers = new ArrayList<>();

  @BeforeEach
  void takeAllIndexes() {
    rig.commitNow(jobs(0, JOBS, 1));
    check(IntStream.range(0, 24).mapToObj(n -> claim(where("taken" + n, 1), 0)).toList());
    awaitAnswers(1);
  }

  @Test
  void moreRequestsThanThereArePlacesAllEndThoughOthersKeepAsking() {
    for (int field = 0; field < FIELDS; field++) {
      check(counts(field));
    }
    rig.loop.runUntil(() -> answers.size() >= ExtraIndex.PLACES, 60_000);
    for (int second = 0; second < 120 && answers.size() < FIELDS; second++) {
      for (int field = 0; field < ExtraIndex.PLACES; field++) {
        rig.snapshots.check(counts(field), (_, _) -> {}, () -> {});
      }
      rig.loop.runFor(1_000);
    }

    assertThat(answers).hasSize(FIELDS).containsOnly("0 stale");
    assertThat(extraFields()).hasSize(ExtraIndex.PLACES);
  }

  /** Waiting for a place, with the channel's turn, kept the holders from using theirs. */
  @Test
  void aRequestThatWaitsForALeaseHoldsUpNoOther() {
    takeAllPlaces();

    check(counts(ExtraIndex.PLACES));
    check(counts(0));
    rig.loop.runFor(rig.loop.timings().shard().heldUpReadMillis);

    assertThat(answers).containsExactly("0 stale");
    awaitAnswers(2);
  }

  @Test
  void anIndexIsNotGivenUpWhileARequestThatWasLetInMayStillBeJudged() {
    takeAllPlaces();
    var before = extraFields();

    check(counts(ExtraIndex.PLACES));
    rig.loop.runFor(rig.loop.timings().shard().heldUpReadMillis);
    assertThat(extraFields()).isEqualTo(before);

    awaitTheEndOfAllLeases();
    awaitAnswers(1);
    assertThat(extraFields()).isNotEqualTo(before);
  }

  @Test
  void aReplacementOutlivesChangesAndAFailoverAndLeavesNoEntryBehind() {
    takeAllPlaces();
    awaitTheEndOfAllLeases();
    check(counts(ExtraIndex.PLACES));
    rig.runUntil(() -> !rig.space(0).channels.extraIndexes(CHANNEL).getFirst().isComplete());
    rig.failOver(0);
    var changes = new ArrayList<>(jobs(100, 110, -1));
    changes.addAll(jobs(JOBS - 10, JOBS, -1));
    changes.addAll(jobs(JOBS, JOBS + 10, 1));
    changes.forEach(this::change);
    awaitAnswers(1);

    for (int field : List.of(0, ExtraIndex.PLACES)) {
      check(counts(field));
      awaitAnswers(1);
      for (int n = 0; n < JOBS + 10; n++) {
        boolean taken = (n >= 100 && n < 110) || (n >= JOBS - 10 && n < JOBS);
        assertThat(rig.space(0).channels.count(where("f" + field, n))).isEqualTo(taken ? 0 : 1);
      }
    }
    jobs(0, 100, -1).forEach(this::change);
    jobs(110, JOBS - 10, -1).forEach(this::change);
    jobs(JOBS, JOBS + 10, -1).forEach(this::change);
    var left = new ArrayList<byte[]>();
    rig.store(0).scan(new byte[] {0x13}, new byte[] {0x14}, (key, _) -> left.add(key));
    assertThat(left).as("entries of indexes").isEmpty();
  }

  @Test
  void aCommitGetsThemToo() {
    var part = Part.newBuilder().addAllClaims(counts(0)).addAllDeltas(jobs(JOBS, JOBS + 1, 1));

    SpaceHarness.Ended ended =
        rig.await(then -> rig.commit(Contender.getDefaultInstance(), part.build(), then));

    assertThat(ended.position()).isNotNull();
  }

  private void takeAllPlaces() {
    check(
        IntStream.range(0, ExtraIndex.PLACES).boxed().flatMap(it -> counts(it).stream()).toList());
    awaitAnswers(1);
  }

  private void awaitTheEndOfAllLeases() {
    rig.loop.runFor(3 * rig.loop.timings().shard().heldUpReadMillis);
  }

  private void change(Delta delta) {
    rig.space(0)
        .channels
        .change(CHANNEL, delta.getTuple(), delta.getChange(), Position.getDefaultInstance());
  }

  private List<ExtraIndex> extraFields() {
    return rig.space(0).channels.extraIndexes(CHANNEL);
  }

  private void awaitAnswers(int count) {
    rig.runUntil(() -> answers.size() == count);
    assertThat(answers).containsOnly("0 stale");
    answers.clear();
  }

  private void check(List<Claim> claims) {
    rig.snapshots.check(
        claims,
        (_, stale) -> answers.add(stale.size() + " stale"),
        () -> answers.add("too costly"));
  }

  /** One count more than a request may have counters. */
  private static List<Claim> counts(int field) {
    return IntStream.range(0, 33).mapToObj(n -> claim(where("f" + field, n), 1)).toList();
  }

  private static Claim claim(Pattern pattern, long count) {
    return Claim.newBuilder().setPattern(pattern).setMin(count).setMax(count).build();
  }

  private static Pattern where(String field, int value) {
    return Messages.pattern("jobs", "~{'%s':%d}".formatted(field, value));
  }

  private static List<Delta> jobs(int from, int until, long change) {
    return IntStream.range(from, until)
        .mapToObj(n -> Messages.delta("jobs", job(n), change))
        .toList();
  }

  private static String job(int n) {
    return IntStream.range(0, FIELDS)
        .mapToObj(field -> "'f%d':%d".formatted(field, n))
        .collect(Collectors.joining(",", "{", "}"));
  }
}
