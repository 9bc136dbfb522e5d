package dev.fermata.node.process;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Timings;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import dev.fermata.http.Port;
import dev.fermata.http.Server;
import dev.fermata.lane.Lane;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.Proxies;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.calls.Spool;
import dev.fermata.node.gateway.AccessMode;
import dev.fermata.node.gateway.Gateway;
import dev.fermata.node.gateway.Meters;
import dev.fermata.node.gateway.RequestMemory;
import dev.fermata.node.log.Logging;
import dev.fermata.node.loop.BatchWindow;
import dev.fermata.node.loop.Halt;
import dev.fermata.node.loop.HugePages;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.LanePinning;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.node.sandbox.Containment;
import dev.fermata.node.sandbox.Watchdog;
import dev.fermata.node.security.AuditLogs;
import dev.fermata.node.security.PrivateFolders;
import dev.fermata.node.security.SecurityWatcher;
import dev.fermata.node.storage.Storage;
import dev.fermata.node.tracing.Tracing;
import dev.fermata.node.transport.Address;
import dev.fermata.node.transport.Descriptors;
import dev.fermata.node.transport.Directory;
import dev.fermata.node.transport.Transport;
import dev.fermata.node.warmup.JitWarmup;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.host.TokenStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node: the core's lanes, each wired to its thread, network, logs and call transport. It
 * is never closed. A stop leaves the storage as a crash would, so there is only one recovery path.
 */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long MAX_HAND_OVER_MILLIS = 4_000;
  private static final long MAX_HANG_UP_MILLIS = 100;

  /** The pause between scrubs, so that a small folder is not read continuously. */
  private static final Duration BETWEEN_SCRUBS = Duration.ofSeconds(20);

  /** The wait for replicas to stop cleanly. With every peer up, that takes one round trip. */
  private static final long MAX_REPLICA_STOP_MILLIS = 5_000;

  private static final Duration BETWEEN_FILE_POLLS = Duration.ofSeconds(1);

  private final Options options;
  private final AccessMode accessMode;
  private final AuditLogs auditLogs;
  private final @Nullable Tracing tracing;
  private final Supplier<ServiceCredentials> serviceCredentials;
  private final Directory directory;
  private final NodeState nodeState;
  private final Threads threads;
  private final ReplicaMetrics replicaMetrics;
  private final Containment containment;
  private final StoreClients stores = new StoreClients();
  private final List<Lane> lanes = new ArrayList<>();

  /** One for each lane. There are none for replies unless those have a port of their own. */
  private final List<Server> servers = new ArrayList<>();

  private final List<Server> replyServers = new ArrayList<>();
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private @Nullable HttpCallTransport lastCallTransport;

  /** Runs {@code beforeJoining} at the last moment at which an exit needs no clean stop. */
  Node(Options options, Runnable beforeJoining) throws IOException {
    this.options = options;
    var settings = options.settings();
    options.tracing.check();
    options.checkTokenStore();
    NodeState.checkFormat(settings.self(), name -> Storage.peek(options.data, name));
    var own = options.ownAddress();
    accessMode = options.securityOptions.accessMode(own, options.host);
    boolean hasPeers = !Set.of(settings.self().getPeer()).containsAll(settings.seeds());
    serviceCredentials = options.securityOptions.serviceCredentials(hasPeers, Node::watchFiles);
    var batchWindow = new BatchWindow((double) options.cores() / options.lanes().count());
    // These three steps are independent and take some 100 ms each, so they run in parallel.
    var opening =
        supplyAsync(
            () -> Storage.open(options.data, batchWindow::sleepAfterSync),
            Thread.ofPlatform()::start);
    Thread.ofPlatform().start(Watchdog::prepare);
    var metering = supplyAsync(Meters::new, Thread.ofPlatform()::start);
    threads = new Threads(options.lanes().count(), batchWindow, Halt::because);

    var storage = outcomeOf(opening);
    auditLogs = options.securityOptions.auditLogs(options.data);
    var metrics = new Metrics(outcomeOf(metering).registry());
    replicaMetrics = new ReplicaMetrics(outcomeOf(metering).registry());
    StorageMetrics.register(outcomeOf(metering).registry(), storage);
    containment =
        new Containment(
            options.data, options.sandboxes(planMemory()), outcomeOf(metering).registry());
    settings =
        settings.withShard(
            settings.shard().watchedBy(metrics).withStores(loop -> stores.on((LaneLoop) loop)));
    directory = new Directory(options.id, options.peer());
    nodeState =
        new NodeState(
            settings, Timings.DEFAULT, new SecureRandom().nextLong(), storage, listener(storage));
    nodeState.setWarming(options.runsWarmup());
    tracing = options.tracing.start(options.id, this::clusterId, outcomeOf(metering).registry());
    if (tracing != null) {
      metrics.traceWith(tracing::ended);
    }
    directory.trustViewWhile(nodeState::isViewCurrent);
    if (refusal.isDone()) {
      throw new IllegalStateException(refusal.join());
    }
    var security = accessMode instanceof AccessMode.Locked locked ? locked.security() : null;
    if (security != null) {
      watchFiles(new SecurityWatcher(security, options.host, auditLogs.actions())::poll);
      metrics.watch(security);
    }
    var transport = new Transport(threads, options.lanes(), directory, own, security);
    beforeJoining.run();
    try {
      transport.listen(options.peer().port());
    } catch (IOException e) {
      throw cannotListen(own, options.peer().port(), e);
    }
    for (int lane = 0; lane < options.lanes().count(); lane++) {
      lanes.add(startLane(lane, nodeState, storage, transport));
      metrics.watch(lane, lanes.getLast().scheduler());
    }
    serve(own, outcomeOf(metering));
    metrics.watch(transport);
    metrics.watch(storage);
    metrics.watch(nodeState, lanes.getFirst().admin(), threads.loops().getFirst());
    StealMeter.start(nodeState.routing().measurements()::onSteal);
    storage.scrub(options.scrubBytesPerSecond(), BETWEEN_SCRUBS);
    storage.compactAfter(Shard::lastSweep);
    tuneWhileBusy(batchWindow::isOpen);
    LOG.info("{} is at {}, with {} lanes", options.id, options.url(), lanes.size());
  }

  private void tuneWhileBusy(BooleanSupplier isBusy) {
    HugePages.collapseWhile(isBusy);
    if (options.cores() > lanes.size()) {
      LanePinning.start(
          threads.loops(),
          new LanePinning.Owner(
              options.cores(),
              () -> options.neighbours > 0 && nodeState.isWarming(),
              isBusy,
              () -> {
                PrivateFolders.createOrVerify(PrivateFolders.inSharedMemory());
                return PrivateFolders.inSharedMemory();
              }));
    }
  }

  private static void watchFiles(Runnable poll) {
    Runnable keepPolling =
        () -> {
          while (true) {
            poll.run();
            LockSupport.parkNanos(BETWEEN_FILE_POLLS.toNanos());
          }
        };
    Thread.ofPlatform().daemon().name("file-watcher").start(keepPolling);
  }

  private MemoryPlan planMemory() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var plan = options.memoryPlan(system.getTotalMemorySize(), Runtime.getRuntime().maxMemory());
    if (plan.bytesWith(1) > plan.limitBytes()) {
      LOG.warn(
          "At its peak this node can need {} MiB of memory, and it has {}. Give it more, or fewer"
              + " --lanes, or a smaller heap",
          plan.bytesWith(1) >> 20,
          plan.limitBytes() >> 20);
    }
    return plan;
  }

  private String clusterId() {
    return nodeState.view().getCluster();
  }

  private Lane startLane(int index, NodeState nodeState, Storage storage, Transport transport) {
    var loop = threads.loops().get(index);
    var started = new CompletableFuture<Lane>();
    loop.execute(
        () -> {
          var network = transport.endpoint(index);

          long backlogBytes =
              nodeState.memory().share(MemoryBudget.Use.LOG_BACKLOG) / threads.loops().size();
          var settings = Settings.DEFAULT.withBacklogBytes(backlogBytes);
          var logs = new Replicas(options.id, loop, storage.diskFor(loop), settings);
          logs.countWith(replicaMetrics);
          if (options.tokenStore != null) {
            var tokens =
                new TokenStore(stores.on(loop), options.tokenStore, this::clusterId, options.id);
            logs.keepTokensIn(tokens);
          }
          var http = callTransportFor(loop);
          CallTransport callTransport = tracing == null ? http : tracing.around(http);
          var lane =
              new Lane(
                  nodeState,
                  index,
                  loop,
                  network,
                  logs,
                  callTransport,
                  containment.forLane(loop, threads.loops().size()));
          if (index == 0) {
            lane.announceSuspects(containment.suspects());
          }
          http.shareTokens(lane.router().tokenKeeper()::connect);
          http.watchPeers(() -> lane.router().view().getNodesCount() > 1);
          network.deliverTo(lane);
          started.complete(lane);
        });
    return started.join();
  }

  private HttpCallTransport callTransportFor(LaneLoop loop) {
    lastCallTransport =
        lastCallTransport == null
            ? new HttpCallTransport(
                loop,
                serviceCredentials,
                Proxies.ofThisProcess(),
                shareOfSockets() * threads.loops().size(),
                nodeState.memory(),
                new Spool(options.data),
                nodeState.routing().arrivedAnswers())
            : lastCallTransport.forLane(loop);
    return lastCallTransport;
  }

  private void serve(InetAddress own, Meters meters) throws IOException {
    int replySockets = options.replyAddress == null ? 0 : shareOfSockets() / 2;
    var memory = new RequestMemory(nodeState.memory(), lanes.size());
    meters.watch(nodeState.memory());
    for (int index = 0; index < lanes.size(); index++) {
      var loop = threads.loops().get(index);
      var lane = lanes.get(index);
      meters.watch(index, loop);
      var gateway =
          new Gateway(
              loop,
              accessMode,
              auditLogs,
              lane.clientService(),
              lane.admin(),
              lane.inspector(),
              lane.migrator(),
              lane.triggers(),
              lane.standbyGate(),
              meters,
              memory,
              containment.watchdog()::guard);
      servers.add(gateway.server(shareOfSockets() - replySockets));
      if (replySockets > 0) {
        replyServers.add(gateway.replyServer(replySockets));
      }
    }
    listen(own, options.port, servers);
    if (options.replyAddress != null) {
      var address = Address.parse(options.replyAddress);
      listen(InetAddress.getByName(address.host()), address.port(), replyServers);
    }
  }

  private void listen(InetAddress own, int port, List<Server> servers) throws IOException {
    try {
      Port.open(threads.acceptor(), new InetSocketAddress(own, port), servers);
    } catch (IOException e) {
      throw cannotListen(own, port, e);
    }
  }

  private int shareOfSockets() {
    return Descriptors.forOneLane(threads.loops().size());
  }

  private static IOException cannotListen(InetAddress own, int port, Throwable why) {
    return new IOException(
        "Cannot listen on %s: %s. Stop what uses that port, or choose another with --port."
            .formatted(new Address(own.getHostAddress(), port), why.getMessage()),
        why);
  }

  private static <T> T outcomeOf(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private NodeState.Listener listener(Storage storage) {
    return new NodeState.Listener() {
      private boolean claimed;

      @Override
      public void viewChanged(View view) {
        var cluster = view.getCluster();
        if (options.clusterId == null || options.clusterId.equals(cluster)) {
          if (!claimed) {
            storage.claim(cluster + "/" + options.id);
            claimed = true;
          }
          directory.learn(view);
        } else {
          refused(
              ("%s holds the data of another cluster: %s, where this node belongs to %s. Put the"
                      + " right folder there, or move it away and the node will catch up.")
                  .formatted(options.data, cluster, options.clusterId));
        }
      }

      @Override
      public void refused(String why) {
        refusal.complete(why);
      }
    };
  }

  /** Runs the JIT warm-up in the background. The node is ready when that is over. */
  void warmUp() {
    var parts = new JitWarmup.Parts(auditLogs, meters -> new Metrics(meters.registry()));
    var warmup = new JitWarmup();
    warmup.whenOver(() -> nodeState.setWarming(false));
    var replays = new CompletableFuture<?>[lanes.size()];
    for (int i = 0; i < lanes.size(); i++) {
      var lane = lanes.get(i);
      // A lane queued the replay of its logs when it was made, so a task queued now runs after it.
      replays[i] = on(i, threads.loops().get(i)::soon);
      threads.loops().get(i).execute(() -> lane.ifWarmupIsInTheWay(warmup::giveWay));
    }
    var _ = warmup.start(parts, CompletableFuture.allOf(replays));
  }

  /** Blocks until the node finds that it must not run, and returns the reason. */
  String awaitRefusal() {
    return refusal.join();
  }

  /**
   * Shuts down gracefully: transfers leadership to avoid elections, lets outside calls finish, and
   * stops the replicas. Only once calls can make it take long.
   */
  void shutDown() {
    if (refusal.isDone()) {
      return;
    }
    await(MAX_HAND_OVER_MILLIS, Stream.of(on(0, lanes.getFirst().admin()::handOverLeads)));
    IntStream.range(0, lanes.size())
        .mapToObj(i -> on(i, lanes.get(i)::finishCalls))
        .toList()
        .forEach(CompletableFuture::join);
    await(
        MAX_REPLICA_STOP_MILLIS,
        IntStream.range(0, lanes.size()).mapToObj(i -> on(i, lanes.get(i)::stopReplicas)));
    hangUpOnClients();
    auditLogs.flush();
    if (tracing != null) {
      tracing.flush();
    }
    LOG.info("{} stops", options.id);
    Logging.flush();
  }

  /**
   * Sends clients to other nodes now. The JVM takes 300 ms to exit, in which their connections
   * would stay open and get no answer.
   */
  private void hangUpOnClients() {
    var _ =
        threads
            .acceptor()
            .shutdownGracefully(0, 0, MILLISECONDS)
            .awaitUninterruptibly(MAX_HANG_UP_MILLIS);
    await(
        MAX_HANG_UP_MILLIS,
        IntStream.range(0, lanes.size()).mapToObj(i -> on(i, done -> hangUp(i, done))));
  }

  private void hangUp(int lane, Runnable done) {
    servers.get(lane).closeConnections();
    if (!replyServers.isEmpty()) {
      replyServers.get(lane).closeConnections();
    }
    done.run();
  }

  private CompletableFuture<Boolean> on(int lane, Consumer<Runnable> task) {
    var done = new CompletableFuture<Boolean>();
    threads.loops().get(lane).execute(() -> task.accept(() -> done.complete(true)));
    return done;
  }

  private static void await(long maxMillis, Stream<CompletableFuture<Boolean>> tasks) {
    tasks
        .map(task -> task.completeOnTimeout(false, maxMillis, MILLISECONDS))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
