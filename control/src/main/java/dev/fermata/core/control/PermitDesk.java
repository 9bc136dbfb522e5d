package dev.fermata.core.control;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.PermitRequest;
import dev.fermata.core.schema.View;
import dev.fermata.core.service.ServiceLimits;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the homes permits to call one service, in turn, within limits that hold for the whole
 * cluster. It lives for one term of the control group's leader, and logs nothing.
 *
 * <p>Permits are spaced evenly, and none is saved up. The calls in flight are those that each home
 * last reported, and its permits since. A new desk knows neither those nor when the last permit was
 * given, so it first waits for both.
 */
final class PermitDesk {
  /** So many permits are given together at most: as many as a home offers at once. */
  private static final int MAX_BATCH = 32;

  private static final class Home {
    PermitRequest asked = PermitRequest.getDefaultInstance();
    @Nullable IntConsumer reply;
    int granted;
    long heardAt;

    void answer(int permits) {
      var waiting = reply;
      reply = null;
      granted = permits;
      if (waiting != null) {
        waiting.accept(permits);
      }
    }
  }

  private final String service;
  private final Supplier<View> view;
  private final Loop loop;
  private final long electedAt;
  private final Map<Integer, Home> homes = new HashMap<>();
  private final SequencedSet<Home> line = new LinkedHashSet<>();

  /** When the view last changed in a way that leaves calls unreported. */
  private long changedAt = Long.MIN_VALUE / 2;

  /** When the last batch was due, and its size. */
  private double lastAt;

  private int lastBatch;
  private Loop.@Nullable Timer timer;

  PermitDesk(String service, Supplier<View> view, Loop loop, long electedAt) {
    this.service = service;
    this.view = view;
    this.loop = loop;
    this.electedAt = electedAt;
    this.lastAt = (double) electedAt;
    this.lastBatch = batch();
  }

  /** A home's newer request replaces its older one, and keeps that one's place in the line. */
  void ask(PermitRequest request, IntConsumer reply) {
    var home = homes.computeIfAbsent(request.getShard(), _ -> new Home());
    boolean sameAsker = request.getAsker() == home.asked.getAsker();
    if (sameAsker && request.getSerial() <= home.asked.getSerial()) {
      reply.accept(request.getSerial() == home.asked.getSerial() ? home.granted : 0);
      return;
    }
    home.answer(0);
    home.asked = request;
    home.reply = reply;
    home.heardAt = loop.millis();
    if (request.getWanted() > 0) {
      line.add(home);
    } else {
      line.remove(home);
      home.answer(0);
    }
    grant();
  }

  /**
   * Whether a change of the view leaves calls in flight that no report has: their homes had shares
   * of the limit until now, or they have moved to a new shard.
   */
  static boolean lacksReportsAfter(View before, View after, String service) {
    return ServiceLimits.isIndivisible(after, service)
        && before.containsServices(service)
        && (!ServiceLimits.isIndivisible(before, service)
            || Groups.shardCount(before) != Groups.shardCount(after));
  }

  /** Gives no place until every home has reported its calls, or has had the time to. */
  void awaitReports() {
    changedAt = loop.millis();
  }

  private boolean awaitsReports(long now) {
    if (now - changedAt >= ControlTimings.PERMIT_LEASE_MILLIS) {
      return false;
    }
    int shards = Groups.shardCount(view.get());
    return homes.values().stream()
            .filter(home -> home.heardAt >= changedAt && home.asked.getShards() == shards)
            .count()
        < shards;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void grant() {
    close();
    long now = loop.millis();
    line.removeIf(home -> isGone(home, now));
    while (!line.isEmpty() && dueAt() <= now && room(now) > 0) {
      long room = room(now) - (isEndingOwed(now) ? 1 : 0);
      var home =
          line.stream()
              .filter(it -> room > 0 || it.asked.getEnding() == PermitRequest.Ending.DUE)
              .findFirst()
              .orElse(null);
      if (home == null) {
        break;
      }
      line.remove(home);
      // Timers fire on whole milliseconds. That delay is made up for, and no longer one.
      lastAt = Math.max(dueAt(), now - 1.0);
      lastBatch = (int) Math.min(Math.max(room, 1), Math.min(home.asked.getWanted(), batch()));
      home.answer(lastBatch);
    }
    if (!line.isEmpty()) {
      long wait = dueAt() > now ? (long) Math.ceil(dueAt() - now) : ControlTimings.TICK_MILLIS;
      timer = loop.after(wait, this::grant);
    }
  }

  /** The last batch may have been sized for another rate, or for none. */
  private double dueAt() {
    return lastAt + Math.min(lastBatch, batch()) * spacingMillis();
  }

  private double spacingMillis() {
    var rate = ServiceLimits.rate(view.get(), service);
    return rate.getCalls() == 0
        ? 0
        : (double) (rate.getMillis() + ControlTimings.RATE_SLACK_MILLIS) / rate.getCalls();
  }

  /** A batch uses up half of the slack at most. */
  private int batch() {
    return (int) Math.clamp(ControlTimings.RATE_SLACK_MILLIS / 2.0 / spacingMillis(), 1, MAX_BATCH);
  }

  private long room(long now) {
    if (!ServiceLimits.isIndivisible(view.get(), service)) {
      return Long.MAX_VALUE;
    } else if (now - electedAt < ControlTimings.PERMIT_LEASE_MILLIS || awaitsReports(now)) {
      return 0;
    }
    return view.get().getServiceLimitsOrThrow(service)
        - homes.values().stream()
            .filter(home -> !isGone(home, now))
            .mapToLong(home -> (long) home.asked.getInFlight() + home.granted)
            .sum();
  }

  /** The calls in all other places may be waiting for the locks that it frees. */
  private boolean isEndingOwed(long now) {
    return homes.values().stream()
        .anyMatch(
            home -> !isGone(home, now) && home.asked.getEnding() != PermitRequest.Ending.NONE);
  }

  private static boolean isGone(Home home, long now) {
    return now - home.heardAt > ControlTimings.PERMIT_LEASE_MILLIS;
  }
}
