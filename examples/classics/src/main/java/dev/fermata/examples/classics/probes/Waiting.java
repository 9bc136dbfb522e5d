package dev.fermata.examples.classics.probes;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Omittable;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Wake-ups that a fault could lose: of a blocked take, of a timer, and of what follows a commit.
 */
public final class Waiting {
  public record Letter(String text) {}

  public record Leg(String workflow, int left) {}

  public static final Channels<Letter> MAIL = Channels.named("mail", Letter.class);
  public static final Channels<Leg> LEGS = Channels.named("legs", Leg.class);

  /**
   * @param timeoutMs 0 to wait for ever
   */
  public record Receive(String box, @Omittable long timeoutMs) {}

  public record Received(Optional<String> text) {}

  public record Nap(long millis) {}

  /** Wall-clock times. */
  public record Slept(long fromMillis, long untilMillis) {}

  public record Relay(String key, int left) {}

  public record Relayed(@Nullable String next) {}

  public record Announce(String box, String text) {}

  private Waiting() {}

  /** Takes a letter, when there is one. */
  @Workflow
  public static Received receive(Flow flow, Receive request) {
    var box = MAIL.at(request.box());
    var letter =
        request.timeoutMs() > 0
            ? flow.take(box, Duration.ofMillis(request.timeoutMs()))
            : Optional.of(flow.take(box));
    return new Received(letter.map(Letter::text));
  }

  @Workflow
  public static Slept nap(Flow flow, Nap request) {
    var from = flow.now();
    flow.sleep(Duration.ofMillis(request.millis()));
    return new Slept(from.toEpochMilli(), flow.now().toEpochMilli());
  }

  /** Puts one leg, and starts the next with its commit: {@code left + 1} legs in all, each once. */
  @Workflow
  public static Relayed relay(Flow flow, Relay request) {
    flow.put(LEGS.at(request.key()), new Leg(flow.id(), request.left()));
    var next = new Relay(request.key(), request.left() - 1);
    return new Relayed(request.left() > 0 ? flow.startAfterCommit("relay", next) : null);
  }

  /** Puts a letter, and knocks at the gate if and when that has committed. */
  @Workflow
  public static Letter announce(Flow flow, Announce request) {
    var letter = new Letter(request.text());
    flow.put(MAIL.at(request.box()), letter);
    flow.callAfterCommit(Gate.APPROVE, Gate.knock(flow));
    return letter;
  }

  /** Does nothing but report to the auditor, once it has committed. */
  @Workflow
  public static void report(Flow flow, Letter letter) {
    flow.callAfterCommit(Operation.of("auditor", "report", Received.class), letter);
  }
}
