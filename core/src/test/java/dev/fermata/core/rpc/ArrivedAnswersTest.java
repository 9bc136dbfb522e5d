package dev.fermata.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivedAnswersTest {
  private record Held(ArrivedAnswers.Holder.Hold hold, List<String> calls) {}

  /** A question indexes the holds that there are, so it comes at any point of their lives. */
  @Test
  void aCallIsHeldUntilItsLastHoldIsReleased() {
    var random = new SplittableRandom(1);
    var arrived = new ArrivedAnswers();
    var holders = List.of(arrived.newHolder(), arrived.newHolder());
    var all = new ArrayList<Held>();
    for (int step = 0; step < 20_000; step++) {
      var call = "call " + random.nextInt(12);
      int action = all.isEmpty() ? 0 : random.nextInt(all.size() > 6 ? 2 : 0, 7);
      switch (action) {
        case 0, 1 ->
            all.add(new Held(holders.get(action).hold(call), new ArrayList<>(List.of(call))));
        case 2 -> {
          var held = all.get(random.nextInt(all.size()));
          held.hold.add(call);
          held.calls.add(call);
        }
        case 3, 4 -> all.remove(random.nextInt(all.size())).hold.release();
        default ->
            assertThat(arrived.hasAnyOf(List.of("none", call)))
                .isEqualTo(all.stream().anyMatch(held -> held.calls.contains(call)));
      }
    }
  }
}
