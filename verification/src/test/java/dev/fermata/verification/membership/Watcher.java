package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Peeks before and after a message. */
final class Watcher {
  record Nothing() {}

  record Price(long cents) {}

  static final Mailbox<Nothing, Nothing> GO = Mailbox.of("go", Nothing.class, Nothing.class);

  @Workflow
  static List<Long> watch(Flow flow, Nothing input) {
    var prices = Channels.named("prices", Price.class).at("");
    var began = flow.now();
    flow.count(Channels.named("others", Nothing.class).at(""));
    long before = flow.peek(prices).orElseThrow().cents();
    var message = flow.receive(GO);
    flow.sleep(Duration.ofMinutes(1));
    long minutes = Duration.between(began, message.receivedAt()).toMinutes();
    return List.of(before, flow.peek(prices).orElseThrow().cents(), minutes);
  }

  @Workflow
  static long peekLate(Flow flow, Nothing input) {
    var prices = Channels.named("prices", Price.class).at("");
    var _ = flow.read(prices);
    flow.receive(GO);
    return flow.peek(prices).orElseThrow().cents();
  }

  private Watcher() {}
}
