package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Verdict;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** Each home keeps to its own node's budget, but all of them may turn to one shard. */
class HoldMemoryTest {
  private final SpaceHarness rig = new SpaceHarness(1, 1, Budgets.DEFAULT.withHeapBytes(4 << 20));

  @Test
  void aShardGrantsHoldsOnlyWhileTheyFitButAlwaysOneToEachHome() {
    int granted = 0;
    while (granted < 50 && prepare(Messages.attempt(0, granted + 1)) == Verdict.GRANTED) {
      granted++;
    }
    assertThat(granted).isBetween(1, 10);
    assertThat(prepare(Messages.attempt(1, 1))).isEqualTo(Verdict.GRANTED);

    for (int i = 1; i <= granted; i++) {
      var abort = Messages.settle(Messages.attempt(0, i), null).getSettle();
      rig.ask(0, SpaceRequest.newBuilder().setSettle(abort), _ -> {});
    }
    rig.loop.runFor(50);
    assertThat(prepare(Messages.attempt(0, 100))).isEqualTo(Verdict.GRANTED);
    assertThat(prepare(Messages.attempt(0, 101))).isEqualTo(Verdict.GRANTED);
  }

  private Verdict prepare(AttemptId attempt) {
    var part = Part.newBuilder();
    for (int i = 0; i < 100; i++) {
      part.addDeltas(Messages.delta("n/k" + i, "{}", 1));
    }
    var prepare = Prepare.newBuilder().setAttempt(attempt).setPart(part);
    var votes = new ArrayList<Verdict>();
    rig.ask(0, SpaceRequest.newBuilder().setPrepare(prepare), it -> votes.add(it.getVerdict()));
    rig.runUntil(() -> !votes.isEmpty());
    return votes.getFirst();
  }
}
