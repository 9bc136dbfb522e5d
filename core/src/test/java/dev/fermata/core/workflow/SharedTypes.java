package dev.fermata.core.workflow;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Operation;
import java.time.Duration;

/** What the tests' programs have in common with {@link ExecutionHarness} and {@link FakeSpace}. */
public final class SharedTypes {
  public record None() {}

  record Item(int n) {}

  static final Channel<Item> A = Channels.named("a", Item.class).at("k");
  static final Channel<Item> B = Channels.named("b", Item.class).at("k");
  static final Operation<Item, Item> ECHO = Operation.of("service", "echo", Item.class);
  static final Operation<Item, Item> FAIL = Operation.of("service", "fail", Item.class);
  static final Operation<Item, Item> NEVER =
      Operation.<Item, Item>of("service", "never", Item.class).within(Duration.ofDays(1));

  private SharedTypes() {}
}
