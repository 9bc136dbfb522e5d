package dev.fermata.stubs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps this process's {@link Clock} in step with that of stubs on another machine, so that their
 * histories can be checked as one. It corrects continually, since two clocks drift milliseconds
 * apart in a run.
 */
public final class ClockSync {
  private static final int FIRST_READINGS = 500;
  private static final int LATER_READINGS = 30;
  private static final long GAP_SECONDS = 5;

  /** A reading is off by at most half of its round trip. */
  private record Reading(long leadMicros, long errorMicros) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpRequest request;
  private volatile long worstErrorMicros;

  private ClockSync(URI stubs) {
    request =
        HttpRequest.newBuilder(stubs.resolve("/clock")).timeout(Duration.ofSeconds(30)).build();
  }

  /** Sets the clock, and keeps it set for as long as the process lives. */
  @SuppressWarnings("FutureReturnValueIgnored") // If the stubs go away, the clock runs on alone.
  public static ClockSync follow(URI stubs) {
    var clockSync = new ClockSync(stubs);
    var first = clockSync.bestOf(FIRST_READINGS);
    Clock.LOCAL.move(first.leadMicros());
    clockSync.worstErrorMicros = first.errorMicros();
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().name("clock").factory())
        .scheduleWithFixedDelay(clockSync::correct, GAP_SECONDS, GAP_SECONDS, TimeUnit.SECONDS);
    return clockSync;
  }

  /** The largest error that any reading allowed, in milliseconds. */
  public double worstErrorMillis() {
    return worstErrorMicros / 1e3;
  }

  /**
   * Moves the clock only by as much as the reading proves it wrong, so that a slow reading does no
   * harm.
   */
  private void correct() {
    var reading = bestOf(LATER_READINGS);
    long lead = reading.leadMicros();
    Clock.LOCAL.move(lead - Math.clamp(lead, -reading.errorMicros(), reading.errorMicros()));
    worstErrorMicros = Math.max(worstErrorMicros, Math.abs(lead) + reading.errorMicros());
  }

  private Reading bestOf(int readings) {
    var best = read();
    for (int i = 1; i < readings; i++) {
      var next = read();
      best = next.errorMicros() < best.errorMicros() ? next : best;
    }
    return best;
  }

  private Reading read() {
    try {
      long sentAt = Clock.LOCAL.now();
      var response = http.send(request, BodyHandlers.ofString());
      long halfTrip = (Clock.LOCAL.now() - sentAt) / 2;
      return new Reading(Long.parseLong(response.body()) - sentAt - halfTrip, halfTrip);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + request.uri() + ". Are stubs there?", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while reading the stubs' clock.", e);
    }
  }
}
