package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends one request to every shard, and collects the answers that arrive in time. */
final class ScatterGather {
  /** The answers by shard, and the shards that gave none. */
  record Result(SortedMap<Integer, InspectResponse> answers, List<Integer> silent) {}

  private final int shards;
  private final Consumer<Result> then;
  private final SortedMap<Integer, InspectResponse> answers = new TreeMap<>();
  private final List<PendingRequest> pendings = new ArrayList<>();
  private final Loop.Timer deadline;
  private int responses;

  private ScatterGather(int shards, Loop loop, long timeoutMillis, Consumer<Result> then) {
    this.shards = shards;
    this.then = then;
    this.deadline = loop.after(timeoutMillis, this::end);
  }

  static void ask(
      Router router,
      Loop loop,
      long timeoutMillis,
      InspectRequest.Builder question,
      Consumer<Result> then) {
    var scatterGather = new ScatterGather(router.shardMap().count(), loop, timeoutMillis, then);
    var request = Request.newBuilder().setInspect(question).setShards(scatterGather.shards).build();
    IntStream.range(0, scatterGather.shards)
        .forEach(shard -> scatterGather.ask(router, shard, request));
  }

  private void ask(Router router, int shard, Request request) {
    pendings.add(
        router.ask(
            Groups.ofShard(shard),
            request,
            response -> {
              // A shard that has just been split cannot answer for all its keys, and counts as
              // silent.
              if (response.hasInspect()) {
                answers.put(shard, response.getInspect());
              }
              if (++responses == shards) {
                end();
              }
            }));
  }

  private void end() {
    deadline.cancel();
    pendings.forEach(PendingRequest::cancel);
    var silent = IntStream.range(0, shards).filter(shard -> !answers.containsKey(shard));
    then.accept(new Result(answers, silent.boxed().toList()));
  }
}
