package dev.fermata.core.snapshot;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.KeyRange;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadCursor;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a snapshot. The rows come from a sequence of {@link ShardQuery shard queries},
 * each of which is one query on one shard. Several are sent in parallel, each with a share of the
 * row limit. So a read of a few channels takes one round trip, and a read of many channels does not
 * fetch a full page from each.
 *
 * <p>Once a query of every key has more than a slice to examine, its shards scan side by side, and
 * their rows are taken as they come.
 */
final class PageRead {

  /**
   * For how long after the read's last progress a refused query is sent again. It is the longest
   * wait in a shard's queue, so a query that has waited there in vain is not repeated.
   */
  static final long MAX_REFUSED_MILLIS = Priority.SCAN.maxWaitMillis();

  private static final long NOT_YET = Long.MIN_VALUE;
  private static final int MAX_PARALLEL_QUERIES = 64;

  /** Each of these has its place in the cursor. */
  private static final int MAX_SIDE_BY_SIDE = 16;

  private static final int MAX_BYTES = 8 << 20;

  /** A read that has received less than this is never ended for lack of memory. */
  private static final int SMALL_BYTES = 4 << 10;

  private final ShardRequests shards;
  private final Loop loop;
  private final Sequencer sequencer;
  private final ReadMemory memory;
  private final Party party;
  private final Namespace reader;
  private final List<Query> queries;
  private final int limit;
  private final Consumer<Outcome<Snapshots.Reading>> then;
  private final long deadlineMillis;
  private final Deque<ShardQuery> asked = new ArrayDeque<>();
  private final List<List<Row>> results = new ArrayList<>();
  private Position position = Position.getDefaultInstance();
  private @Nullable ShardQuery unasked;
  private Loop.Timer cutOffCheck;
  private boolean awaitsPosition;
  private boolean isContinued;

  /**
   * A scan of all keys may take any time, so its later pages also use what the change feed keeps.
   */
  private boolean isLaterPage;

  private boolean isFinished;
  private boolean scansSideBySide;
  private long searchingSince;
  private long advancedAt;

  /** The number of shards when the first page of the read began. */
  private int firstMapShards;

  private int room;
  private int bytes;

  /** The size of all pages received from shards, including those that were discarded. */
  private long receivedBytes;

  /** Whether the read has moved past its starting cursor. */
  private boolean hasAdvanced;

  PageRead(
      ShardRequests shards,
      Loop loop,
      Sequencer sequencer,
      ReadMemory memory,
      Party party,
      ReadQueue.Request request,
      long deadlineMillis,
      Consumer<Outcome<Snapshots.Reading>> then) {
    this.shards = shards;
    this.loop = loop;
    this.sequencer = sequencer;
    this.reader = request.reader();
    this.queries = request.queries();
    this.limit = request.limit();
    this.then = then;
    this.memory = memory;
    this.party = party;
    this.deadlineMillis = deadlineMillis;
    this.cutOffCheck = loop.after(loop.timings().request().cutOffCheckMillis, this::checkCutOff);
  }

  /**
   * Starts the read. It fetches a position even for a later page, to verify that the cursor's
   * position is not in the future.
   */
  void start(@Nullable ReadCursor cursor) {
    awaitsPosition = true;
    sequencer.next(
        now -> {
          awaitsPosition = false;
          if (isFinished) {
            return;
          }
          if (shards.count() < 1) {
            giveUp();
          } else if (cursor == null) {
            firstMapShards = shards.count();
            begin(now, firstShardQueryOf(0));
          } else if (cursor.hasPosition()
              && shards.isFromAnotherHistory(cursor.getPosition(), now)) {
            var why =
                "That snapshot is another cluster's, perhaps from before a restore. Leave out"
                    + " \"after\" and \"at\" to start a new one.";
            finish(new Outcome.Refused<>(Outcome.Why.GONE, why));
          } else if (Cursors.isOfAFirstPage(cursor)) {
            startAt(cursor.getPosition(), now);
          } else if (isPossible(cursor, now)) {
            isLaterPage = true;
            isContinued = true;
            firstMapShards = cursor.getShards();
            begin(
                cursor.hasPosition() ? cursor.getPosition() : now,
                new ShardQuery(cursor.getQuery(), cursor.getShard(), cursor.getPartsList()));
          } else if (isFromNewerMap(cursor)) {
            giveUp();
          } else {
            finish(new Outcome.Refused<>(Outcome.Why.INVALID, Cursors.NOT_OURS));
          }
        });
  }

  private void startAt(Position earlier, Position now) {
    if (SerialOrder.isBefore(earlier, now)) {
      isContinued = true;
      firstMapShards = shards.count();
      begin(earlier, firstShardQueryOf(0));
    } else {
      finish(new Outcome.Refused<>(Outcome.Why.INVALID, "That position is in the future."));
    }
  }

  private boolean isPossible(ReadCursor cursor, Position now) {
    return SerialOrder.isBefore(cursor.getPosition(), now)
        && isShard(cursor.getShard(), cursor.getShards())
        && cursor.getPartsCount() > 0
        && cursor.getPartsList().stream().allMatch(it -> isShard(it.getShard(), it.getShards()));
  }

  private boolean isShard(int shard, int of) {
    return shard >= 0 && shard < of && of >= shards.map().initial() && of <= shards.count();
  }

  /** Whether the cursor was made by a node that has heard of a split which this node has not. */
  private boolean isFromNewerMap(ReadCursor cursor) {
    return cursor.getPartsList().stream().anyMatch(part -> part.getShards() > shards.count());
  }

  private void begin(Position at, @Nullable ShardQuery first) {
    position = at;
    unasked = first;
    room = limit;
    bytes = 0;
    hasAdvanced = false;
    advancedAt = loop.millis();
    searchingSince = NOT_YET;
    asked.clear();
    results.clear();
    queries.forEach(_ -> results.add(new ArrayList<>()));
    askMoreShardQueries();
  }

  private void askMoreShardQueries() {
    // A shard parses what arrives before its scheduler sees it, so large queries go a few at a
    // time.
    int queryBytes = 0;
    while (unasked != null && asked.size() < MAX_PARALLEL_QUERIES && !Flows.isLarge(queryBytes)) {
      queryBytes += queries.get(unasked.query).getSerializedSize();
      if (isSplit(unasked)) {
        unasked.follow(shards.map());
      }
      asked.add(unasked);
      boolean asksAllShards = isMerged(unasked);
      unasked = following(unasked);
      if (asksAllShards) {
        break;
      }
    }
    if (asked.isEmpty()) {
      succeed(null);
    }
    asked.forEach(shardQuery -> ask(shardQuery, room / asked.size()));
  }

  /**
   * Sends one shard query. If the page is full it still asks for one row, to learn whether there is
   * a next page.
   */
  private void ask(ShardQuery shardQuery, int rows) {
    if (isSplit(shardQuery)) {
      // The split has changed the sequence of shard queries, so the open ones are sent again.
      shards.cancelAll();
      unasked = rest();
      asked.clear();
      askMoreShardQueries();
      return;
    }
    shardQuery.answer = null;
    shardQuery.askedRows = rows;
    var read =
        Read.newBuilder()
            .setPosition(SerialOrder.previous(position)) // A client may name a commit's own.
            .setQuery(queries.get(shardQuery.query))
            .setLimit(Math.max(rows, 1))
            .setUsesArchive(isLaterPage && queries.get(shardQuery.query).getEveryKey())
            .setParty(party)
            .setReader(reader.stored(""))
            .setAfter(shardQuery.range.getAfter());
    Consumer<Page> onPage = page -> onPage(shardQuery, page);
    Runnable again = () -> ask(shardQuery, rows);
    if (isMerged(shardQuery)) {
      shardQuery.merge = new MergedPage(shards, read.build(), this::millisLeft, onPage, again);
      shardQuery.merge.start();
      return;
    }
    shards.ask(
        shardOf(shardQuery),
        SpaceRequest.newBuilder().setRead(read),
        millisLeft(),
        response -> onPage.accept(response.getPage()),
        again);
  }

  private long millisLeft() {
    return Math.max(1, deadlineMillis - loop.millis());
  }

  /** An ordered query of every key is one shard query, whose pages are merged from all shards. */
  private boolean isMerged(ShardQuery shardQuery) {
    var query = queries.get(shardQuery.query);
    return query.getEveryKey() && Ordering.isIn(query.getPattern());
  }

  private boolean goesShardByShard(ShardQuery shardQuery) {
    return queries.get(shardQuery.query).getEveryKey() && !isMerged(shardQuery);
  }

  private void onPage(ShardQuery shardQuery, Page page) {
    if (page.getOverloaded() && shardQuery == asked.peek()) {
      onFirstRefused(shardQuery);
    } else if (!page.getExpired()) {
      shardQuery.answer = page;
      receivedBytes += page.getSerializedSize();
      memory.add(page.getSerializedSize());
      collect();
      if (!isFinished && memory.isFullBeside(receivedBytes) && receivedBytes > SMALL_BYTES) {
        if (!hasAdvanced) {
          memory.countRefusal();
        }
        endEarly();
      }
    } else if (isContinued) {
      var why =
          "That snapshot is no longer kept. Leave out \"after\" and \"at\" to start a new one.";
      finish(new Outcome.Refused<>(Outcome.Why.GONE, why));
    } else {
      shards.cancelAll();
      start(null);
    }
  }

  /**
   * Sends the first query in line again after a pause, or ends the page. A shard refuses at once
   * while its lane's queue is full, which one read of many shards can cause for an instant. A read
   * that ended then might never get through all of its shards.
   */
  private void onFirstRefused(ShardQuery shardQuery) {
    if (loop.millis() - advancedAt < MAX_REFUSED_MILLIS) {
      shards.afterPause(() -> ask(shardQuery, room));
    } else {
      endEarly();
    }
  }

  /** Adds the answers that have arrived to the page, in the order of their shard queries. */
  private void collect() {
    for (var first = asked.peek(); first != null; first = asked.peek()) {
      var page = first.answer;
      if (first.ended) {
        asked.remove();
      } else if (page == null) {
        collectFromTheOthers();
        return;
      } else {
        // A refused query that was not first in line is sent again, since this read's other queries
        // may have caused the overload.
        if (fits(page)) {
          keep(first, page);
        }
        if (!first.ended) {
          askAgainOrEnd(first);
          collectFromTheOthers();
          return;
        }
      }
    }
    askMoreShardQueries();
  }

  private void collectFromTheOthers() {
    if (!scansSideBySide || isFinished) {
      return;
    }
    for (var other : sideBySide()) {
      var page = other.answer;
      // Asking one may end the page, or replace them all because of a split.
      if (!isFinished && asked.contains(other) && !other.ended && page != null && fits(page)) {
        keep(other, page);
        if (!other.ended) {
          askAgainOrEnd(other);
        }
      }
    }
  }

  private boolean fits(Page page) {
    return !page.getOverloaded() && page.getRowsCount() <= room;
  }

  /** The first shard queries in line. No rows of any later one have been kept. */
  private List<ShardQuery> sideBySide() {
    int query = asked.element().query;
    return asked.stream()
        .limit(scansSideBySide ? MAX_SIDE_BY_SIDE : 1)
        .takeWhile(it -> it.query == query)
        .toList();
  }

  /** The shard query with which the read goes on, if all open ones are dropped. */
  private ShardQuery rest() {
    var begun = sideBySide();
    var parts = new ArrayList<KeyRange>();
    begun.stream().filter(it -> !it.ended).forEach(it -> parts.add(it.range));
    parts.addAll(begun.getLast().laterParts);
    return new ShardQuery(begun.getLast().query, begun.getLast().firstMapShard, parts);
  }

  private void keep(ShardQuery shardQuery, Page page) {
    results.get(shardQuery.query).addAll(page.getRowsList());
    shardQuery.ended = page.getNext().isEmpty();
    shardQuery.goOnAfter(page.getNext());
    scansSideBySide |= !shardQuery.ended && page.getRowsCount() < shardQuery.askedRows;
    hasAdvanced = true;
    advancedAt = loop.millis();
    bytes += page.getSerializedSize();
    room = bytes < MAX_BYTES ? room - page.getRowsCount() : 0;
  }

  private void askAgainOrEnd(ShardQuery shardQuery) {
    if (searchingSince == NOT_YET) {
      searchingSince = loop.millis();
    }
    if (room > 0 && loop.millis() - searchingSince < loop.timings().request().maxPageMillis) {
      ask(shardQuery, room);
    } else {
      endHere();
    }
  }

  /**
   * Ends the page under overload. A large or slow read returns the rows that it has, since they
   * were costly to get. Any other read is refused.
   */
  private void endEarly() {
    if (hasAdvanced && (receivedBytes > SMALL_BYTES || searchingSince != NOT_YET)) {
      endHere();
    } else {
      finish(Snapshots.overloaded());
    }
  }

  private void endHere() {
    var shardQuery = rest();
    var cursor =
        ReadCursor.newBuilder()
            .setPosition(position)
            .setQuery(shardQuery.query)
            .setShard(shardQuery.firstMapShard)
            .setShards(firstMapShards)
            .addParts(shardQuery.range)
            .addAllParts(shardQuery.laterParts);
    succeed(Cursors.text(cursor.build(), queries));
  }

  private boolean isSplit(ShardQuery shardQuery) {
    return goesShardByShard(shardQuery) && !shardQuery.splitOffBy(shards.map()).isEmpty();
  }

  private int shardOf(ShardQuery shardQuery) {
    var query = queries.get(shardQuery.query);
    return query.getEveryKey() ? shardQuery.range.getShard() : shards.of(query.getPattern());
  }

  private @Nullable ShardQuery following(ShardQuery shardQuery) {
    if (!shardQuery.laterParts.isEmpty()) {
      return new ShardQuery(shardQuery.query, shardQuery.firstMapShard, shardQuery.laterParts);
    }
    boolean hasMore = goesShardByShard(shardQuery) && shardQuery.firstMapShard + 1 < firstMapShards;
    return hasMore
        ? ShardQuery.whole(shardQuery.query, shardQuery.firstMapShard + 1, firstMapShards)
        : firstShardQueryOf(shardQuery.query + 1);
  }

  private @Nullable ShardQuery firstShardQueryOf(int index) {
    return index == queries.size() ? null : ShardQuery.whole(index, 0, firstMapShards);
  }

  private void succeed(@Nullable String next) {
    finish(new Outcome.Done<>(new Snapshots.Reading(position, results, next)));
  }

  private void checkCutOff() {
    long left = deadlineMillis - loop.millis();
    if (left <= 0 || isCutOff()) {
      giveUp();
    } else {
      cutOffCheck =
          loop.after(Math.min(left, loop.timings().request().cutOffCheckMillis), this::checkCutOff);
    }
  }

  private boolean isCutOff() {
    return awaitsPosition
        ? shards.isCutOffFromSequencer()
        : asked.stream()
            .anyMatch(
                shardQuery ->
                    shardQuery.merge != null
                        ? shardQuery.merge.isCutOff()
                        : shardQuery.answer == null && shards.isCutOffFrom(shardOf(shardQuery)));
  }

  private void giveUp() {
    finish(
        new Outcome.Unknown<>(
            "The read got no answer in time: a shard or the sequencer may be without a majority."
                + " It changed nothing, so send it again, to any node."));
  }

  private void finish(Outcome<Snapshots.Reading> outcome) {
    isFinished = true;
    memory.add(-receivedBytes);
    cutOffCheck.cancel();
    shards.cancelAll();
    then.accept(outcome);
  }
}
