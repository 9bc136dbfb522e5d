package dev.fermata.cli.durability;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The fixtures' workflow {@code misquote}, with the request that the first releases made of it. */
public final class Requoted {
  public record Job(int rounds) {}

  public record Ask(String about) {}

  public record Said(String text) {}

  private static final Operation<Ask, Said> APPROVE = Operation.of("shop", "approve", Said.class);

  @Workflow
  public static String misquote(Flow flow, Job job) {
    return flow.call(APPROVE.keyed().within(Duration.ofDays(300)), new Ask("[B")).text();
  }
}
