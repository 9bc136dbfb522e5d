package dev.fermata.examples.classics.probes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Copies;
import dev.fermata.examples.classics.probes.Conflicts.Counter;
import dev.fermata.examples.classics.probes.Conflicts.Observed;
import dev.fermata.examples.classics.probes.Conflicts.OnCall;
import dev.fermata.examples.classics.probes.Histories.Bead;
import dev.fermata.examples.classics.probes.Histories.Length;
import dev.fermata.examples.classics.probes.Histories.Strung;
import dev.fermata.examples.classics.probes.Waiting.Letter;
import dev.fermata.examples.classics.probes.Waiting.Receive;
import dev.fermata.examples.classics.probes.Waiting.Received;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "resuming at every wait: {0}")
@ValueSource(booleans = {false, true})
class ProbesTest {
  private static final Class<?>[] PROGRAM = {Conflicts.class, Histories.class, Waiting.class};

  private final TestCluster cluster;
  private final Stub<Gate.Knock, Gate.Pass> gate;

  ProbesTest(boolean resuming) {
    cluster =
        resuming
            ? TestCluster.resumingAtEveryWait(PROGRAM)
            : TestCluster.of(PROGRAM).changingEachMatch();
    gate = cluster.stub(Gate.APPROVE, Gate.Knock.class);
  }

  @Test
  void noIncrementIsLostAndNobodyKnocksTwice() {
    cluster.put(Conflicts.COUNTERS.at("c"), new Counter(0));
    var runs = startMany(20, "increment", new Conflicts.Increment("c", true));
    openGateFor(20);

    assertThat(runs.stream().map(run -> run.result(Observed.class).saw()))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 20).boxed().toList());
    assertThat(cluster.readAll(Conflicts.COUNTERS.at("c")))
        .containsExactly(new Copies<>(new Counter(20), 1));
    assertThat(gate.requests()).hasSize(20);
  }

  @Test
  void oneDoctorStaysOnCall() {
    cluster.put(Conflicts.ON_CALL.at("ann"), new OnCall());
    cluster.put(Conflicts.ON_CALL.at("bob"), new OnCall());
    var ann = cluster.start("goOffCall", new Conflicts.Leave("ann", "bob", true));
    var bob = cluster.start("goOffCall", new Conflicts.Leave("bob", "ann", true));
    openGateFor(2);

    assertThat(ann.result(Observed.class).changed())
        .isNotEqualTo(bob.result(Observed.class).changed());
  }

  @Test
  void aSlotIsBookedOnce() {
    var runs = startMany(5, "book", new Conflicts.Book("attic", 9, true));
    var other = cluster.start("book", new Conflicts.Book("attic", 10, true));
    openGateFor(6);

    assertThat(runs).filteredOn(run -> run.result(Observed.class).changed()).hasSize(1);
    assertThat(other.committed().status().getRewinds()).isZero();
    assertThat(cluster.count(Conflicts.BOOKINGS.at("attic"))).isEqualTo(2);
  }

  @Test
  void eachJobIsDoneOnce() {
    LongStream.range(0, 40)
        .forEach(job -> cluster.put(Conflicts.JOBS.at("q"), new Conflicts.Job(job)));
    var runs = startMany(10, "work", new Conflicts.Work("q", 5, true));
    openGateFor(10);

    assertThat(runs.stream().flatMap(run -> run.result(Conflicts.Worked.class).jobs().stream()))
        .hasSize(40)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRewindReachesBackPastCheckpoints() {
    cluster.put(Histories.BEADS.at("k"), new Bead(0));
    var runs = startMany(2, "sharedHistory", new Length("k", 2_500, true));
    openGateFor(2);

    assertThat(runs.stream().mapToLong(run -> run.result(Strung.class).sum()).sum())
        .isEqualTo(LongStream.range(0, 5_000).sum());
    assertThat(runs).allMatch(run -> run.status().getMostReplayed() <= 1_000);
    assertThat(gate.requests()).hasSize(2);
  }

  @Test
  void aBlockedTakeOutlivesItsLeader() {
    var runs = startMany(2, "receive", new Receive("box", 0));
    cluster.skip(Duration.ofMinutes(5));
    cluster.failOver();
    cluster.put(Waiting.MAIL.at("box"), new Letter("hello"));
    cluster.skip(Duration.ofMinutes(1));
    assertThat(runs).filteredOn(Run::isRunning).hasSize(1);

    cluster.put(Waiting.MAIL.at("box"), new Letter("again"));
    assertThat(runs.stream().flatMap(run -> run.result(Received.class).text().stream()))
        .containsExactlyInAnyOrder("hello", "again");
  }

  @Test
  void aTimedTakeGivesUp() {
    assertThat(cluster.start("receive", new Receive("box", 5_000)).result(Received.class).text())
        .isEmpty();
  }

  @Test
  void aLongSleepTakesNoTime() {
    long week = Duration.ofDays(7).toMillis();
    var slept = cluster.start("nap", new Waiting.Nap(week)).result(Waiting.Slept.class);

    assertThat(slept.untilMillis() - slept.fromMillis()).isBetween(week, week + week / 50);
  }

  @Test
  void aCommitStartsTheNextWorkflowAndMakesItsCall() {
    var first = cluster.start("relay", new Waiting.Relay("k", 3));
    var announcer = cluster.start("announce", new Waiting.Announce("box", "done"));

    assertThat(gate.next().request().order()).isEqualTo(announcer.id());
    assertThat(cluster.count(Waiting.MAIL.at("box"))).isEqualTo(1);
    cluster.skip(Duration.ofSeconds(5));
    cluster.find(first.result(Waiting.Relayed.class).next()).committed();
    assertThat(cluster.count(Waiting.LEGS.at("k"))).isEqualTo(4);
  }

  private List<Run> startMany(int count, String type, Record input) {
    return Stream.generate(() -> cluster.start(type, input)).limit(count).toList();
  }

  /** Waits until they have all observed, and then lets them go. */
  private void openGateFor(int count) {
    Stream.generate(gate::next)
        .limit(count)
        .toList()
        .forEach(call -> call.answer(new Gate.Pass("ok")));
  }
}
