package dev.fermata.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.Envelope;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share. */
final class Host {
  static final long TICK_MILLIS = 25;

  /** How long a leader or a follower may be silent before it is taken for dead. */
  static final long TIMEOUT_MILLIS = 600;

  final String self;
  final Loop loop;
  final Disk disk;
  final Settings settings;
  final LogWriter writer;
  final CopyBudget copies;

  private Logs.@Nullable Wire wire;
  private long entriesApplied;

  /** Starts high, so that a time of 0 means long ago. */
  private long now = 1_000_000;

  Host(String self, Loop loop, Disk disk, Settings settings) {
    this.self = self;
    this.loop = loop;
    this.disk = disk;
    this.settings = settings;
    this.writer = new LogWriter(loop, disk);
    this.copies = new CopyBudget(loop, settings.copyBytesPerSecond());
  }

  void connect(Logs.Wire wire) {
    this.wire = wire;
  }

  void send(String node, int group, Envelope envelope, boolean bulk) {
    send(node, group, envelope.toByteString(), bulk);
  }

  void send(String node, int group, ByteString envelope, boolean bulk) {
    requireNonNull(wire, "connect comes before open").send(node, group, envelope, bulk);
  }

  /**
   * Milliseconds, counted in ticks. They stand still while the loop does, so that after a pause of
   * its own a replica reads its mail before it suspects anyone else.
   */
  long now() {
    return now;
  }

  void tick() {
    now += TICK_MILLIS;
  }

  void onApplied() {
    entriesApplied++;
  }

  boolean needsPractice() {
    return entriesApplied < settings.practiceEntries();
  }

  boolean enforces(Rule rule) {
    return settings.rules().contains(rule);
  }

  /** A number that no other start, copy or generation has. Never 0, and never negative. */
  long uniqueNumber() {
    return loop.random().nextLong(1, Long.MAX_VALUE);
  }
}
