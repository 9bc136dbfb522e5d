package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers checks and reads at a position, on a leader that has been confirmed since they arrived.
 *
 * <p>A hold that is granted later commits above the reader's {@link TimestampCache footprint}. So
 * whatever belongs in the snapshot is by now applied or held. A reader waits for the overlapping
 * holds that are there already, and never makes a writer wait.
 */
final class SnapshotReader {
  /** After this long the asker is told to ask again, so that none pile up behind a dead home. */
  static final long TIMEOUT_MILLIS = 4_000;

  private static final int MAX_WAITING = 50_000;

  /** Answers and returns 0, or returns the number of a hold to wait for. */
  private interface Attempt {
    long tryUpTo(long mark);
  }

  private final class Waiting {
    final Attempt attempt;
    final long mark;
    final Loop.Timer timer;
    long awaited;

    Waiting(Attempt attempt, long mark, Runnable giveUp) {
      this.attempt = attempt;
      this.mark = mark;
      this.timer =
          deadlines.after(
              TIMEOUT_MILLIS,
              () -> {
                requireNonNull(byHold.get(awaited)).remove(this);
                waiting--;
                giveUp.run();
              });
    }

    void await(long hold) {
      awaited = hold;
      byHold.computeIfAbsent(hold, _ -> new LinkedHashSet<>()).add(this);
    }
  }

  private final Space space;
  private final DeadlineQueue deadlines;
  private final LaneScheduler scheduler;
  private final TimestampCache timestampCache;
  private final Map<Long, Set<Waiting>> byHold = new HashMap<>();
  private int waiting;
  private boolean closed;

  SnapshotReader(
      Space space,
      DeadlineQueue deadlines,
      LaneScheduler scheduler,
      TimestampCache timestampCache) {
    this.scheduler = scheduler;
    this.space = space;
    this.deadlines = deadlines;
    this.timestampCache = timestampCache;
  }

  void check(Check check, Consumer<Checked> reply) {
    if (!check.hasPosition()) {
      reply.accept(checkNow(check));
      return;
    }
    timestampCache.checked(check);
    start(
        mark -> tryCheck(check, mark, reply),
        () -> reply.accept(Checked.newBuilder().setHeldUp(true).build()));
  }

  void read(Read read, long timeoutMillis, Consumer<Page> reply) {
    long deadline = deadlines.millis() + (timeoutMillis == 0 ? TIMEOUT_MILLIS : timeoutMillis);
    timestampCache.read(read);
    start(
        mark -> tryRead(read, mark, deadline, reply),
        () -> reply.accept(Page.newBuilder().setHeldUp(true).build()));
  }

  void close() {
    closed = true;
  }

  void released(Hold hold) {
    var readers = byHold.remove(hold.number());
    if (readers == null) {
      return;
    }
    for (var reader : readers) {
      long awaited = reader.attempt.tryUpTo(reader.mark);
      if (awaited == 0) {
        reader.timer.cancel();
        waiting--;
      } else {
        reader.await(awaited);
      }
    }
  }

  /** Holds end roughly in order, so whoever waits for the youngest is seldom woken twice. */
  private void start(Attempt attempt, Runnable giveUp) {
    long mark = space.holds.lastNumber();
    long awaited = attempt.tryUpTo(mark);
    if (awaited == 0) {
      return;
    }
    if (waiting == MAX_WAITING) {
      giveUp.run();
    } else {
      waiting++;
      new Waiting(attempt, mark, giveUp).await(awaited);
    }
  }

  private long tryRead(Read read, long mark, long deadline, Consumer<Page> reply) {
    long awaited = space.holds.youngestOverlapping(read.getQuery(), mark);
    if (awaited == 0) {
      pageSoon(new PageBuilder(space, read, scheduler.budgets()), read, deadline, reply);
    }
    return awaited;
  }

  /** Whatever commits meanwhile lies above the read's position, and is undone like the rest. */
  private void pageSoon(PageBuilder pageBuilder, Read read, long deadline, Consumer<Page> reply) {
    scheduler.submit(
        Priority.SCAN,
        ChannelHashes.of(read.getQuery()),
        Math.max(1, deadline - deadlines.millis()),
        read.getSerializedSize(),
        permit -> {
          permit.release();
          if (closed) {
            return;
          }
          var page = pageBuilder.advance();
          if (page == null) {
            pageSoon(pageBuilder, read, deadline, reply);
          } else {
            reply.accept(page);
          }
        },
        _ -> reply.accept(Page.newBuilder().setOverloaded(true).build()));
  }

  /** Without a position nobody can tell which holds count, so a claim must be sure either way. */
  private Checked checkNow(Check check) {
    timestampCache.checkedNow(check);
    var checked = Checked.newBuilder();
    for (int i = 0; i < check.getClaimsCount(); i++) {
      var claimed = Bounds.of(check.getClaims(i));
      var possible = space.holds.possible(check.getClaims(i).getPattern());
      if (claimed.includesNone(possible)) {
        checked.addStale(i);
      } else if (!claimed.includesAll(possible)) {
        return Checked.newBuilder().setHeldUp(true).build();
      }
    }
    return checked.build();
  }

  private long tryCheck(Check check, long mark, Consumer<Checked> reply) {
    if (!space.recent.reachBackTo(check.getPosition())) {
      reply.accept(Checked.newBuilder().setExpired(true).build());
      return 0;
    }
    var later = new Later(check.getPosition());
    var checked = Checked.newBuilder();
    for (int i = 0; i < check.getClaimsCount(); i++) {
      var pattern = check.getClaims(i).getPattern();
      var claimed = Bounds.of(check.getClaims(i));
      long undo = -later.net(pattern);
      var possible = space.holds.possible(pattern).plus(undo);
      if (!claimed.includesAll(possible) && !claimed.includesNone(possible)) {
        var query = Query.newBuilder().setPattern(pattern).build();
        long awaited = space.holds.youngestOverlapping(query, mark);
        if (awaited != 0) {
          return awaited;
        }
        possible = Bounds.exactly(space.channels.count(pattern) + undo);
      }
      if (!claimed.includesAll(possible)) {
        checked.addStale(i);
      }
    }
    reply.accept(checked.build());
    return 0;
  }

  /** The net changes that were committed above a position, on the channels that are asked about. */
  private final class Later {
    private final Position position;
    private final Map<ChannelId, Map<ByteString, Long>> byChannel = new HashMap<>();

    Later(Position position) {
      this.position = position;
    }

    private Map<ByteString, Long> changesTo(ChannelId channel) {
      var changes = new LinkedHashMap<ByteString, Long>();
      var query = Query.newBuilder().setPattern(Patterns.any(channel)).build();
      var _ =
          space
              .recent
              .above(position, query)
              .advance(
                  Slice.unlimited(), (_, tuple, change) -> changes.merge(tuple, change, Long::sum));
      return changes;
    }

    long net(Pattern pattern) {
      var changes = byChannel.computeIfAbsent(pattern.getChannel(), this::changesTo);
      if (changes.isEmpty() || Patterns.isExact(pattern)) {
        return changes.getOrDefault(pattern.getExact(), 0L);
      }
      var matches = Patterns.matcher(pattern);
      long net = 0;
      for (var change : changes.entrySet()) {
        net += matches.test(change.getKey()) ? change.getValue() : 0;
      }
      return net;
    }
  }
}
