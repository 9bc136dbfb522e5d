package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryObjects;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of one run, and the network between them. */
public final class SimulatedCluster {
  /** Rewriting a JAR costs more than a whole run, and a program has no state, so runs share it. */
  private static final Map<ByteString, LoadResult> LOADED = new ConcurrentHashMap<>();

  public final World world;
  public final ClusterShape shape;
  public final Links links;
  public final AppliedLog appliedLog;
  public final PurgeLimit purges;
  public final Releases releases;
  public final @Nullable MemoryObjects tokenStore;

  final MemoryNetwork network;
  final Function<Loop, CallTransport> outside;

  private final Map<String, Computer> computers = new LinkedHashMap<>();
  private final List<Computer> twins = new ArrayList<>();
  private final Outages outages;
  private final Bounds bounds;
  private @Nullable MemoryObjects objects;
  private View newest = View.getDefaultInstance();

  /** Starts the machines that the shape asks for. They are in no cluster yet. */
  public SimulatedCluster(World world, ClusterShape shape, Function<Loop, CallTransport> outside) {
    this(world, shape, outside, Formats.NEWEST);
  }

  /** The same, with the release of this format. */
  public SimulatedCluster(
      World world, ClusterShape shape, Function<Loop, CallTransport> outside, int format) {
    this.world = world;
    this.releases = new Releases(world, format);
    this.shape = shape;
    this.bounds = shape.bounds();
    this.outside = outside;
    this.purges = new PurgeLimit();
    this.links = new Links(world);
    this.appliedLog = new AppliedLog(world, purges, releases);
    this.network = new MemoryNetwork(world.scheduler);
    this.outages = new Outages(this);
    this.tokenStore =
        shape.hasTokenStore()
            ? new MemoryObjects(world.scheduler, world.scheduler.newRandom())
            : null;
    network.setConditions(links);
    links.impose(this::checkSize);
    for (int n = 0; n < shape.stores() + shape.workers(); n++) {
      addMachine(n < shape.stores());
    }
    all().forEach(Computer::start);
  }

  /** The store of its archive. */
  public MemoryObjects objects() {
    if (objects == null) {
      objects = new MemoryObjects(world.scheduler, world.scheduler.newRandom());
    }
    return objects;
  }

  /** Given an origin, the cluster waits to be loaded from that backup. */
  public void bootstrap(Clients clients, @Nullable Origin origin) {
    bootstrap(clients, shape.shards(), origin);
  }

  public void bootstrap(Clients clients, int shards, @Nullable Origin origin) {
    clients.<String>expectSuccess(
        "the founding",
        (lane, then) -> lane.admin().bootstrap(addresses(), shards, shape.replicas(), origin, then),
        _ -> {});
  }

  /** A new machine, which has not been started. */
  public Computer addMachine(boolean storage) {
    var computer = new Computer("n" + (computers.size() + 1), storage, this);
    computers.put(computer.id, computer);
    return computer;
  }

  /** A second computer with a node's id and a blank disk, which has not been started. */
  public Computer addTwin(Computer original) {
    var twin = new Computer(original.id, original.info.getStorage(), this);
    twins.add(twin);
    return twin;
  }

  /** Ends a twin's process, and returns its machine. */
  public Computer.Machine removeTwin(Computer twin) {
    twins.remove(twin);
    return twin.leaveMachine();
  }

  /** All that a client may happen to ask. */
  List<Computer> allAndTwins() {
    return twins.isEmpty() ? all() : Stream.concat(all().stream(), twins.stream()).toList();
  }

  /** Whether the node runs on any machine. */
  boolean isUp(Computer node) {
    return node.isUp() || twins.stream().anyMatch(twin -> twin.id.equals(node.id) && twin.isUp());
  }

  /** Those that are up or will be again. */
  public List<Computer> all() {
    return computers.values().stream().filter(computer -> !computer.isRetired()).toList();
  }

  public Computer get(String id) {
    return Objects.requireNonNull(computers.get(id));
  }

  public List<String> addresses() {
    return all().stream().map(computer -> computer.info.getPeer()).toList();
  }

  /** The highest number that a group has so far. */
  public int lastGroup() {
    return Math.max(shape.shards(), view().getGroupsCount() - 1);
  }

  /** The newest view that any node has been seen with. */
  public View view() {
    computers.values().forEach(computer -> notice(computer.view()));
    twins.forEach(twin -> notice(twin.view()));
    return newest;
  }

  void notice(View view) {
    if (view.getVersion() > newest.getVersion()) {
      newest = view;
    }
  }

  public List<Computer> replicasOf(int group) {
    return view().getGroups(group).getReplicasList().stream().map(this::get).toList();
  }

  /** Those that believe that they lead the group. */
  public List<Computer> leadersOf(int group) {
    return all().stream()
        .filter(computer -> computer.replicaOf(group).filter(WatchedMachine::isLeading).isPresent())
        .toList();
  }

  /** Tells the history where a key lies. */
  public void placeKey(String key) {
    outages.place(false, key, key);
  }

  /** Tells the history where a workflow's home lies, given its name there and its id. */
  public void placeHome(String workflow) {
    outages.place(true, workflow, workflow);
  }

  void onStarted(Computer computer) {
    world.trace(() -> computer + " starts");
    outages.end();
    outages.begin();
  }

  void onStopped(Computer computer) {
    world.trace(() -> computer + " stops");
    outages.begin();
  }

  LoadResult load(ByteString jar) {
    var loadResult = LOADED.computeIfAbsent(jar, LoadResult::of);
    return shape.checkpointsAlways() && loadResult instanceof LoadResult.Accepted(var program)
        ? new LoadResult.Accepted(program.resumingAtEveryWait())
        : loadResult;
  }

  private long[] checkSize(String from, String to, Packet packet, long[] delaysMicros) {
    if (!bounds.allows(packet)) {
      world.fail(
          Check.BOUNDS,
          "%s sent %s %d bytes: %.200s"
              .formatted(from, to, packet.getSerializedSize(), TraceFormat.of(packet)));
    }
    return delaysMicros;
  }
}
