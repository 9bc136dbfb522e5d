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
 * for a shard that is known to be down. If a shard has split meanwhile, it asks all shards again.
 */
final class ScatterGather {
  /** The answers by shard, and the shards that gave none. */
  record Result(SortedMap<Integer, InspectResponse> answers, List<Integer> silent) {}

  private final Router router;
  private final InspectRequest question;
  private final Consumer<Result> then;
  private final SortedMap<Integer, InspectResponse> answers = new TreeMap<>();
  private final SortedMap<Integer, PendingRequest> unanswered = new TreeMap<>();
  private final Loop.Timer deadline;
  private final Loop.Timer check;
  private int shards;

  /** Whether a shard has refused the request, since it knows of more shards than were asked. */
  private boolean metSplit;

  private ScatterGather(
      Router router,
      Loop loop,
      long timeoutMillis,
      InspectRequest question,
      Consumer<Result> then) {
    this.router = router;
    this.question = question;
    this.then = then;
    this.deadline = loop.after(timeoutMillis, this::end);
    this.check = loop.every(RpcTimings.TICK_MILLIS, this::advance);
  }

  static void ask(
      Router router,
      Loop loop,
      long timeoutMillis,
      InspectRequest.Builder question,
      Consumer<Result> then) {
    new ScatterGather(router, loop, timeoutMillis, question.build(), then).askAll();
  }

  private void askAll() {
    unanswered.values().forEach(PendingRequest::cancel);
    answers.clear();
    metSplit = false;
    shards = router.shardMap().count();
    var request = Request.newBuilder().setInspect(question).setShards(shards).build();
    IntStream.range(0, shards).forEach(shard -> ask(shard, request));
  }

  private void ask(int shard, Request request) {
    unanswered.put(
        shard,
        router.ask(
            Groups.ofShard(shard),
            request,
            response -> {
              if (response.hasInspect()) {
                answers.put(shard, response.getInspect());
              }
              metSplit |= response.getShards() > shards;
              unanswered.remove(shard);
              advance();
            }));
  }

  private void advance() {
    if (metSplit) {
      // Otherwise this node's view still lacks the new shard, and a later tick looks again.
      if (router.shardMap().count() > shards) {
        askAll();
      }
    } else if (unanswered.keySet().stream().allMatch(this::isDown)) {
      end();
    }
  }

  private boolean isDown(int shard) {
    return Outages.isDown(router, Groups.ofShard(shard));
  }

  private void end() {
    deadline.cancel();
    check.cancel();
    unanswered.values().forEach(PendingRequest::cancel);
    var silent = IntStream.range(0, shards).filter(shard -> !answers.containsKey(shard));
    then.accept(new Result(answers, silent.boxed().toList()));
  }
}
