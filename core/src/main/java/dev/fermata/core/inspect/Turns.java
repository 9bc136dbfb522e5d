package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a lane ask only a few lists at once, since each holds pages of many shards. The others wait
 * in order, and are refused if they are too many or have waited too long.
 */
final class Turns {
  private static final int MAX_RUNNING = 8;
  private static final int MAX_WAITING = 1_000;

  private record Waiting(long deadline, Runnable begin, Runnable refuse) {}

  private final Loop loop;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private int running;

  Turns(Loop loop) {
    this.loop = loop;
  }

  /** Asks the question in its turn. It must give exactly one outcome. */
  <T> void ask(Consumer<Consumer<Outcome<T>>> question, Consumer<Outcome<T>> then) {
    if (waiting.size() >= MAX_WAITING) {
      then.accept(tooMany());
      return;
    }
    Consumer<Outcome<T>> end =
        outcome -> {
          running--;
          then.accept(outcome);
          beginNext();
        };
    long deadline = loop.millis() + loop.timings().request().timeoutMillis;
    waiting.add(new Waiting(deadline, () -> question.accept(end), () -> then.accept(tooMany())));
    beginNext();
  }

  static <T> Outcome<T> tooMany() {
    return new Outcome.Refused<>(
        Why.OVERLOADED, "Too many lists or inspections are running. Ask again shortly.");
  }

  private void beginNext() {
    while (running < MAX_RUNNING && !waiting.isEmpty()) {
      var next = waiting.remove();
      if (loop.millis() > next.deadline) {
        next.refuse.run();
      } else {
        running++;
        next.begin.run();
      }
    }
  }
}
