package dev.fermata.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.Envelope;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share. */
public final class Host {

  public final String self;
  public final Loop loop;
  public final Timings timings;
  public final Disk disk;
  public final Settings settings;

  /** The format that this build writes. */
  public final int format;

  public final LogWriter writer;
  public final CopyBudget copies;
  public final Backlog backlog;

  private Logs.@Nullable Wire wire;
  private @Nullable TokenStore tokenStore;
  private Consumer<ReplicaEvent> counter = _ -> {};

  /** Starts high, so that a time of 0 means long ago. */
  private long now = 1_000_000;

  private long firstHeartbeatAt;

  public Host(String self, Loop loop, Disk disk, Settings settings, int format) {
    this.self = self;
    this.loop = loop;
    this.timings = loop.timings();
    this.disk = disk;
    this.settings = settings;
    this.format = format;
    this.writer = new LogWriter(loop, disk);
    this.backlog = new Backlog(settings);
    this.copies = new CopyBudget(loop, settings.copyBytesPerSecond());
  }

  public void connect(Logs.Wire wire) {
    this.wire = wire;
  }

  public void keepTokensIn(TokenStore store) {
    tokenStore = store;
  }

  public @Nullable TokenStore tokenStore() {
    return tokenStore;
  }

  public void countWith(Consumer<ReplicaEvent> counter) {
    this.counter = counter;
  }

  public void count(ReplicaEvent event) {
    counter.accept(event);
  }

  public void send(String node, int group, Envelope envelope, boolean bulk) {
    send(node, group, envelope.toByteString(), bulk);
  }

  public void send(String node, int group, ByteString envelope, boolean bulk) {
    requireNonNull(wire, "connect comes before open").send(node, group, envelope, bulk);
  }

  /**
   * Milliseconds, counted in ticks. This clock stops while the loop is paused, so that after its
   * own pause a replica reads its pending messages before it suspects any peer.
   */
  public long now() {
    return now;
  }

  public void tick() {
    now += RaftTimings.TICK_MILLIS;
  }

  /**
   * The time until the next heartbeat. All leaders on a loop send theirs in the same tick, so that
   * they share one write to each peer, and one answer. Loops differ in that tick, since a node that
   * is silent for a whole period gets pings as well.
   */
  public long millisUntilHeartbeat() {
    if (firstHeartbeatAt == 0) {
      firstHeartbeatAt = now;
    }
    return RaftTimings.HEARTBEAT_MILLIS - (now - firstHeartbeatAt) % RaftTimings.HEARTBEAT_MILLIS;
  }

  /**
   * Whether to save packets by waiting for a sync that is not strictly needed. They are worth a
   * quick one, and any once the lane lags.
   */
  public boolean isSyncWorthAwaiting() {
    return writer.syncMillis() <= timings.raft().slowSyncMillis || loop.lagMillis() > 0;
  }

  public boolean enforces(Rule rule) {
    return settings.rules().contains(rule);
  }

  /** A number that no other start, copy or generation has. Never 0, and never negative. */
  public long uniqueNumber() {
    return loop.random().nextLong(1, Long.MAX_VALUE);
  }
}
