package dev.fermata.core.feed;

import static dev.fermata.core.tuple.SerialOrder.isBefore;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.ChangePage;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page of the change feed, in rounds. A round asks every shard of one map for its next
 * changes, and keeps those below the lowest position up to which all the answers are complete.
 *
 * <p>That position serves as the resolved timestamp does in CockroachDB's changefeeds. Invariant: a
 * page never holds a commit unless every earlier change of its channel is in that page or before
 * it.
 */
final class ChangeMerge {
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MIN_SHARD_BYTES = 16 << 10;

  /**
   * The order of deltas within a commit. It does not depend on the shards, so it is the same before
   * and after a split.
   */
  private static final Comparator<Delta> TAKES_FIRST =
      Comparator.comparing((Delta delta) -> delta.getChange() > 0)
          .thenComparing(delta -> delta.getChannel().getKey())
          .thenComparing(Delta::getTuple, ByteString.unsignedLexicographicalComparator());

  private final ChangeFeed feed;
  private final Loop loop;
  private final ChangeFeed.Request request;
  private final long deadlineMillis;
  private final Consumer<Outcome<ChangeFeed.Page>> then;
  private final List<AppliedCommit> commits = new ArrayList<>();

  /** The position of the read; null until the sequencer has answered. */
  private @Nullable Position now;

  /** The page has every change up to and including this position. */
  private Position covered;

  private final Map<Integer, PendingRequest> unanswered = new LinkedHashMap<>();
  private final NavigableMap<Position, AppliedCommit> round = new TreeMap<>(SerialOrder::compare);
  private final List<Integer> refused = new ArrayList<>();
  private Request roundRequest = Request.getDefaultInstance();
  private int askedTogether;
  private Position roundUntil = Position.getDefaultInstance();

  /** Where the last round ended. The commit there is the only large one that a round may bring. */
  private Position next = Position.getDefaultInstance();

  private Loop.Timer pause = () -> {};
  private Loop.Timer cutOffCheck;
  private long gatheringSince;
  private long changes;
  private long pageBytes;
  private long receivedBytes;
  private boolean finished;

  ChangeMerge(
      ChangeFeed feed,
      ChangeFeed.Request request,
      long deadlineMillis,
      Consumer<Outcome<ChangeFeed.Page>> then) {
    this.feed = feed;
    this.loop = feed.loop;
    this.request = request;
    this.deadlineMillis = deadlineMillis;
    this.then = then;
    this.covered = request.after();
    this.cutOffCheck = loop.after(loop.timings().request().cutOffCheckMillis, this::checkCutOff);
  }

  void start(Position position) {
    if (finished) {
      return;
    }
    now = position;
    var view = feed.router.view();
    if (RestoredPositions.mayBeLost(request.after(), position, view)) {
      var backup = SerialOrder.text(view.getOrigin().getPosition());
      var began = view.hasOrigin() ? "restored from a backup at " + backup : "founded empty";
      finish(
          ChangeFeed.gone(
              "This cluster was %s, and does not continue the history of %s."
                  .formatted(began, SerialOrder.text(request.after()))));
    } else if (isBefore(request.after(), position)) {
      beginRound(position);
    } else {
      var why = "\"after\" lies in the future, so it is not a position of this cluster.";
      finish(new Outcome.Refused<>(Why.INVALID, why));
    }
  }

  /** Each shard is asked for twice its share, since the changes are seldom spread evenly. */
  private void beginRound(Position position) {
    int shards = feed.router.shardMap().count();
    var read =
        ReadChanges.newBuilder()
            .setChannel(request.channel())
            .setReader(request.reader().stored(""))
            .setAfter(covered)
            .setPosition(position)
            .setLimit(Math.ceilDiv(2 * request.limit(), shards))
            .setMaxBytes(Math.max(MAX_PAGE_BYTES / shards, MIN_SHARD_BYTES));
    if (shards > 1) {
      read.setLargeCommit(next);
    }
    var asked =
        Request.newBuilder()
            .setSpace(SpaceRequest.newBuilder().setReadChanges(read))
            .setShards(shards)
            .setTimeoutMillis(Math.max(1, deadlineMillis - loop.millis()))
            .build();
    round.clear();
    roundUntil = position;
    roundRequest = asked;
    ask(IntStream.range(0, shards).boxed().toList(), position);
  }

  private void ask(List<Integer> shards, Position position) {
    refused.clear();
    askedTogether = shards.size();
    for (int shard : shards) {
      unanswered.put(
          shard,
          feed.router.ask(
              Groups.ofShard(shard),
              roundRequest,
              response -> onPage(shard, response.getSpace().getChanges(), position)));
    }
  }

  /**
   * Shards that share a lane can crowd each other out, so those are asked again while any is
   * served.
   */
  private void onAnswered(Position position) {
    if (!unanswered.isEmpty()) {
      return;
    }
    if (refused.isEmpty()) {
      endRound(position);
    } else if (refused.size() < askedTogether) {
      ask(List.copyOf(refused), position);
    } else {
      endEarly(ChangeFeed.overloaded());
    }
  }

  private void onPage(int shard, ChangePage page, Position position) {
    unanswered.remove(shard);
    if (page.hasHorizon()) {
      var after = SerialOrder.text(request.after());
      var horizon = SerialOrder.text(page.getHorizon());
      endEarly(
          ChangeFeed.gone(
              "The changes after %s are no longer kept. Shard %d has those after %s."
                  .formatted(after, shard, horizon)));
    } else if (page.getOverloaded()) {
      refused.add(shard);
      onAnswered(position);
    } else if (isOutOfMemory()) {
      endEarly(ChangeFeed.overloaded());
    } else if (page.getHeldUp() || !page.hasUntil()) {
      // The shard may have split, so the whole round is repeated with the newest map.
      cancelRound();
      pause = loop.after(loop.timings().rpc().retryPauseMillis, () -> beginRound(position));
    } else {
      receivedBytes += page.getSerializedSize();
      feed.gatheredBytes += page.getSerializedSize();
      roundUntil = SerialOrder.earlier(roundUntil, page.getUntil());
      page.getCommitsList().forEach(it -> round.merge(it.getPosition(), it, ChangeMerge::join));
      onAnswered(position);
    }
  }

  private void endRound(Position position) {
    for (var commit : round.headMap(roundUntil).values()) {
      covered = SerialOrder.previous(commit.getPosition());
      if (isFull() && mayEndHere()) {
        succeed();
        return;
      }
      var deltas = commit.getDeltasList().stream().sorted(TAKES_FIRST).toList();
      commits.add(commit.toBuilder().clearDeltas().addAllDeltas(deltas).build());
      changes += deltas.size();
      pageBytes += commit.getSerializedSize();
    }
    covered = roundUntil.equals(position) ? position : SerialOrder.previous(roundUntil);
    next = roundUntil;
    gatheringSince = gatheringSince == 0 ? loop.millis() : gatheringSince;
    boolean slow = loop.millis() - gatheringSince > loop.timings().request().maxPageMillis;
    boolean enough = isFull() || (slow && !commits.isEmpty());
    if (covered.equals(position) || (enough && mayEndHere())) {
      succeed();
    } else {
      beginRound(position);
    }
  }

  private boolean isFull() {
    return changes >= request.limit() || pageBytes >= MAX_PAGE_BYTES;
  }

  /**
   * Whether the page may end at {@code covered}. A page shows only commits below its {@code next},
   * and the following page begins above that. So {@code next} must not be the position of one of
   * the channel's commits.
   */
  private boolean mayEndHere() {
    return commits.isEmpty() || isBefore(commits.getLast().getPosition(), covered);
  }

  private boolean isOutOfMemory() {
    return feed.gatheredBytes - receivedBytes > feed.scheduler.budgets().readBytes();
  }

  /**
   * Returns the commits of the earlier rounds, if there are any, and otherwise the problem. The
   * next page will then meet the problem.
   */
  private void endEarly(Outcome<ChangeFeed.Page> problem) {
    if (!commits.isEmpty() && mayEndHere()) {
      succeed();
    } else {
      finish(problem);
    }
  }

  private void checkCutOff() {
    long left = deadlineMillis - loop.millis();
    boolean cutOff =
        now == null
            ? feed.router.isCutOffFrom(Groups.CONTROL)
            : unanswered.keySet().stream()
                .anyMatch(shard -> feed.router.isCutOffFrom(Groups.ofShard(shard)));
    if (left > 0 && !cutOff) {
      cutOffCheck =
          loop.after(Math.min(left, loop.timings().request().cutOffCheckMillis), this::checkCutOff);
    } else if (!cutOff && commits.isEmpty() && isBefore(request.after(), covered)) {
      succeed(); // No match yet, but return the progress, so that a long search can finish.
    } else {
      endEarly(
          new Outcome.Unknown<>(
              "The read got no answer in time: a shard or the sequencer may be without a majority."
                  + " It changed nothing, so send it again, to any node."));
    }
  }

  private void succeed() {
    finish(new Outcome.Done<>(new ChangeFeed.Page(commits, covered)));
  }

  private void finish(Outcome<ChangeFeed.Page> outcome) {
    finished = true;
    feed.gatheredBytes -= receivedBytes;
    cutOffCheck.cancel();
    pause.cancel();
    cancelRound();
    then.accept(outcome);
  }

  private void cancelRound() {
    unanswered.values().forEach(PendingRequest::cancel);
    unanswered.clear();
  }

  private static AppliedCommit join(AppliedCommit part, AppliedCommit other) {
    return part.toBuilder().addAllDeltas(other.getDeltasList()).build();
  }
}
