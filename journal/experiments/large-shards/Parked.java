package parked;

import dev.fermata.api.*;
import java.time.Duration;
import java.util.List;

/** Waits for twelve services, as a purchase does, or for a tuple. The text only takes room. */
public final class Parked {
  public record Input(String text) {}
  public record Ask(int n) {}

  static final Operation<Ask, Ask> ASK = Operation.of("service", "ask", Ask.class).keyed().within(Duration.ofDays(7));

  @Workflow
  public static int calls(Flow flow, Input input) {
    return flow.forkEach(List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12), (branch, n) -> branch.call(ASK, new Ask(n))).first(1).size();
  }

  @Workflow
  public static int tuple(Flow flow, Input input) {
    return flow.take(Channels.named("go", Ask.class).at(flow.id())).n();
  }
}
