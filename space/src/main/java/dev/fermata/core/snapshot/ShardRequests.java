package dev.fermata.core.snapshot;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Sends the requests of one check or read to the shards, and can cancel all that are open. */
final class ShardRequests {

  private final Router router;
  private final Loop loop;

  /** For each open request, a task that cancels the request or its pending retry. */
  private final Map<Long, Runnable> cancellations = new LinkedHashMap<>();

  private long nextNumber;

  ShardRequests(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /** The number of shards. It is less than 1 until the node has joined its cluster. */
  int count() {
    return map().count();
  }

  ShardMap map() {
    return router.shardMap();
  }

  int of(Pattern pattern) {
    return router.shardOf(pattern.getChannel().getKey());
  }

  boolean isFromAnotherHistory(Position position, Position now) {
    return RestoredPositions.isForeign(position, now, router.view());
  }

  boolean isCutOffFrom(int shard) {
    return router.isCutOffFrom(Groups.ofShard(shard));
  }

  boolean isCutOffFromSequencer() {
    return router.isCutOffFrom(Groups.CONTROL);
  }

  /**
   * Sends a request to a shard. If the shard answers that undecided holds are in the way, this
   * calls {@code again} after a backoff, in place of {@code answered}.
   *
   * @param timeoutMillis how much longer the caller waits, or 0 for no limit
   */
  void ask(
      int shard,
      SpaceRequest.Builder request,
      long timeoutMillis,
      Consumer<SpaceResponse> answered,
      Runnable again) {
    long number = nextNumber++;
    Consumer<SpaceResponse> onAnswer =
        answer -> {
          cancellations.remove(number);
          var checked = answer.getChecked();
          if ((checked.getHeldUp() && !checked.getTooCostly()) || answer.getPage().getHeldUp()) {
            afterPause(again);
          } else {
            answered.accept(answer);
          }
        };
    var whole =
        Request.newBuilder()
            .setSpace(request)
            .setTimeoutMillis(timeoutMillis)
            .setShards(request.getRead().getQuery().getEveryKey() ? count() : 0)
            .build();
    var pending =
        router.ask(Groups.ofShard(shard), whole, response -> onAnswer.accept(response.getSpace()));
    cancellations.put(number, pending::cancel);
  }

  /** Runs the task after a backoff, unless all requests are cancelled first. */
  void afterPause(Runnable task) {
    long number = nextNumber++;
    Runnable resume =
        () -> {
          cancellations.remove(number);
          task.run();
        };
    cancellations.put(number, loop.after(loop.timings().rpc().retryPauseMillis, resume)::cancel);
  }

  /** Adds a request that was sent in another way to those that can be cancelled. */
  void track(PendingRequest pending) {
    cancellations.put(nextNumber++, pending::cancel);
  }

  /** Wraps the callback of a request that cannot be withdrawn, so that a cancel lets go of it. */
  <T> Consumer<T> unlessCancelled(Consumer<T> callback) {
    var cancellable = new Callback<>(callback);
    cancellations.put(nextNumber++, cancellable::cancel);
    return cancellable;
  }

  void cancelAll() {
    cancellations.values().forEach(Runnable::run);
    cancellations.clear();
  }
}
