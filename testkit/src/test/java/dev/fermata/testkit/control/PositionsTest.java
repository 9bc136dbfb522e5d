package dev.fermata.testkit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Increment;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.CounterQuorum;
import dev.fermata.core.view.CounterReplica;
import dev.fermata.core.view.CounterServer;
import dev.fermata.core.view.Positions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The asker's side of the counter. The test plays its replicas x, y and z. */
class PositionsTest {
  private static final List<String> REPLICAS = List.of("x", "y", "z");

  private final ControlHarness stage = new ControlHarness();
  private final CounterReplica own = new CounterReplica();
  private final Positions positions = new Positions(stage.router, stage.loop, own);
  private final List<String> got = new ArrayList<>();

  @BeforeEach
  void join() {
    var view = View.newBuilder().setVersion(1);
    view.addGroupsBuilder().addAllReplicas(REPLICAS);
    stage.router.see(view.build());
  }

  @Test
  void aLatecomerNeitherJoinsARequestThatHasLeftNorWaitsForIt() {
    ask("a");
    ask("b");
    stage.runPending();
    ask("late");
    stage.runPending();
    assertThat(increments("x")).extracting(Increment::getTicks).containsExactly(2, 1);

    agree(0, 11);
    assertThat(got).containsExactly("a 1:10y", "b 1:11y");
    agree(1, 12);
    assertThat(got).endsWith("late 1:12y");
  }

  @Test
  void batchedCallersWaitForTheRequestInFlightOrForAnUnbatchedCaller() {
    askBatched("first");
    askBatched("b");
    askBatched("c");
    assertThat(increments("x")).hasSize(1);

    agree(0, 10);
    assertThat(got).containsExactly("first 1:10y");
    askBatched("d");
    ask("hurried");
    stage.runPending();
    assertThat(increments("x")).extracting(Increment::getTicks).containsExactly(1, 2, 2);
  }

  @Test
  void whileTheReplicasAreSilentAskersGatherIntoOneRequest() {
    for (int i = 0; i < 100; i++) {
      ask("asker");
      stage.runPending();
    }
    int inFlight = increments("x").size();
    assertThat(inFlight).isLessThan(20);

    agree(0, 1);
    assertThat(increments("x").getLast().getTicks()).isEqualTo(100 - inFlight);
  }

  @Test
  void theMedianOfAllOffersNeedsNoSecondRound() {
    askBatched("a");
    offer(0, "x", offer(1, 9));
    offer(0, "y", offer(1, 5));
    assertThat(got).isEmpty();
    offer(0, "z", offer(1, 7));
    assertThat(got).containsExactly("a 1:7z");
  }

  @Test
  void withOneReplicaSilentTheHigherOfferIsFirstWrittenBack() {
    askBatched("a");
    offer(0, "x", offer(1, 9));
    offer(0, "y", offer(1, 5));
    stage.scheduler.runFor(2);
    assertThat(got).isEmpty();
    assertThat(increments("y").getLast())
        .isEqualTo(Increment.newBuilder().setAtLeast(offer(1, 9).getReached()).build());

    offer(0, "y", offer(1, 9).setTaken(false));
    assertThat(got).containsExactly("a 1:9x");
  }

  @Test
  void offersOfDifferentMembershipsMakeNoMajority() {
    askBatched("a");
    offer(0, "x", offer(1, 5).setMembership(2));
    offer(0, "y", offer(1, 5));
    stage.scheduler.runFor(2);
    assertThat(got).isEmpty();
    assertThat(increments("y")).as("it asks again at once").hasSize(2);

    offer(0, "y", offer(2, 1).setMembership(2));
    offer(0, "x", offer(2, 1).setMembership(2));
    assertThat(got).containsExactly("a 2:1y");
  }

  @Test
  void theOldMachineOfAReplacedNodeDoesNotCountWhicheverAnswersFirst() {
    askBatched("a");
    offer(0, "x", offer(1, 5));
    offer(0, "y", offer(1, 5).setIncarnations(0, 3));
    offer(0, "x", offer(1, 5));
    assertThat(got).isEmpty();

    offer(0, "z", offer(1, 5));
    assertThat(got).containsExactly("a 1:5z");
  }

  @Test
  void whileTheCounterIsBusyOneVoterIsAskedAndItsChoiceIsFinal() {
    becomeBusy();
    askBatched("a");
    assertThat(stage.sent).hasSize(1);
    var request = stage.sent.getFirst();
    assertThat(request.packet().getIncrement().getProxied()).isTrue();

    var chosen = offer(1, 200_000).clearIncarnations().setChosen(true).setVoter(2);
    var answer = Packet.newBuilder().setId(request.packet().getId()).setOffer(chosen);
    positions.onOffer(request.node(), answer.build());
    assertThat(got).containsExactly("a 1:200000z");
  }

  /** That is how a deploy or a revocation begins its epoch. */
  @Test
  void aProxyIsToldHowFarToRaiseTheCounter() {
    becomeBusy();
    askBatched("a");
    var increment = stage.sent.getFirst().packet().getIncrement();

    assertThat(increment.getProxied()).isTrue();
    assertThat(increment.getAtLeast()).isEqualTo(offer(1, 100_001).getReached());
  }

  @Test
  void aSilentProxyCostsMillisecondsAndIsNotAskedNext() {
    becomeBusy();
    askBatched("a");
    var silent = stage.sent.removeFirst().node();
    stage.scheduler.runFor(10);
    agree(0, 200_000);
    assertThat(got).containsExactly("a 1:200000y");

    stage.sent.clear();
    askBatched("b");
    assertThat(stage.sent).singleElement().matches(sent -> !sent.node().equals(silent));
  }

  @Test
  void aProxyGivesEachAskerItsOwnTicksFromARequestThatLeftAfterItsOwn() {
    askBatched("earlier");
    for (int ticks : List.of(3, 2)) {
      var increment = Increment.newBuilder().setProxied(true).setTicks(ticks);
      positions.fetchFor("p", Packet.newBuilder().setId(ticks).setIncrement(increment).build());
    }
    askBatched("own");
    agree(0, 10);
    assertThat(increments("x")).extracting(Increment::getTicks).containsExactly(1, 6);

    agree(1, 16);
    assertThat(stage.sent)
        .filteredOn(sent -> sent.node().equals("p"))
        .extracting(sent -> sent.packet().getOffer().getReached().getCounter())
        .containsExactly(13L, 15L);
    assertThat(got).containsExactly("earlier 1:10y", "own 1:16y");
  }

  @Test
  void aVoterNeedsOnlyOneOtherAndRaisesItsOwnReplicaFirst() {
    vote();
    askBatched("first");
    assertThat(increments("y").getLast().getAtLeast()).isEqualTo(offer(1, 0).getReached());
    offer(0, "y", offer(1, 9));
    assertThat(got).containsExactly("first 1:9y");

    var other = new Positions(stage.router, stage.loop, own);
    other.next(_ -> {});
    stage.runPending();
    assertThat(increments("z").getLast().getAtLeast())
        .as("another lane counts on from there")
        .isEqualTo(offer(1, 9).getReached());
    assertThat(increments("a")).isEmpty();
  }

  @Test
  void aVoterThatHasLostItsStandingCannotWriteBack() {
    var log = vote();
    askBatched("a");
    log.endWith(null);
    offer(0, "y", offer(1, 9));
    assertThat(got).isEmpty();

    offer(0, "z", offer(1, 4));
    assertThat(got).containsExactly("a 1:4z");
  }

  /** Makes this node, a, the first voter in the place of x. */
  private ScriptedLog<Object, Object> vote() {
    var view = View.newBuilder().setVersion(2);
    view.addGroupsBuilder().addAllReplicas(List.of("a", "y", "z"));
    stage.router.see(view.build());
    var log = new ScriptedLog<>();
    log.endWith(new Log.LastEntry(0, 1, 0, List.of(0L, 0L, 0L), 0));
    stage.router.replicaOpened(Groups.CONTROL, log);
    new CounterServer(stage.router, own).enrolIfNeeded();
    stage.runPending();
    stage.answer(0, ControlResponse.newBuilder().setEpoch(1));
    return log;
  }

  /** Shows this lane a counter that rises by 100,000 a second. */
  private void becomeBusy() {
    var view = stage.router.view().toBuilder();
    REPLICAS.forEach(id -> view.addNodesBuilder().setId(id).setUp(true));
    stage.router.see(view.build());
    for (int request = 0; request < 2; request++) {
      stage.scheduler.runFor(1_000);
      askBatched("earlier");
      agree(request, 1 + request * 100_000L);
    }
    stage.sent.clear();
    got.clear();
  }

  private void ask(String name) {
    positions.next(position -> note(name, position.getTerm(), position.getCounter()));
  }

  private void askBatched(String name) {
    positions.nextBatched(position -> note(name, position.getTerm(), position.getCounter()));
    stage.runPending();
  }

  private void note(String name, long epoch, long value) {
    var voter = REPLICAS.get(List.of(0L, 8L, 2L).indexOf(value % CounterQuorum.MAX_VOTERS));
    got.add("%s %d:%d%s".formatted(name, epoch, value / CounterQuorum.MAX_VOTERS, voter));
  }

  private List<Packet> sentTo(String node) {
    return stage.sent.stream()
        .filter(sent -> sent.node().equals(node) && sent.packet().hasIncrement())
        .map(ControlHarness.Sent::packet)
        .toList();
  }

  private List<Increment> increments(String node) {
    return sentTo(node).stream().map(Packet::getIncrement).toList();
  }

  private void agree(int request, long tick) {
    offer(request, "x", offer(1, tick));
    offer(request, "y", offer(1, tick));
  }

  private static Offer.Builder offer(long epoch, long tick) {
    var offer =
        Offer.newBuilder()
            .setReached(Position.newBuilder().setTerm(epoch).setCounter(tick))
            .setTaken(true);
    return offer.addAllIncarnations(List.of(0L, 0L, 0L));
  }

  private void offer(int request, String node, Offer.Builder offer) {
    var packet = Packet.newBuilder().setId(sentTo(node).get(request).getId());
    positions.onOffer(node, packet.setOffer(offer.setVoter(REPLICAS.indexOf(node))).build());
    stage.runPending();
  }
}
