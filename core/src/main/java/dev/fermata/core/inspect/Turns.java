package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.FairPlaces;
import dev.fermata.core.tuple.Namespace;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Lets a lane ask only a few costly questions at once. The others wait by namespace, which take
 * turns, and are refused if they are too many or have waited too long.
 */
final class Turns {
  private static final int MAX_WAITING = 1_000;

  private record Waiting(Namespace asker, long deadline, Runnable begin, Runnable refuse) {}

  private final Loop loop;
  private final int maxRunning;
  private final FairLines<Waiting> waiting = new FairLines<>(Waiting::asker);
  private final FairPlaces places = new FairPlaces(MAX_WAITING);
  private int running;

  Turns(Loop loop, int maxRunning) {
    this.maxRunning = maxRunning;
    this.loop = loop;
  }

  /** Asks the question in its turn. It must give exactly one outcome. */
  <T> void ask(
      Namespace asker, Consumer<Consumer<Outcome<T>>> question, Consumer<Outcome<T>> then) {
    if (!places.hasRoomFor(asker)) {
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
    places.take(asker);
    waiting.add(
        new Waiting(asker, deadline, () -> question.accept(end), () -> then.accept(tooMany())));
    beginNext();
  }

  static <T> Outcome<T> tooMany() {
    return new Outcome.Refused<>(
        Why.OVERLOADED, "Too many lists or inspections are running. Ask again shortly.");
  }

  private void beginNext() {
    while (running < maxRunning && !waiting.isEmpty()) {
      var next = Objects.requireNonNull(waiting.poll());
      places.release(next.asker);
      if (loop.millis() > next.deadline) {
        next.refuse.run();
      } else {
        running++;
        next.begin.run();
      }
    }
  }
}
