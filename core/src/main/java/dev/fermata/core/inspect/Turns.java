package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.tuple.FairPlaces;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Lets a lane ask only a few lists at once, since each holds pages of many shards. The others wait
 * by namespace, which take turns, and are refused if they are too many or have waited too long.
 */
final class Turns {
  private static final int MAX_RUNNING = 8;
  private static final int MAX_WAITING = 1_000;

  private record Waiting(long deadline, Runnable begin, Runnable refuse) {}

  private final Loop loop;
  private final SequencedMap<Namespace, Queue<Waiting>> waiting = new LinkedHashMap<>();
  private final FairPlaces places = new FairPlaces(MAX_WAITING);
  private int running;

  Turns(Loop loop) {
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
    waiting
        .computeIfAbsent(asker, _ -> new ArrayDeque<>())
        .add(new Waiting(deadline, () -> question.accept(end), () -> then.accept(tooMany())));
    beginNext();
  }

  static <T> Outcome<T> tooMany() {
    return new Outcome.Refused<>(
        Why.OVERLOADED, "Too many lists or inspections are running. Ask again shortly.");
  }

  private void beginNext() {
    while (running < MAX_RUNNING && !waiting.isEmpty()) {
      var line = waiting.pollFirstEntry();
      var next = line.getValue().remove();
      places.release(line.getKey());
      if (!line.getValue().isEmpty()) {
        waiting.putLast(line.getKey(), line.getValue());
      }
      if (loop.millis() > next.deadline) {
        next.refuse.run();
      } else {
        running++;
        next.begin.run();
      }
    }
  }
}
