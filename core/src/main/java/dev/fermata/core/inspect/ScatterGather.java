package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Request;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sends one request to every shard, and collects the answers that arrive in time. It does not wait
 * for a shard that is known to be down.
 */
final class ScatterGather {
  /** The answers by shard, and the shards that gave none. */
  record Result(SortedMap<Integer, InspectResponse> answers, List<Integer> silent) {}

  private final Router router;
  private final int shards;
  private final Consumer<Result> then;
  private final SortedMap<Integer, InspectResponse> answers = new TreeMap<>();
  private final SortedMap<Integer, PendingRequest> unanswered = new TreeMap<>();
  private final Loop.Timer deadline;
  private final Loop.Timer check;

  private ScatterGather(Router router, Loop loop, long timeoutMillis, Consumer<Result> then) {
    this.router = router;
    this.shards = router.shardMap().count();
    this.then = then;
    this.deadline = loop.after(timeoutMillis, this::end);
    this.check = loop.every(RpcTimings.TICK_MILLIS, this::endUnlessMoreMayAnswer);
  }

  static void ask(
      Router router,
      Loop loop,
      long timeoutMillis,
      InspectRequest.Builder question,
      Consumer<Result> then) {
    var scatterGather = new ScatterGather(router, loop, timeoutMillis, then);
    var request = Request.newBuilder().setInspect(question).setShards(scatterGather.shards).build();
    IntStream.range(0, scatterGather.shards).forEach(shard -> scatterGather.ask(shard, request));
  }

  private void ask(int shard, Request request) {
    unanswered.put(
        shard,
        router.ask(
            Groups.ofShard(shard),
            request,
            response -> {
              // A shard that has just been split cannot answer for all its keys, and counts as
              // silent.
              if (response.hasInspect()) {
                answers.put(shard, response.getInspect());
              }
              unanswered.remove(shard);
              endUnlessMoreMayAnswer();
            }));
  }

  private void endUnlessMoreMayAnswer() {
    if (unanswered.keySet().stream().allMatch(it -> Outages.isDown(router, Groups.ofShard(it)))) {
      end();
    }
  }

  private void end() {
    deadline.cancel();
    check.cancel();
    unanswered.values().forEach(PendingRequest::cancel);
    var silent = IntStream.range(0, shards).filter(shard -> !answers.containsKey(shard));
    then.accept(new Result(answers, silent.boxed().toList()));
  }
}
