package dev.fermata.core.frontend;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * A congestion window for the starts that one lane sends to one home. It has no limit until a start
 * is refused for overload. Then each refusal narrows it, and each accepted start widens it a
 * little. The other starts wait here, where they cost no processor time. Refusing them at once
 * would only bring them back, and that work can keep a cluster overloaded for good.
 *
 * <p>The newest start goes first, as in Maurer's "Fail at Scale", so that those that get in have a
 * low latency. A start is refused once it has waited for half of its timeout.
 */
final class StartWindow {
  /** In a lasting flood, the home so refuses one start for this many that it accepts. */
  private static final int ACCEPTED_FOR_A_REFUSAL = 32;

  /** One start's place in the window, or in the queue before it. */
  final class Place {
    private final Consumer<Place> send;
    private boolean waited;
    private boolean sent;

    private Place(Consumer<Place> send) {
      this.send = send;
    }

    boolean hasWaited() {
      return waited;
    }

    void accepted() {
      if (sent && !waiting.isEmpty()) {
        width += 1.0 / ACCEPTED_FOR_A_REFUSAL;
      }
      leave();
    }

    void refused() {
      if (sent) {
        width = Math.max(1, Math.min(width, inFlight) - 1);
        congestedAt = loop.millis();
      }
      leave();
    }

    private void leave() {
      var timer = waiting.remove(this);
      if (timer != null) {
        timer.cancel();
      } else if (sent) {
        sent = false;
        inFlight--;
        sendWaiting();
      }
    }
  }

  private final Loop loop;
  private final LaneScheduler scheduler;

  /** Each with the timer that refuses it. The requests' own bounds limit their number. */
  private final SequencedMap<Place, Loop.Timer> waiting = new LinkedHashMap<>();

  private double width = Double.POSITIVE_INFINITY;
  private int inFlight;
  private long congestedAt;
  private boolean sending;

  StartWindow(Loop loop, LaneScheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /** A place for a start that neither waits for the window nor changes it. */
  Place bypass() {
    return new Place(_ -> {});
  }

  /** Calls {@code send} when the window has room, which may be at once, or refuses the request. */
  void enter(ClientRequest<?> request, Consumer<Place> send) {
    long calmMillis = loop.timings().admission().congestionMillis;
    if (waiting.isEmpty() && loop.millis() - congestedAt > calmMillis) {
      width = Double.POSITIVE_INFINITY;
    }
    var place = new Place(send);
    if (inFlight < width) {
      send(place);
    } else {
      Runnable refuse =
          () -> {
            scheduler.countRefusal(Priority.START, Cause.QUEUE_DELAY);
            request.refuseForOverload();
          };
      place.waited = true;
      waiting.put(place, loop.after(request.timeoutMillis() / 2, refuse));
    }
    request.atEnd(place::leave);
  }

  private void sendWaiting() {
    if (sending) {
      return; // A start was refused within its send.
    }
    sending = true;
    while (!waiting.isEmpty() && inFlight < width) {
      var newest = waiting.pollLastEntry();
      newest.getValue().cancel();
      congestedAt = loop.millis();
      send(newest.getKey());
    }
    sending = false;
  }

  private void send(Place place) {
    place.sent = true;
    inFlight++;
    place.send.accept(place);
  }
}
