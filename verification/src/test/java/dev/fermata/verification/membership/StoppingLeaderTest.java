package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.GroupReconciler;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.rpc.Groups;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Plays the log of a stopping node whose successors are stopping too. Each hands the lead back
 * between two of its ticks, so that it never sees them lead.
 */
class StoppingLeaderTest {
  private final List<String> offeredTo = new ArrayList<>();

  @Test
  void noLeadGoesBackToANodeThatReturnedItBetweenTwoTicks() {
    var router = Fleet.founded(1, 3, 1, 3).node("n1").lane(0).router();
    var reconciler = new GroupReconciler(Groups.ofShard(0), router);
    StateMachine<?, ?> inner = stub(StateMachine.class);
    var machine = reconciler.watching(inner);

    for (int term = 1; term <= 5; term++) {
      machine.follow();
      machine.lead(term);
      reconciler.tick(stub(Log.class), true);
    }

    assertThat(offeredTo).containsExactlyInAnyOrder("n2", "n3");
    assertThat(reconciler.keepsLead()).isTrue();
  }

  private <T> T stub(Class<T> type) {
    var voters = List.of("n1", "n2", "n3");
    var report = new Log.Report(1, "n1", voters, List.of(), true, true, 0, "", "", Map.of());
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("handOver")) {
                offeredTo.add((String) arguments[0]);
              }
              return method.getName().equals("report") ? report : null;
            }));
  }
}
