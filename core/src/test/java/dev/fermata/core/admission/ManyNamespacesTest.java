package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Any request may name a new namespace, so a lane keeps nothing for those that are idle. */
class ManyNamespacesTest {
  private static final Namespace BUSY = Namespace.named("busy");
  private static final Namespace IDLE = Namespace.named("idle");

  private final VirtualLoop loop = new VirtualLoop(0);
  private final LaneScheduler scheduler = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);
  private final Door door = new Door(loop, scheduler);

  @Test
  void onlyTheTeamsWithWorkAreKept() {
    var idle = scheduler.tenant(IDLE, Party.CLIENTS);
    var busy = scheduler.tenant(BUSY, Party.CLIENTS);
    busy.submit(Priority.READ, Flows.NONE, 0, Permit::release);
    nameMany();
    assertThat(scheduler.tenant(BUSY, Party.CLIENTS)).isSameAs(busy);
    assertThat(scheduler.tenant(IDLE, Party.CLIENTS)).isNotSameAs(idle);
  }

  @Test
  void onlyTheWaysWithRequestsAreKept() {
    var idle = door.to(IDLE, 0);
    var busy = door.to(BUSY, 0);
    busy.hold(Priority.ANSWER, 1);
    nameMany();
    assertThat(door.to(BUSY, 0)).isSameAs(busy);
    assertThat(door.to(IDLE, 0)).isNotSameAs(idle);
  }

  @Test
  void aStartThatWaitsAtADroppedWayIsStillAnswered() {
    var window = door.to(IDLE, 0).of("type");
    nameMany();
    while (!window.isFull()) {
      window.keepPlace();
    }
    List<String> told = new ArrayList<>();
    window.enter(
        "",
        Door.bytesOf(0),
        new Door.Visitor() {
          @Override
          public void letIn() {
            told.add("let in");
          }

          @Override
          public void refuse(String reason, int retryAfterSeconds) {
            told.add("refused");
          }
        });
    loop.runFor(60_000);
    assertThat(told).containsExactly("refused");
  }

  private void nameMany() {
    for (int i = 0; i < ByNamespace.ALWAYS_KEPT; i++) {
      var _ = scheduler.sleepers(Namespace.named("n" + i));
      var _ = door.to(Namespace.named("n" + i), 0);
    }
  }
}
