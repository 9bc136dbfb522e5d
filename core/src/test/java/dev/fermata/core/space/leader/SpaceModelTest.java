package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Space;
import dev.fermata.core.tuple.Member;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random commands against {@link NaiveSpace}. Indexes and counters are built at random moments, and
 * most seeds have tiny slices. The follower has a cache of two channels, and keeps being rebuilt
 * from its last save and the log.
 */
class SpaceModelTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void agreesWithBruteForce(long seed) {
    var run = new Run(seed);
    for (int i = 0; i < 600; i++) {
      run.step();
    }
    assertThat(run.verdicts).contains(Verdict.GRANTED, Verdict.STALE, Verdict.SETTLED);
  }

  /** The model knows only single holds, so each member must behave as one. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void agreesWithBruteForceOnCombinedHolds(long seed) {
    var run = new Run(seed);
    int granted = 0;
    for (int i = 0; i < 400; i++) {
      run.step();
      granted += i % 8 == 0 && run.prepareCombined() ? 1 : 0;
    }
    assertThat(granted).isPositive();
  }

  private static final class Run {
    private static final int MAX_HOLDS = 6;

    private record Logged(SpaceCommand command, long time, Verdict verdict) {}

    private record Snapshot(Position position, long time) {}

    /** A read that has more pages to fetch. */
    private record OpenRead(Snapshot snapshot, Query query, List<Row> rows, ByteString after) {}

    final Set<Verdict> verdicts = new HashSet<>();
    private final Random random;
    private final RandomTuples terms;
    private final Budgets budgets;
    private final NaiveSpace model = new NaiveSpace();
    private final Space leader = new Space(new CountingStore());
    private final List<Logged> sinceSave = new ArrayList<>();
    private final List<Prepare> prepares = new ArrayList<>();
    private final List<Pattern> counted = new ArrayList<>();
    private final Map<AttemptId, Position> positions = new HashMap<>();
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final Deque<OpenRead> reads = new ArrayDeque<>();
    private CountingStore store = new CountingStore();
    private CountingStore saved = store.copy();
    private Space follower = new Space(store, 2);
    private long lastPosition;
    private long time;

    Run(long seed) {
      random = new Random(seed);
      budgets = Messages.slicesOf(List.of(1, 7, 512).get((int) (seed % 3)));
      terms = new RandomTuples(random, List.of(2, 12, 300, 5_000).get((int) (seed % 4)));
      snapshots.add(new Snapshot(Messages.position(++lastPosition), 0));
    }

    void step() {
      time += random.nextInt(400);
      switch (random.nextInt(19)) {
        case 0, 1, 2, 3, 4 -> prepare();
        case 5, 6, 7 -> settle();
        case 8 -> givePosition();
        case 9 -> repeatSomething();
        case 10 -> saveOrRebuild();
        case 11 -> find();
        case 12 -> snapshots.add(new Snapshot(Messages.position(++lastPosition), time));
        case 13 -> check();
        case 14, 15, 16 -> extendAnIndex();
        default -> readAPage();
      }
      assertThat(leader.holds()).isEqualTo(follower.holds());
      assertThat(leader.holders()).containsExactlyInAnyOrderElementsOf(model.holds.keySet());
    }

    boolean prepareCombined() {
      int count = 2 + random.nextInt(2);
      if (model.holds.size() + count > MAX_HOLDS) {
        return false;
      }
      var putInto = terms.channel();
      var present =
          model.counts.keySet().stream()
              .filter(it -> !it.channel().equals(Messages.channel(putInto)))
              .limit(2)
              .toList();
      var singles = new ArrayList<Prepare>();
      var members = new ArrayList<Member>();
      for (int i = 1; i <= count; i++) {
        var part = Part.newBuilder().addDeltas(Messages.delta(putInto, terms.tuple(), 1));
        if (!present.isEmpty() && random.nextBoolean()) {
          var taken = terms.pick(present);
          part.addDeltasBuilder().setChannel(taken.channel()).setTuple(taken.tuple()).setChange(-1);
        }
        var single =
            Messages.prepare(Messages.attempt(0, prepares.size() + i), part.build()).getPrepare();
        singles.add(single);
        members.add(new Member(single.getAttempt(), "", single.getPart().getDeltasList()));
      }
      prepares.addAll(singles);
      var command = SpaceCommand.newBuilder().setPrepare(Member.combine(members, 0, 0)).build();
      if (apply(command) != Verdict.GRANTED) {
        singles.forEach(this::send);
        return false;
      }
      singles.forEach(
          it -> assertThat(model.prepare(it.getAttempt(), it.getPart())).contains(Verdict.GRANTED));
      assertThat(apply(command)).as("a repeat").isEqualTo(Verdict.BUSY);
      return true;
    }

    private void prepare() {
      if (model.holds.size() == MAX_HOLDS) {
        return;
      }
      var part = Part.newBuilder();
      for (int i = random.nextInt(5) == 0 ? 20 : random.nextInt(3); i > 0; i--) {
        part.addDeltas(Messages.delta(terms.channel(), terms.tuple(), 1 + random.nextInt(2)));
      }
      var present = List.copyOf(model.counts.entrySet());
      for (int i = present.isEmpty() ? 0 : random.nextInt(5); i > 0; i--) {
        var taken = terms.pick(present);
        long copies = random.nextBoolean() ? taken.getValue() : 1;
        part.addDeltasBuilder()
            .setChannel(taken.getKey().channel())
            .setTuple(taken.getKey().tuple())
            .setChange(-copies);
      }
      for (int i = random.nextInt(3); i > 0; i--) {
        part.addClaims(claimNear(model.counts));
      }
      var command =
          Messages.prepare(Messages.attempt(random.nextInt(2), prepares.size() + 1), part.build());
      prepares.add(command.getPrepare());
      send(command.getPrepare());
    }

    private void send(Prepare prepare) {
      var right = model.prepare(prepare.getAttempt(), prepare.getPart());
      assertThat(apply(Messages.prepare(prepare.getAttempt(), prepare.getPart()))).isIn(right);
    }

    private Claim claimNear(Map<NaiveSpace.Item, Long> counts) {
      var pattern = terms.pattern();
      long count = NaiveSpace.count(counts, pattern);
      var claim = Messages.atLeast(count + 1 - random.nextInt(8), pattern).toBuilder();
      return (random.nextBoolean() ? claim.setMax(count - 1 + random.nextInt(8)) : claim).build();
    }

    /** Positions are taken in one order, and applied in another. */
    private void givePosition() {
      for (var attempt : model.holds.keySet()) {
        if (random.nextBoolean()) {
          positions.putIfAbsent(attempt, Messages.position(++lastPosition));
        }
      }
    }

    private void settle() {
      if (!model.holds.isEmpty()) {
        var attempt = terms.pick(List.copyOf(model.holds.keySet()));
        if (random.nextInt(4) > 0) {
          positions.putIfAbsent(attempt, Messages.position(++lastPosition));
        }
        settle(attempt);
      }
    }

    private void settle(AttemptId attempt) {
      model.settle(attempt, positions.get(attempt));
      apply(Messages.settle(attempt, positions.get(attempt)));
    }

    private void repeatSomething() {
      if (prepares.isEmpty()) {
        return;
      }
      var old = terms.pick(prepares.subList(Math.max(0, prepares.size() - 12), prepares.size()));
      switch (random.nextInt(4)) {
        case 0 -> settle(old.getAttempt());
        case 1 -> {
          model.raise(old.getAttempt());
          apply(Messages.lowWater(old.getAttempt()));
        }
        default -> send(old);
      }
    }

    private void extendAnIndex() {
      var pattern = terms.pattern();
      var index = leader.channels.lackingIndex(pattern, false);
      var counter = leader.channels.lackingCounter(pattern);
      if (index != null) {
        apply(SpaceCommand.newBuilder().setExtendIndex(index).build());
      }
      if (counter != null) {
        counted.add(pattern);
      }
      for (var known : counted.subList(Math.max(0, counted.size() - 3), counted.size())) {
        if (leader.channels.lackingCounter(known) instanceof ExtendIndex step) {
          var sized = step.toBuilder().setMaxTuples(1 + random.nextInt(30)).setMaxBytes(1 << 20);
          apply(SpaceCommand.newBuilder().setExtendIndex(sized).build());
        }
      }
      for (var known : counted) {
        assertThat(eitherReplica().channels.count(known))
            .isEqualTo(NaiveSpace.count(model.counts, known));
      }
    }

    private Verdict apply(SpaceCommand command) {
      var verdict = leader.apply(command, time);
      assertThat(follower.apply(command, time)).isEqualTo(verdict);
      sinceSave.add(new Logged(command, time, verdict));
      verdicts.add(verdict);
      return verdict;
    }

    private void saveOrRebuild() {
      if (random.nextBoolean()) {
        leader.save();
        follower.save();
        saved = store.copy();
        sinceSave.clear();
      } else {
        store = saved.copy();
        follower = new Space(store, 2);
        sinceSave.forEach(
            it -> assertThat(follower.apply(it.command(), it.time())).isEqualTo(it.verdict()));
      }
    }

    private Space eitherReplica() {
      return random.nextInt(4) == 0 ? follower : leader;
    }

    private void find() {
      var find = Find.newBuilder().setPattern(terms.pattern()).setCopies(random.nextInt(20));
      var rows = new ArrayList<Row>();
      do {
        var found = new MatchFinder(eitherReplica(), deadlines(), budgets).find(find.build());
        found
            .getRowsList()
            .forEach(it -> rows.add(it.toBuilder().clearFirstPut().clearLastPut().build()));
        find.setAfter(found.getNext());
      } while (!find.getAfter().isEmpty());
      var query = Query.newBuilder().setPattern(find.getPattern()).build();
      assertThat(rows).isEqualTo(NaiveSpace.rows(model.counts, query));
    }

    /** An answer that is given at once must still be right when every hold has ended. */
    private void check() {
      var snapshot = recentSnapshot();
      var claim = claimNear(model.at(snapshot.position()));
      var check = Check.newBuilder().setPosition(snapshot.position()).addClaims(claim).build();
      var answers = new ArrayList<Checked>();
      var scheduler = new LaneScheduler(0, new VirtualLoop(0), budgets, Monitor.NONE);
      new SnapshotReader(
              eitherReplica(),
              deadlines(),
              scheduler,
              new TimestampCache(_ -> {}),
              _ -> {},
              Runnable::run)
          .check(check, answers::add);
      if (!answers.isEmpty() && !hasExpired(snapshot, answers.getFirst().getExpired())) {
        settleBelow(snapshot);
        long count = NaiveSpace.count(model.at(snapshot.position()), claim.getPattern());
        assertThat(answers.getFirst().getStaleCount() == 0)
            .isEqualTo(NaiveSpace.allows(claim, count));
      }
    }

    /** Commits, saves and rebuilds come between the pages. */
    private void readAPage() {
      if (reads.isEmpty()) {
        var query =
            Query.newBuilder().setPattern(terms.pattern()).setEveryKey(random.nextBoolean());
        reads.add(
            new OpenRead(recentSnapshot(), query.build(), new ArrayList<>(), ByteString.EMPTY));
      }
      var open = reads.remove();
      var position = open.snapshot().position();
      settleBelow(open.snapshot());
      var space = eitherReplica();
      if (hasExpired(open.snapshot(), !space.recent.reachBackTo(position))) {
        return;
      }
      int limit = 1 + random.nextInt(2 + model.counts.size() / 4);
      var read = Read.newBuilder().setPosition(position).setQuery(open.query()).setLimit(limit);
      var pageBuilder =
          new PageBuilder(space, read.setAfter(open.after()).build(), budgets, Map.of());
      var page = pageBuilder.advance();
      for (; page == null; page = pageBuilder.advance()) {
        // Commits come between the slices too.
        if (random.nextInt(8) == 0) {
          prepare();
          settle();
        }
      }
      if (hasExpired(open.snapshot(), page.getExpired())) {
        return;
      }
      assertThat(page.getRowsCount()).isLessThanOrEqualTo(limit);
      open.rows().addAll(page.getRowsList());
      if (page.getNext().isEmpty()) {
        var expected = NaiveSpace.rows(model.at(position), open.query());
        assertThat(open.rows()).hasSameSizeAs(expected).containsAll(expected);
      } else {
        reads.add(new OpenRead(open.snapshot(), open.query(), open.rows(), page.getNext()));
      }
    }

    private Snapshot recentSnapshot() {
      return terms.pick(snapshots.subList(Math.max(0, snapshots.size() - 14), snapshots.size()));
    }

    private boolean hasExpired(Snapshot snapshot, boolean expired) {
      assertThat(expired && time - snapshot.time() <= ShardTimings.KEEP_DELTAS_MILLIS)
          .as("expired early")
          .isFalse();
      return expired;
    }

    private void settleBelow(Snapshot snapshot) {
      for (var attempt : List.copyOf(model.holds.keySet())) {
        var at = positions.get(attempt);
        if (at != null && SerialOrder.isBefore(at, snapshot.position())) {
          settle(attempt);
        }
      }
    }

    private static DeadlineQueue deadlines() {
      return new DeadlineQueue(new VirtualLoop(0));
    }
  }
}
