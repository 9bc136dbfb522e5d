package dev.fermata.core.snapshot;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole space at one position. A snapshot shows all commits below its position, and no
 * others.
 *
 * <p>This is multiversion reading at a timestamp, as in Spanner's read-only transactions, with a
 * counter in place of clocks. Invariant: a new snapshot's position is fetched after the read began,
 * so it is above every commit that was acknowledged before.
 */
public final class Snapshots {
  /**
   * One page of a read.
   *
   * @param results a list of rows for each query
   * @param next asks for more of the same snapshot; null after the last page
   */
  public record Reading(Position position, List<List<Row>> results, @Nullable String next) {}

  public static final int MAX_ROWS = 10_000;

  /** Backpressure on the sequencer's queue, in which a read stays even after it has timed out. */
  private static final int MAX_READS_AWAITING_POSITIONS = 20_000;

  private final Router router;
  private final Loop loop;
  private final LaneScheduler scheduler;
  private final ReadMemory memory;
  private final Party party;
  private final ReadQueue reads;
  private final Sequencer sequencer;
  private int readsAwaitingPositions;

  public Snapshots(
      Router router, Loop loop, LaneScheduler scheduler, Party party, Sequencer sequencer) {
    this.scheduler = scheduler;
    this.memory = new ReadMemory(scheduler);
    this.router = router;
    this.party = party;
    this.loop = loop;
    this.sequencer = sequencer;
    this.reads = new ReadQueue(loop, scheduler, party, this::readPage);
  }

  /**
   * Finds which of the claims are false at a new position. Waits for as long as that takes.
   *
   * @param tooCostly is called instead if a shard refuses to count what they match
   * @return a task that cancels the check
   */
  public Runnable check(
      List<Claim> claims, BiConsumer<Position, List<Claim>> stale, Runnable tooCostly) {
    var shards = new ShardRequests(router, loop);
    check(shards, claims, stale, tooCostly);
    return shards::cancelAll;
  }

  private void check(
      ShardRequests shards,
      List<Claim> claims,
      BiConsumer<Position, List<Claim>> stale,
      Runnable tooCostly) {
    Runnable again = () -> check(shards, claims, stale, tooCostly);
    sequencer.next(
        shards.unlessCancelled(
            position -> new ClaimCheck(shards, position, claims, stale, tooCostly, again).start()));
  }

  /**
   * Finds whether the claims were all true at an earlier position. The answer is no if a shard
   * cannot tell.
   *
   * @return a task that cancels the check
   */
  public Runnable wereTrueAt(Position position, List<Claim> claims, Consumer<Boolean> then) {
    var shards = new ShardRequests(router, loop);
    Runnable unknown = () -> then.accept(false);
    new ClaimCheck(
            shards, position, claims, (_, stale) -> then.accept(stale.isEmpty()), unknown, unknown)
        .start();
    return shards::cancelAll;
  }

  /**
   * Finds which of the claims are false, for a caller that does not need the position. Claims on a
   * single shard are first checked without fetching one: if they are true whichever of the shard's
   * holds commit, they are true at the latest position.
   *
   * @param lazy whether a busy shard may delay the check a little, to save packets
   * @return a task that cancels the check
   */
  public Runnable verify(
      List<Claim> claims, boolean lazy, Consumer<List<Claim>> stale, Runnable tooCostly) {
    var shards = new ShardRequests(router, loop);
    int shard = onlyShardOf(claims);
    Runnable atPosition = () -> check(shards, claims, (_, found) -> stale.accept(found), tooCostly);
    if (shard < 0) {
      atPosition.run();
      return shards::cancelAll;
    }
    shards.track(
        router.askSpace(
            shard,
            SpaceRequest.newBuilder()
                .setCheck(Check.newBuilder().addAllClaims(claims).setLazy(lazy)),
            0,
            response -> {
              var checked = response.getChecked();
              if (checked.getTooCostly()) {
                tooCostly.run();
              } else if (checked.getHeldUp()) {
                atPosition.run();
              } else if (checked.getStaleCount() == 0) {
                stale.accept(List.of());
              } else {
                stale.accept(checked.getStaleList().stream().map(claims::get).toList());
              }
            }));
    return shards::cancelAll;
  }

  /** The shard of all these claims, or -1 if they have none or several. */
  private int onlyShardOf(List<Claim> claims) {
    int only = -1;
    for (var claim : claims) {
      int shard = router.shardOf(claim.getPattern().getChannel().getKey());
      if (only >= 0 && shard != only) {
        return -1;
      }
      only = shard;
    }
    return only;
  }

  /**
   * Serves a read-only workflow's {@code Find}, from a new snapshot if the workflow has none yet.
   * The answer is empty if the shard no longer keeps the changes since that snapshot.
   *
   * @return a task that cancels the read
   */
  public Runnable find(Find find, Consumer<Optional<Found>> then) {
    var snapshotFind = new SnapshotFind(new ShardRequests(router, loop), loop, find, then);
    if (find.getSnapshot().equals(Position.getDefaultInstance())) {
      sequencer.next(snapshotFind::ask);
    } else {
      snapshotFind.ask(find.getSnapshot());
    }
    return snapshotFind::cancel;
  }

  /** Reads at most {@code limit} rows: of a new snapshot, or of the one that gave {@code after}. */
  public void read(
      Namespace reader,
      List<Query> asked,
      int limit,
      @Nullable String after,
      Consumer<Outcome<Reading>> then) {
    var queries = asked;
    var cursor = after == null ? null : Cursors.parse(after, asked);
    boolean begins = after == null || (cursor != null && Cursors.isOfAFirstPage(cursor));
    // A read ends in the order in which it has begun, even if an upgrade is finished meanwhile.
    if (begins
        ? !ClientQueries.isOrderOn(router.view())
        : cursor == null || !ClientQueries.mayOrderBeOn(router.view())) {
      queries = asked.stream().map(ClientQueries::inEarlierOrder).toList();
      cursor = after == null || begins ? cursor : Cursors.parse(after, queries);
    }
    if (limit < 1 || limit > MAX_ROWS) {
      refuse("The limit must be from 1 to " + MAX_ROWS + ", but is " + limit + ".", then);
    } else if (after != null && cursor == null) {
      refuse(Cursors.NOT_OURS, then);
    } else if (readsAwaitingPositions >= MAX_READS_AWAITING_POSITIONS) {
      scheduler.countRefusal(Priority.READ, Cause.NO_POSITION);
      loop.soon(() -> then.accept(overloaded()));
    } else {
      reads.add(new ReadQueue.Request(reader, queries, limit, cursor), then);
    }
  }

  /** A cursor for the first page of the snapshot at an earlier position. */
  public static String firstPageAt(Position position, List<Query> queries) {
    return Cursors.text(Cursors.firstPageAt(position), queries);
  }

  /** Turns a page's {@code next} into a cursor that goes on from the same row in a new snapshot. */
  public static String atNewSnapshot(String next, List<Query> queries) {
    var cursor = Objects.requireNonNull(Cursors.parse(next, queries));
    return Cursors.text(cursor.toBuilder().clearPosition().build(), queries);
  }

  private void readPage(ReadQueue.Request request, long deadline, Consumer<Outcome<Reading>> then) {
    new PageRead(
            new ShardRequests(router, loop),
            loop,
            this::nextForRead,
            memory,
            party,
            request,
            deadline,
            then)
        .start(request.cursor());
  }

  static Outcome<Reading> overloaded() {
    var why = "The cluster has no room for this read. Send the same request again shortly.";
    return new Outcome.Refused<>(Outcome.Why.OVERLOADED, why);
  }

  private void nextForRead(Consumer<Position> then) {
    readsAwaitingPositions++;
    sequencer.next(
        position -> {
          readsAwaitingPositions--;
          then.accept(position);
        });
  }

  private void refuse(String why, Consumer<Outcome<Reading>> then) {
    loop.soon(() -> then.accept(new Outcome.Refused<>(Outcome.Why.INVALID, why)));
  }
}
