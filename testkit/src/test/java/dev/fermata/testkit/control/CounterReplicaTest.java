package dev.fermata.testkit.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Increment;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.view.CounterReplica;
import dev.fermata.core.view.CounterServer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CounterReplicaTest {
  private static final Offer NO_PART = Offer.getDefaultInstance();

  private final ControlHarness stage = new ControlHarness();
  private final ScriptedLog<Object, Object> log = new ScriptedLog<>();
  private final CounterServer counter = new CounterServer(stage.router, new CounterReplica());

  @BeforeEach
  void start() {
    stage.router.replicaOpened(Groups.CONTROL, log);
    logEndsAt(1, 5, 0);
  }

  @Test
  void aProcessAnswersOnlyInAnEpochThatBeganAfterItsStart() {
    assertThat(increment(0, 1)).isEqualTo(NO_PART);
    enrolAt(1, 6);
    assertThat(increment(0, 2).getReached()).isEqualTo(counter(epoch(1, 6), 2));
    assertThat(increment(epoch(1, 8), 1).getReached()).isEqualTo(counter(epoch(1, 8), 1));
    assertThat(increment(0, 0).getTaken()).isFalse();
  }

  @Test
  void aChangeOfMembersBeginsAnEpochAndOtherEntriesDoNot() {
    enrolAt(1, 5);
    increment(0, 1);
    logEndsAt(2, 7, 0);
    assertThat(increment(0, 1).getReached()).isEqualTo(counter(epoch(1, 5), 2));

    log.endWith(new Log.LastEntry(2, 8, 8, List.of(0L, 0L), 0));
    assertThat(increment(0, 1).getReached()).isEqualTo(counter(epoch(2, 8), 1));
  }

  @Test
  void aReplicaThatWasAdmittedAgainEnrolsAgain() {
    enrolAt(1, 5);
    log.endWith(null);
    assertThat(increment(0, 1)).isEqualTo(NO_PART);

    logEndsAt(1, 5, 1);
    assertThat(increment(0, 1)).isEqualTo(NO_PART);
    enrolAt(1, 6);
    logEndsAt(1, 6, 1);
    assertThat(increment(0, 1).getIncarnationsList()).containsExactly(1L, 0L, 0L);
  }

  private void logEndsAt(long term, long index, long incarnation) {
    log.endWith(new Log.LastEntry(term, index, 0, List.of(incarnation, 0L, 0L), 0));
  }

  private void enrolAt(long term, long index) {
    counter.enrolIfNeeded();
    stage.runPending();
    assertThat(stage.asked.getLast().request().getEnrol()).isTrue();
    stage.answer(stage.asked.size() - 1, ControlResponse.newBuilder().setEpoch(epoch(term, index)));
  }

  private Offer increment(long epoch, int ticks) {
    var increment = Increment.newBuilder().setAtLeast(counter(epoch, 0)).setTicks(ticks);
    counter.onIncrement("asker", Packet.newBuilder().setIncrement(increment).build());
    return stage.sent.getLast().packet().getOffer();
  }

  private static Position counter(long epoch, long tick) {
    return Position.newBuilder().setTerm(epoch).setCounter(tick).build();
  }

  private static long epoch(long term, long index) {
    return (term << 32) + index;
  }
}
