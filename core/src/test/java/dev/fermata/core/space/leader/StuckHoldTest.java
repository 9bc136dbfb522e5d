package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Turn;
import java.util.List;
import org.junit.jupiter.api.Test;

class StuckHoldTest {
  private static final int WAITERS = 3_000;
  private static final long WAIT_MILLIS = 10_000;

  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private int requests;
  private int granted;

  @Test
  void waitersOnAStuckHoldDoNotFloodTheShardAndProceedWhenItEnds() {
    rig.commitNow(List.of(Messages.delta("coins/till", "{}", WAITERS)));
    var abort = rig.hold(Messages.delta("coins/till", "{}", -WAITERS));
    for (int waiter = 0; waiter < WAITERS; waiter++) {
      queue(Contender.newBuilder().setWorkflow("w" + waiter).setSince(waiter + 1).build());
    }
    rig.loop.runFor(10_000);

    requests = 0;
    rig.loop.runFor(20_000);
    assertThat(granted).isZero();
    assertThat(requests / 20).as("requests a second").isLessThan(1_000);

    abort.run();
    rig.loop.runFor(WAIT_MILLIS);
    assertThat(granted).isEqualTo(WAITERS);
  }

  private void queue(Contender contender) {
    requests++;
    var part = Part.newBuilder().addDeltas(Messages.delta("coins/till", "{}", -1));
    var turn = Turn.newBuilder().setContender(contender).setPart(part).setWaitMillis(WAIT_MILLIS);
    rig.ask(
        0,
        SpaceRequest.newBuilder().setTurn(turn),
        response -> {
          if (response.getTurn().getGranted()) {
            granted++;
          } else {
            queue(contender);
          }
        });
  }
}
