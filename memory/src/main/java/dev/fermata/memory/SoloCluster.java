package dev.fermata.memory;

import dev.fermata.core.cluster.Settings;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.shard.Shard;
import dev.fermata.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A bootstrapped cluster of one node and any number of shards: the real core, in virtual time. */
public final class SoloCluster {
  private static final String NODE = "n1";
  private static final long TIMEOUT_MILLIS = 120_000;

  private final Scheduler scheduler;
  private final List<SoloLogs> logs = new ArrayList<>();
  private final MemoryNode node;

  public SoloCluster(long seed, int shards, Function<Loop, CallTransport> callTransport) {
    this(seed, shards, Shard.Settings.DEFAULT, callTransport);
  }

  public SoloCluster(
      long seed, int shards, Shard.Settings shard, Function<Loop, CallTransport> callTransport) {
    this(seed, shards, it -> it.withShard(shard), callTransport);
  }

  public SoloCluster(
      long seed,
      int shards,
      UnaryOperator<Settings> change,
      Function<Loop, CallTransport> callTransport) {
    this(seed, shards, change, callTransport, _ -> Isolation.NONE);
  }

  public SoloCluster(
      long seed,
      int shards,
      UnaryOperator<Settings> change,
      Function<Loop, CallTransport> callTransport,
      Function<Loop, Isolation> isolation) {
    var self = MemoryNode.info(NODE);
    var settings = change.apply(Settings.of(self, List.of(), Lanes.ONE));
    scheduler = new Scheduler(seed);
    var network = new MemoryNetwork(scheduler);
    node =
        new MemoryNode(
            scheduler,
            network,
            settings,
            new MemoryRecords(),
            this::logs,
            callTransport,
            isolation);
    this.<String>done(then -> lane().admin().bootstrap(List.of(self.getPeer()), shards, 1, then));
  }

  private SoloLogs logs(Loop loop) {
    logs.add(new SoloLogs(NODE, loop));
    return logs.getLast();
  }

  /** Shows every command to the observer as it is proposed. */
  public void onProposal(Consumer<Object> observer) {
    logs.forEach(each -> each.onProposal(observer));
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public MemoryNode node() {
    return node;
  }

  public Lane lane() {
    return node.lane(0);
  }

  /** Every shard gets a new leader, which knows only what was committed. */
  public void failOver() {
    logs.forEach(SoloLogs::failOver);
  }

  /** Starts something that calls back, and lets time pass until it has. */
  public <T> T await(Consumer<Consumer<T>> start) {
    return scheduler.await(TIMEOUT_MILLIS, start);
  }

  /** Like {@link #await}, for a request that must succeed. */
  public <T> T done(Consumer<Consumer<Outcome<T>>> start) {
    return switch (await(start)) {
      case Outcome.Done<T>(var value) -> value;
      case Outcome.Refused<T>(var why, var detail) ->
          throw new AssertionError("Refused as " + why + ": " + detail);
      case Outcome.Unknown<T>(var detail) -> throw new AssertionError(detail);
    };
  }
}
