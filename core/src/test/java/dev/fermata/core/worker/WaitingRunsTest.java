package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.INTEGER;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.worker.ActiveRuns.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingRunsTest {
  private static final Tenancy CLIENT = Tenancy.getDefaultInstance();
  private static final Tenancy CHILD =
      Tenancy.newBuilder().setParty(Party.CHILDREN).setFlowOfSiblings(7).build();

  private final VirtualLoop loop = new VirtualLoop(0);
  private final LaneScheduler scheduler = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);
  private final List<Waiting> admitted = new ArrayList<>();
  private final ActiveRuns runs = new ActiveRuns(scheduler, admitted::add);

  @Test
  void namespacesGetRoomInTurn() {
    var shops = Namespace.named("shop").stored("po");
    var ended = Namespace.named("desk").stored("po");
    Stream.of("a", "b", "c", ended, shops)
        .forEach(id -> runs.enqueue(new Waiting(id, 1, false, 0, CLIENT)));
    runs.dequeue(ended);

    assertThat(runs.admits("d", CLIENT)).isFalse();
    loop.runFor(1);

    assertThat(admitted).map(Waiting::workflow).containsExactly("a", shops, "b", "c");
    assertThat(runs.admits("d", CLIENT)).isTrue();
  }

  @Test
  void soDoClientsAndChildrenAndAChildStaysOne() {
    Stream.of("a", "b", "c").forEach(id -> runs.enqueue(new Waiting(id, 1, false, 0, CHILD)));
    runs.enqueue(new Waiting("put", 1, false, 0, CLIENT));

    loop.runFor(1);

    assertThat(admitted).map(Waiting::workflow).containsExactly("a", "put", "b", "c");
    assertThat(admitted)
        .map(it -> Flows.tenancyOf(it.wake()))
        .containsExactly(CHILD, CLIENT, CHILD, CHILD);
  }

  @Test
  void childrenThatWaitForRoomHoldBackTheStartsOfTheirSiblings() {
    for (int i = 0; i < 1_000; i++) {
      runs.enqueue(new Waiting("c" + i, 1, false, 0, CHILD));
    }
    var admittedBefore = new ArrayList<Integer>();
    startASibling(() -> admittedBefore.add(admitted.size()));
    loop.runFor(100);

    assertThat(admittedBefore).singleElement(INTEGER).isGreaterThan(950);
  }

  @Test
  void butNotOnceTheyAreLeftToTheirHomes() {
    for (int i = 0; i < 1_000; i++) {
      runs.enqueue(new Waiting("c" + i, 1, false, 0, CHILD));
    }
    var started = new AtomicBoolean();
    startASibling(() -> started.set(true));

    runs.dequeueAll();
    loop.runFor(1);
    assertThat(started).isTrue();
    assertThat(admitted).isEmpty();
    assertThat(scheduler.waiting()).isZero();
  }

  private void startASibling(Runnable started) {
    scheduler
        .tenant(Namespace.DEFAULT, Party.CHILDREN)
        .submit(Priority.START, 7, 0, _ -> started.run());
  }
}
