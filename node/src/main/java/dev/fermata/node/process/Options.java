package dev.fermata.node.process;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.shard.Shard;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.node.sandbox.SandboxPool;
import dev.fermata.node.security.TextFiles;
import dev.fermata.node.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A node's command-line options. */
final class Options {
  private static final int MAX_DEFAULT_LANES = 4;

  /** With fewer cores, the warm-up and the JIT compiler would slow the first requests. */
  private static final int MIN_CORES_FOR_WARMUP = 3;

  @Option(
      names = "--id",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The node's permanent name in the cluster.")
  String id = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "The data folder. If it is old, empty or missing, the node catches up.")
  Path data = Path.of("");

  @Option(names = "--host", description = "The name or address at which others reach this node.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "The port of the HTTP API.")
  int port = 7100;

  @Option(names = "--peer-port", description = "The port for other nodes. Default: --port + 1.")
  @Nullable Integer peerPort;

  @Option(
      names = "--reply-address",
      paramLabel = "HOST:PORT",
      description = "Also listens here, for services' replies alone. This may face the internet.")
  @Nullable String replyAddress;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where to listen and connect from, such as 0.0.0.0. Default: --host.")
  @Nullable String bind;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      showDefaultValue = Visibility.NEVER,
      description = "The peer addresses of a few nodes, through which it finds the cluster.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Refuse a data folder of any cluster but this one.")
  @Nullable String clusterId;

  @Option(names = "--zone", description = "A shard's replicas are kept in distinct zones.")
  @Nullable String zone;

  @Option(names = "--zone-file", paramLabel = "FILE", description = "Read the zone from a file.")
  @Nullable Path zoneFile;

  /**
   * Lets a node run programs and serve clients without storing shards. The gain was not measured.
   * It is off because every cluster needs nodes that store. Turn it on for an extra node without a
   * fast, lasting disk. See journal/many-nodes.md.
   */
  @Option(names = "--no-replicas", description = "Hold no replicas.")
  boolean noReplicas;

  /**
   * Keeps other shards' programs off this node's cores. The gain was not measured. It is off so
   * that a spare node can relieve a leader that lags. Turn it on for a node that has no CPU to
   * spare. See journal/many-nodes.md.
   */
  @Option(names = "--no-workflows", description = "Take no workflows from other nodes' shards.")
  boolean noWorkflows;

  @Option(
      names = "--rebuild-after",
      paramLabel = "TIME",
      converter = Durations.class,
      description = "How long a node may be down before its replicas are rebuilt elsewhere.")
  Duration rebuildAfter = Duration.ofMillis(ControlTimings.REBUILD_AFTER_MILLIS);

  /**
   * Lets a cluster go on after most of its nodes have rebooted, where it would wait for an
   * operator. It has no default because only the operator knows a place that all nodes share, so
   * {@code init} insists on it. See journal/proving-disks.md.
   */
  @Option(
      names = "--token-store",
      paramLabel = "URL",
      description = {
        "Where nodes keep the proof that their disks are current: an s3: or file: URL.",
        "Give all nodes the same, apart from their data, and never restore it to an earlier state."
      })
  @Nullable String tokenStore;

  @Option(
      names = "--journal-retention",
      paramLabel = "TIME",
      converter = Durations.class,
      description = "How long a finished workflow's journal is kept, such as 90s, 15m, 6h or 2d.")
  Duration journalRetention = HomePolicy.DEFAULT.journalRetention();

  @Option(
      names = "--outcome-retention",
      paramLabel = "TIME",
      converter = Durations.class,
      description =
          "How long a finished workflow's outcome is kept. After that, a request with its id is refused.")
  Duration outcomeRetention = HomePolicy.DEFAULT.outcomeRetention();

  @Option(
      names = "--scrub-rate",
      paramLabel = "MIB",
      description = "How many MiB a second are read in the background to find damaged files.")
  int scrubMib = 8;

  /**
   * Bounds the disk that finished journals take in a peak. What it saves depends on the load, and
   * was not measured. It is off because journals then go before their time. Turn it on if a peak
   * could fill the disk. See journal/bugs/55-purge-falls-behind.md.
   */
  @Option(
      names = "--journal-retention-bytes",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description =
          "The size limit on each shard's finished journals, such as 500M or 20G. 0 is no limit.")
  long maxJournalBytes;

  /**
   * Bounds the disk that outcomes take in a peak. What it saves was not measured. It is off because
   * outcomes then go before their time, and a late repeat gets 410 in place of its outcome. Turn it
   * on if a peak could fill the disk. See journal/limits/T14-ids-after-the-retention.md.
   */
  @Option(
      names = "--outcome-retention-bytes",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description =
          "The size limit on each shard's outcomes. Each is kept for at least two minutes.")
  long maxOutcomeBytes;

  @Option(
      names = "--change-retention",
      paramLabel = "TIME",
      converter = Durations.class,
      description = "How long the change feed keeps a change. It is at least 45 seconds.")
  Duration changeRetention = Duration.ofMillis(Shard.Settings.DEFAULT_CHANGES.getMillis());

  @Option(
      names = "--change-retention-bytes",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "The size limit on each shard's older changes. 0 is no limit.")
  long maxChangeBytes = Shard.Settings.DEFAULT_CHANGES.getMaxBytes();

  /**
   * Takes programs off their home's leader. No gain was found: on loopback a purchase took 7.8 to
   * 8.0 ms of CPU with it, and 7.5 to 8.4 ms without. It is off because on a real network it adds
   * round trips, and one more node whose death hits the workflow. Turn it on to test that path in a
   * small cluster. See journal/where-programs-run.md.
   */
  @Option(names = "--run-elsewhere", description = "Run workflows away from their home's leader.")
  boolean runElsewhere;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Threads that do the work. Default: one fewer than the cores, up to 4.")
  @Nullable Integer lanes;

  @Option(
      names = "--neighbours",
      paramLabel = "N",
      description =
          "How many other nodes share these cores. Defaults then use only this node's share.")
  int neighbours;

  @Option(
      names = {"--jit-warmup", "--prelude"},
      negatable = true,
      fallbackValue = "true",
      defaultValue = "${env:FERMATA_JIT_WARMUP:-${env:FERMATA_PRELUDE}}",
      showDefaultValue = Visibility.NEVER,
      description = {
        "At the start, practise work and failures, so that real ones run JIT-compiled code.",
        "Default: FERMATA_JIT_WARMUP, or else on with 3 cores or more."
      })
  @Nullable Boolean jitWarmup;

  @Option(
      names = "--sandbox-cpu",
      paramLabel = "TIME",
      converter = Durations.class,
      description =
          "The CPU time that a heavy workflow gets in a child process, before it is paused.")
  Duration sandboxCpu = Duration.ofSeconds(15);

  @Option(
      names = "--sandbox-heap",
      paramLabel = "MIB",
      description =
          "The heap of a sandbox process. Default: a quarter of the node's, from 256 to 1024.")
  @Nullable Integer sandboxHeap;

  @Mixin SecurityOptions securityOptions = new SecurityOptions();
  @Mixin TracingOptions tracing = new TracingOptions();

  @Option(names = "--log", paramLabel = "FILE", description = "Log here, not to standard error.")
  @Nullable Path log;

  /**
   * Gives a log collector fields that it need not parse out of text. It is off because people read
   * text more easily. Turn it on where logs are collected. Nothing was measured, and the journal
   * has no entry on it.
   */
  @Option(names = "--log-json", description = "Log one JSON object a line.")
  boolean logJson;

  /**
   * Adds detail for finding a fault. It is off to keep the log short, so turn it on only while you
   * search. Nothing was measured, and the journal has no entry on it.
   */
  @Option(names = "--verbose", description = "Log debug messages too.")
  boolean verbose;

  String url() {
    return securityOptions.scheme() + "://" + new Address(host, port);
  }

  Address peer() {
    return new Address(host, peerPort == null ? port + 1 : peerPort);
  }

  InetAddress ownAddress() throws IOException {
    return OwnAddress.of(host, bind, seeds);
  }

  /** Returns this node's share of the machine's cores. */
  int cores() {
    return Runtime.getRuntime().availableProcessors() / (Math.max(0, neighbours) + 1);
  }

  Lanes lanes() {
    // One core is left to the log, the collector and RocksDB, or lanes would wait for them.
    int count = lanes == null ? Math.clamp(cores() - 1L, 1, MAX_DEFAULT_LANES) : lanes;
    if (count < 1 || count > Lanes.MAX) {
      throw new IllegalArgumentException("--lanes must be from 1 to " + Lanes.MAX + ".");
    }
    return new Lanes(count, count, count);
  }

  long scrubBytesPerSecond() {
    if (scrubMib < 1) {
      throw new IllegalArgumentException("--scrub-rate must be at least 1.");
    }
    return (long) scrubMib << 20;
  }

  /** Allows two or more if they fit, so that one runaway program does not block all others. */
  SandboxPool.Limits sandboxes(MemoryPlan memory) {
    int count = memory.sandboxes(Math.clamp(cores() / 4, 2, 4));
    return new SandboxPool.Limits(count, memory.sandboxHeapMebibytes(), sandboxCpu);
  }

  MemoryPlan memoryPlan(long limitBytes, long heapBytes) {
    int heap = sandboxHeap == null ? Math.clamp((heapBytes >> 20) / 4, 256, 1024) : sandboxHeap;
    if (heap < 64 || sandboxCpu.toSeconds() < 1) {
      throw new IllegalArgumentException("A sandbox needs at least 64 MiB of heap and 1s of CPU.");
    }
    return new MemoryPlan(limitBytes, heapBytes, lanes().count(), heap);
  }

  boolean runsWarmup() {
    return jitWarmup == null ? cores() >= MIN_CORES_FOR_WARMUP : jitWarmup;
  }

  void checkTokenStore() {
    if (tokenStore == null) {
      return;
    }
    try {
      var _ = StoreClients.open(tokenStore);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--token-store: " + e.getMessage(), e);
    }
    if (tokenStore.startsWith("file:")
        && Path.of(URI.create(tokenStore))
            .normalize()
            .startsWith(data.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "--token-store must be outside --data, or an old copy of that would vouch for itself.");
    }
  }

  private String zone() {
    if (zoneFile == null) {
      return zone == null ? "" : zone;
    }
    if (zone != null) {
      throw new IllegalArgumentException("Give either --zone or --zone-file.");
    }
    try {
      return TextFiles.uncommented(TextFiles.read(zoneFile));
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read --zone-file: " + e.getMessage(), e);
    }
  }

  Settings settings() {
    if (!id.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException("--id may have 1 to 64 letters, digits and any of ._-");
    }
    var self =
        NodeInfo.newBuilder()
            .setId(id)
            .setMaxFormat(Formats.NEWEST)
            .setHttp(url())
            .setPeer(peer().toString())
            .setZone(zone())
            .setWorker(!noWorkflows)
            .setStorage(!noReplicas)
            .build();
    var addresses = seeds.stream().map(seed -> Address.parse(seed).toString()).toList();
    var homes =
        new HomePolicy(
            journalRetention, outcomeRetention, maxJournalBytes, maxOutcomeBytes, runElsewhere);
    var changes =
        ChangeRetention.newBuilder()
            .setMillis(changeRetention.toMillis())
            .setMaxBytes(maxChangeBytes);
    return Settings.of(self, addresses, lanes())
        .withBudgets(Budgets.DEFAULT.withHeapBytes(Runtime.getRuntime().maxMemory()))
        .withRebuildAfterMillis(rebuildAfter.toMillis())
        .withShard(new Shard.Settings(homes).withChanges(changes.build()));
  }
}
