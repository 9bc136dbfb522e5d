package dev.fermata.testkit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.Positions;
import dev.fermata.core.route.Groups;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Mandate;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane that checks the leader's mandate itself. The test plays a control group of five. */
class WitnessesTest {
  private static final long TERM = 7;
  private static final List<String> FOLLOWERS = List.of("b", "c", "d", "e");

  private final Stage stage = new Stage();
  private final Positions positions = new Positions(stage.router, stage.loop);
  private final List<Long> got = new ArrayList<>();

  @BeforeEach
  void askOnceTheSlowWayAndThenAgain() {
    ask();
    assertThat(isWitnessed()).isFalse();
    grant(1, FOLLOWERS);
    got.clear();
    ask();
    assertThat(isWitnessed()).isTrue();
  }

  @Test
  void aPositionCountsOnceAMajorityIsFoundInItsTerm() {
    assertThat(stage.sent).hasSize(2);
    grant(2, FOLLOWERS);
    testify(0, TERM);
    testify(0, TERM);
    assertThat(got).isEmpty();
    testify(1, TERM);
    assertThat(got).containsExactly(2L);
  }

  @Test
  void aWitnessInALaterTermVoidsIt() {
    testify(0, TERM);
    testify(1, TERM + 1);
    grant(2, FOLLOWERS);
    stage.scheduler.runFor(100);
    assertThat(got).isEmpty();

    assertThat(isWitnessed()).isFalse();
    grant(3, FOLLOWERS);
    assertThat(got).containsExactly(3L);
  }

  @Test
  void aWitnessThatHasLeftTheGroupDoesNotCount() {
    testify(0, TERM);
    testify(1, TERM);
    grant(2, List.of(stage.sent.getFirst().node(), "x", "y", "z"));
    assertThat(got).isEmpty();
  }

  @Test
  void aWitnessOnAReplacedMachineDoesNotCount() {
    testify(0, TERM);
    testify(1, TERM);
    var mandate = Mandate.newBuilder().setTerm(TERM).addAllFollowers(FOLLOWERS);
    stage.answer(
        stage.asked.size() - 1,
        ControlResponse.newBuilder()
            .setFirst(Position.newBuilder().setTerm(TERM).setCounter(2))
            .setMandate(mandate.putIncarnations(stage.sent.getFirst().node(), 1)));
    assertThat(got).isEmpty();
  }

  @Test
  void whatWasSaidForAnEarlierRequestDoesNotCount() {
    ask();
    grant(3, FOLLOWERS);
    testify(0, TERM);
    testify(1, TERM);
    assertThat(got).isEmpty();
  }

  @Test
  void aSilentWitnessIsPassedOverNextTime() {
    var silent = stage.sent.getLast().node();
    testify(0, TERM);
    grant(2, FOLLOWERS);
    stage.scheduler.runFor(100);
    stage.sent.clear();
    ask();
    assertThat(stage.sent).hasSize(2).noneMatch(poll -> poll.node().equals(silent));
  }

  @Test
  void aReplicaThatMayHaveForgottenIsNoWitness() {
    var log = new ScriptedLog<String, String>();
    stage.router.replicaOpened(Groups.CONTROL, log);
    var poll = stage.sent.getFirst().packet();
    stage.sent.clear();
    log.proven = false;
    stage.router.receive("b", poll);
    assertThat(stage.sent).isEmpty();

    log.proven = true;
    stage.router.receive("b", poll);
    assertThat(stage.sent.getFirst().packet().getTerm()).isEqualTo(TERM);
  }

  private void ask() {
    positions.next(position -> got.add(position.getCounter()));
    stage.settle();
  }

  private boolean isWitnessed() {
    return stage.asked.getLast().request().getWitnessed();
  }

  private void grant(long counter, List<String> followers) {
    stage.answer(
        stage.asked.size() - 1,
        ControlResponse.newBuilder()
            .setFirst(Position.newBuilder().setTerm(TERM).setCounter(counter))
            .setMandate(Mandate.newBuilder().setTerm(TERM).addAllFollowers(followers)));
  }

  private void testify(int index, long term) {
    var poll = stage.sent.get(index);
    var answer = Packet.newBuilder().setId(poll.packet().getId()).setTerm(term);
    stage.router.receive(poll.node(), answer.build());
  }
}
