package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ChangePage;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.ChangeScan;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves checks and reads at a position. Each is answered only once this replica's leadership has
 * been confirmed since it arrived, as in Raft's read index.
 *
 * <p>Each read is recorded in the {@link TimestampCache}, so a hold that is granted later commits
 * above the read's position. Invariant: every commit that belongs in the snapshot is already
 * applied or held here. So a reader waits only for the overlapping holds that exist when it
 * arrives, and never makes a writer wait. A page of one key waits only for their decisions, and not
 * for those to be logged here.
 */
final class SnapshotReader {

  private static final int MAX_WAITING = 50_000;

  private static final Page PAGE_REFUSED = Page.newBuilder().setOverloaded(true).build();
  private static final ChangePage CHANGES_REFUSED =
      ChangePage.newBuilder().setOverloaded(true).build();

  /**
   * The work of building one page.
   *
   * @param slice does some of the work, and returns the page once it is finished
   * @param refusal the reply under overload
   */
  private record Scan<P>(
      LongUnaryOperator awaitedUpTo,
      Namespace reader,
      Party party,
      Query query,
      long deadline,
      Supplier<@Nullable P> slice,
      Consumer<P> reply,
      P refusal) {}

  /** One try at a read. It answers and returns 0, or returns the number of a hold to wait for. */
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
              deadlines.timings().shard().heldUpReadMillis,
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
  private final Consumer<Query> buildIndex;
  private final Consumer<Runnable> confirm;

  /** The positions of the commits that are not applied yet, by the number of their hold. */
  private final Map<Long, Position> decisions = new HashMap<>();

  private final Map<Long, Set<Waiting>> byHold = new HashMap<>();
  private int waiting;
  private boolean closed;

  SnapshotReader(
      Space space,
      DeadlineQueue deadlines,
      LaneScheduler scheduler,
      TimestampCache timestampCache,
      Consumer<Query> buildIndex,
      Consumer<Runnable> confirm) {
    this.buildIndex = buildIndex;
    this.confirm = confirm;
    this.scheduler = scheduler;
    this.space = space;
    this.deadlines = deadlines;
    this.timestampCache = timestampCache;
  }

  void check(Check check, Consumer<Checked> reply) {
    if (!check.hasPosition()) {
      confirm.accept(() -> reply.accept(checkNow(check)));
      return;
    }
    timestampCache.checked(check);
    startOnceConfirmed(
        mark -> tryCheck(check, mark, reply),
        () -> reply.accept(Checked.newBuilder().setHeldUp(true).build()));
  }

  void read(Read read, long timeoutMillis, Consumer<Page> reply) {
    timestampCache.read(read);
    LongPredicate known = PageBuilder.usesDecisions(read) ? decisions::containsKey : _ -> false;
    scan(
        new Scan<>(
            mark -> space.holds.youngestOverlapping(read.getQuery(), mark, known),
            Namespace.of(read.getReader()),
            read.getParty(),
            read.getQuery(),
            deadline(timeoutMillis),
            slicesOf(read),
            reply,
            PAGE_REFUSED),
        () -> reply.accept(Page.newBuilder().setHeldUp(true).build()));
  }

  private Supplier<@Nullable Page> slicesOf(Read read) {
    var budgets = scheduler.budgets();
    if (Ordering.isIn(read.getQuery().getPattern())) {
      Runnable wantsIndex = () -> buildIndex.accept(read.getQuery());
      return new SortedPageBuilder(space, read, budgets, decisions, wantsIndex)::advance;
    }
    var builder = new PageBuilder(space, read, budgets, decisions);
    if (!Indexer.isLookUp(read)) {
      return builder::advance;
    }
    return () -> {
      var page = builder.advance();
      // An index costs each put a write, so it is built only if most of a slice was read in vain.
      if (page != null
          && !page.getNext().isEmpty()
          && page.getRowsCount() < Math.min(read.getLimit(), budgets.sliceTuples() / 2)) {
        buildIndex.accept(read.getQuery());
      }
      return page;
    };
  }

  /** A page of the change feed is a read of every key of its channel. */
  void readChanges(ReadChanges read, long timeoutMillis, Consumer<ChangePage> reply) {
    Runnable heldUp = () -> reply.accept(ChangePage.newBuilder().setHeldUp(true).build());
    if (!space.recent.archive.isOn()) {
      heldUp.run();
      return;
    }
    timestampCache.read(read);
    var budgets = scheduler.budgets();
    var bounded =
        read.toBuilder()
            .setLimit(Math.min(read.getLimit(), budgets.sliceTuples()))
            .setMaxBytes(Math.min(read.getMaxBytes(), budgets.sliceBytes()));
    var changes = new ChangeScan(space.recent, bounded.build());
    var query = Patterns.everyKeyOf(read.getChannel());
    scan(
        new Scan<>(
            mark -> space.holds.youngestOverlapping(query, mark),
            Namespace.of(read.getReader()),
            Party.CLIENTS,
            query,
            deadline(timeoutMillis),
            () -> changes.advance(new Slice(budgets.sliceTuples(), budgets.sliceBytes())),
            reply,
            CHANGES_REFUSED),
        heldUp);
  }

  /**
   * Calls back once the present holds that change what the pattern matches have ended, or have
   * taken too long.
   */
  void afterHolds(Pattern pattern, Runnable then) {
    start(space.holds.lastNumber(), onceUnheld(pattern, then), then);
  }

  /**
   * Calls back once the pattern's tuples show every commit that was acknowledged before. A commit
   * that they do not show is ordered after all of those.
   */
  void afterEarlierCommits(Pattern pattern, Runnable then, Runnable heldUp) {
    timestampCache.readNow(pattern.getChannel());
    startOnceConfirmed(onceUnheld(pattern, then), heldUp);
  }

  private Attempt onceUnheld(Pattern pattern, Runnable then) {
    var query = Query.newBuilder().setPattern(pattern).build();
    return mark -> {
      long awaited = space.holds.youngestOverlapping(query, mark);
      if (awaited == 0) {
        then.run();
      }
      return awaited;
    };
  }

  /** Whether any hold changes what the pattern matches. */
  boolean isHeld(Pattern pattern) {
    var query = Query.newBuilder().setPattern(pattern).build();
    return space.holds.youngestOverlapping(query, space.holds.lastNumber()) != 0;
  }

  boolean hasWaiting() {
    return waiting > 0;
  }

  void close() {
    closed = true;
  }

  /** Learns of a commit, which its home has logged. */
  void commits(Hold hold, Position position) {
    decisions.put(hold.number(), position);
    wakeReadersOf(hold);
  }

  void released(Hold hold) {
    decisions.remove(hold.number());
    wakeReadersOf(hold);
  }

  /** The other members may wait for a dead shard. The rest of a large commit waits for nothing. */
  void releasedShare(Hold share) {
    if (share.isCombined()) {
      wakeReadersOf(share);
    }
  }

  private void wakeReadersOf(Hold hold) {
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

  private void startOnceConfirmed(Attempt attempt, Runnable giveUp) {
    long mark = space.holds.lastNumber();
    confirm.accept(() -> start(mark, attempt, giveUp));
  }

  /**
   * Tries a read, and makes it wait for the youngest overlapping hold if there is one. Holds end
   * roughly in order, so a reader is seldom woken twice.
   */
  private void start(long mark, Attempt attempt, Runnable giveUp) {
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

  private long deadline(long timeoutMillis) {
    return deadlines.millis()
        + (timeoutMillis == 0 ? deadlines.timings().shard().heldUpReadMillis : timeoutMillis);
  }

  private void scan(Scan<?> scan, Runnable giveUp) {
    startOnceConfirmed(
        mark -> {
          long awaited = scan.awaitedUpTo.applyAsLong(mark);
          if (awaited == 0) {
            sliceSoon(scan);
          }
          return awaited;
        },
        giveUp);
  }

  /**
   * Schedules the next slice. Whatever commits meanwhile is above the read's position, and is
   * undone with the other later commits.
   */
  private <P> void sliceSoon(Scan<P> scan) {
    scheduler
        .tenantOfRequest(scan.reader, scan.party)
        .submit(
            Priority.SCAN.readBy(scan.party),
            ChannelHashes.of(scan.query),
            Math.max(1, scan.deadline - deadlines.millis()),
            scan.query.getSerializedSize(),
            permit -> {
              permit.release();
              if (closed) {
                return;
              }
              var page = scan.slice.get();
              if (page == null) {
                sliceSoon(scan);
              } else {
                scan.reply.accept(page);
              }
            },
            _ -> scan.reply.accept(scan.refusal));
  }

  /**
   * Checks claims without a position. Each claim must be true, or false, whichever holds commit.
   * Otherwise the answer is "held up".
   */
  Checked checkNow(Check check) {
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
    if (check.hasUnchangedSince() && mayHaveChanged(check)) {
      reply.accept(Checked.newBuilder().setHeldUp(true).build());
      return 0;
    }
    var later = new Later(check.getPosition());
    var checked = Checked.newBuilder();
    for (int i = 0; i < check.getClaimsCount(); i++) {
      var pattern = check.getClaims(i).getPattern();
      var claimed = Bounds.of(check.getClaims(i));
      // A hash cannot be bounded while holds may change it.
      var possible =
          pattern.hasUnlessHash()
              ? new Bounds(0, 1)
              : space.holds.possible(pattern).plus(-later.net(pattern));
      if (!claimed.includesAll(possible) && !claimed.includesNone(possible)) {
        var query = Query.newBuilder().setPattern(pattern).build();
        long awaited = space.holds.youngestOverlapping(query, mark);
        if (awaited != 0) {
          return awaited;
        }
        possible = Bounds.exactly(later.countWithout(pattern));
      }
      if (!claimed.includesAll(possible)) {
        checked.addStale(i);
      }
    }
    reply.accept(checked.build());
    return 0;
  }

  private boolean mayHaveChanged(Check check) {
    var later = new Later(check.getUnchangedSince());
    return !space.recent.reachBackTo(check.getUnchangedSince())
        || check.getClaimsList().stream()
            .anyMatch(claim -> !later.changesTo(claim.getPattern().getChannel()).isEmpty());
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

    /** The pattern's count with these changes undone. */
    long countWithout(Pattern pattern) {
      if (!pattern.hasUnlessHash()) {
        return space.channels.count(pattern) - net(pattern);
      }
      var matches = Patterns.matcher(pattern);
      var changed = new MultisetHash();
      for (var change :
          byChannel.computeIfAbsent(pattern.getChannel(), this::changesTo).entrySet()) {
        if (matches.test(change.getKey())) {
          changed.add(change.getKey(), change.getValue());
        }
      }
      return space.channels.hash(pattern).minus(changed).countFor(pattern);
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
