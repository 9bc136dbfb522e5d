package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Patterns;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Finds the next time at which a trigger acts if no tuple changes: a schedule's time, a consumer's
 * retry, or a tuple's expiry. Virtual time may leap up to that. It reads every tuple that an expiry
 * looks at, so a real cluster does not use it.
 */
final class Agenda {
  private static final int PAGE_ROWS = 1_000;

  /** An expiry that is further away than this counts as never. */
  private static final long HORIZON_MILLIS = Duration.ofDays(36_500).toMillis();

  private final Session session;
  private final long afterMillis;
  private final Queue<Directory.Entry> unread = new ArrayDeque<>();
  private long nextMillis = Timetable.NEVER;

  private Agenda(Session session, long afterMillis) {
    this.session = session;
    this.afterMillis = afterMillis;
  }

  /** Calls back with the first such time after the given one, or {@link Timetable#NEVER}. */
  static void firstAfter(long millis, Session session, LongConsumer then) {
    var agenda = new Agenda(session, millis);
    Directory.findAll(
        session,
        all -> {
          all.stream().filter(it -> !it.definition().paused()).forEach(agenda.unread::add);
          agenda.readRest(then);
        });
  }

  private void readRest(LongConsumer then) {
    var trigger = unread.poll();
    if (trigger == null) {
      then.accept(nextMillis);
      return;
    }
    var its = session.in(trigger.namespace());
    Runnable rest = () -> readRest(then);
    switch (TriggerSpec.parse(trigger.definition().spec())) {
      case Schedule schedule -> {
        note(schedule.times().after(afterMillis));
        rest.run();
      }
      case StandingConsumer _ -> readRetries(its, trigger.definition().name(), rest);
      case Expiry expiry -> readExpiries(its, expiry, rest);
    }
  }

  private void readRetries(Session its, String name, Runnable then) {
    var query = Query.newBuilder().setPattern(Patterns.any(TriggerState.channelOf(name))).build();
    var states = new ArrayDeque<TriggerState>();
    its.scan(
        List.of(query),
        1,
        row -> states.add(TriggerState.parse(row.getTuple())),
        () -> {
          var state = states.isEmpty() ? new TriggerState() : states.element();
          var setAside = new SetAsideRuns(name, its);
          setAside.catchUpWith(
              state,
              () -> {
                Stream.concat(state.runs.stream(), setAside.all().stream())
                    .filter(run -> !run.isOpen())
                    .forEach(run -> note(run.notBeforeMillis()));
                then.run();
              });
        });
  }

  private void readExpiries(Session its, Expiry expiry, Runnable then) {
    Runnable scan =
        () ->
            its.reading(expiry.source())
                .scan(
                    List.of(expiry.source().query()),
                    PAGE_ROWS,
                    row -> {
                      noteExpiry(expiry, row.getTuple());
                      return true;
                    },
                    then);
    its.ifGranted(expiry.source(), scan, _ -> then.run());
  }

  /** By bisection on the expiry's own conditions, so that there is one rule for reading a time. */
  private void noteExpiry(Expiry expiry, ByteString tuple) {
    long alive = afterMillis;
    long expired = Math.min(nextMillis, afterMillis + HORIZON_MILLIS);
    if (!expiry.hasExpired(tuple, expired) || expiry.hasExpired(tuple, alive)) {
      return;
    }
    while (expired - alive > 1) {
      long middle = alive + (expired - alive) / 2;
      if (expiry.hasExpired(tuple, middle)) {
        expired = middle;
      } else {
        alive = middle;
      }
    }
    note(expired);
  }

  private void note(long millis) {
    if (millis > afterMillis) {
      nextMillis = Math.min(nextMillis, millis);
    }
  }
}
