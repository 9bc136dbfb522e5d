package dev.fermata.warmup;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Packet;
import dev.fermata.lane.Lane;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Three nodes in memory, and a client that retries across them. */
final class WarmupCluster {
  /** A request to a lane. It must be idempotent. */
  interface Request<T> extends BiConsumer<Lane, Consumer<Outcome<T>>> {}

  /** The data that outlives a node's process. */
  private record Folder(MemoryDisk disk, MemoryRecords records) {}

  static final List<String> NODES = List.of("n1", "n2", "n3");
  static final List<String> PEERS =
      NODES.stream().map(id -> MemoryNode.info(id).getPeer()).toList();

  private static final Lanes LANES = new Lanes(2, 2, 2);
  private static final long ASK_AGAIN_MILLIS = 2_500;

  private final Scheduler time;
  private final RandomGenerator random;
  private final MemoryNetwork network;
  private final Function<Loop, CallTransport> callTransport;
  private final BiFunction<Loop, Logs, Logs> watch;
  private final Map<ByteString, LoadResult> programs = new HashMap<>();
  private final Map<String, Folder> folders = new HashMap<>();
  private final List<MemoryNode> running = new ArrayList<>();
  private int unanswered;

  WarmupCluster(
      Scheduler time,
      Function<Loop, CallTransport> callTransport,
      BiFunction<Loop, Logs, Logs> watch) {
    this.time = time;
    this.random = time.newRandom();
    this.network = new MemoryNetwork(time);
    this.callTransport = callTransport;
    this.watch = watch;
    network.setConditions((_, _, packet) -> carry(packet));
  }

  MemoryNode start(String id) {
    var folder =
        folders.computeIfAbsent(
            id, _ -> new Folder(new MemoryDisk(time.newRandom()), new MemoryRecords()));
    var settings =
        Settings.of(MemoryNode.info(id), PEERS, LANES)
            .withLoader(jar -> programs.computeIfAbsent(jar, LoadResult::of));
    Function<Loop, Logs> logs =
        loop -> watch.apply(loop, new Replicas(id, loop, folder.disk.mount(loop)));
    running.add(new MemoryNode(time, network, settings, folder.records, logs, callTransport));
    return running.getLast();
  }

  /** Stops the node that has run for longest, and so each in the order of {@link #NODES}. */
  void stopOldest(Consumer<MemoryNode> how) {
    how.accept(running.removeFirst());
  }

  MemoryDisk diskOf(String id) {
    return Objects.requireNonNull(folders.get(id)).disk;
  }

  /** Retries a request on random nodes, until one has done it or answers that it is too late. */
  <T> void ask(Request<T> request, Consumer<T> done) {
    unanswered++;
    retry(request, done);
  }

  <T> void ask(Request<T> request) {
    ask(request, _ -> {});
  }

  boolean hasAnsweredAll() {
    return unanswered == 0;
  }

  private <T> void retry(Request<T> request, Consumer<T> done) {
    long givesUpAt = time.millis() + ASK_AGAIN_MILLIS;
    var again = time.after(ASK_AGAIN_MILLIS, () -> retry(request, done));
    Consumer<Outcome<T>> then =
        outcome -> {
          if (time.millis() < givesUpAt && !(outcome instanceof Outcome.Unknown)) {
            again.cancel();
            unanswered--;
            if (outcome instanceof Outcome.Done<T>(var value)) {
              done.accept(value);
            } else if (outcome instanceof Outcome.Refused<T>(var why, var detail)) {
              invariant(why == Outcome.Why.GONE, "the warm-up was refused: %s", detail);
            }
          }
        };
    var node = running.get(random.nextInt(running.size()));
    int lane = random.nextInt(LANES.count());
    node.loops().get(lane).soon(() -> request.accept(node.lane(lane), then));
  }

  /** Serializes and parses each packet, only so that this code is compiled too. */
  private static long[] carry(Packet packet) {
    try {
      var _ = Packet.parseFrom(packet.toByteArray());
      return new long[] {1_000};
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
