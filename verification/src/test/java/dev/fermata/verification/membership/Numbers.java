package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Each number names who put it, so that one which never committed cannot pass for another. */
public final class Numbers {
  public record Number(int value, String by) {}

  public record Nothing() {}

  private static final Channels<Number> COUNTER = Channels.named("counter", Number.class);
  private static final Channels<Number> DRAWN = Channels.named("drawn", Number.class);
  private static final Operation<Nothing, Nothing> GATE =
      Operation.of("gate", "pass", Nothing.class).keyed().question();

  private Numbers() {}

  @Workflow
  public static Number draw(Flow flow, Nothing input) {
    var last = flow.take(COUNTER.at("k"));
    flow.call(GATE, input);
    flow.put(COUNTER.at("k"), new Number(last.value() + 1, flow.id()));
    flow.put(DRAWN.at(flow.id()), last);
    return last;
  }
}
