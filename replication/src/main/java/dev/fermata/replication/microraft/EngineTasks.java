package dev.fermata.replication.microraft;

import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.store.DurableLog;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs MicroRaft's tasks: calls at once, and timers on the loop's tick. */
final class EngineTasks implements RaftNodeExecutor {
  /**
   * MicroRaft's clock runs this many times too fast, because it sets heartbeats in whole seconds.
   */
  static final int TIME_SCALE = (int) (1_000 / RaftTimings.HEARTBEAT_MILLIS);

  /**
   * The election timeout on MicroRaft's clock. Its other timers in milliseconds are all shorter.
   */
  static final long ELECTION_MILLIS = 1000;

  private record Timer(long due, Runnable task) {}

  private final Host host;
  private final DurableLog log;
  private final List<Timer> timers = new ArrayList<>();
  private @Nullable Timer election;
  private boolean leads;
  private int attempts;
  private int termOfLastLeader;
  private long skippedMillis;

  EngineTasks(Host host, DurableLog log) {
    this.host = host;
    this.log = log;
    termOfLastLeader = log.term();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /**
   * Drops the task. MicroRaft submits only its flush, after which a leader would count its whole
   * log as durable. The {@link Engine} tells it how much is.
   */
  @Override
  public void submit(Runnable task) {}

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (unit == TimeUnit.MILLISECONDS && delay >= ELECTION_MILLIS) {
      timers.remove(election);
      election = new Timer(now() + electionMillis(), task);
      timers.add(election);
    } else if (leads && task instanceof HeartbeatTask) {
      timers.add(new Timer(now() + host.millisUntilHeartbeat(), task));
    } else {
      timers.add(new Timer(now() + unit.toMillis(delay) / TIME_SCALE, task));
    }
  }

  /**
   * The election timeout, with jitter and backoff. It is short at first, for a quick failover, and
   * grows with failed rounds so that an election can finish on a slow network or slow disks. A vote
   * takes two syncs in sequence, each of which may wait behind another, and a pre-vote takes none.
   * So it grows until it has time for four syncs on the slowest disk that does not count as hung.
   */
  private long electionMillis() {
    long base = ELECTION_MILLIS / TIME_SCALE;
    long maxFactor = Math.ceilDiv(4 * host.timings.raft().diskStallMillis, base);
    boolean campaigning = log.vote().equals(host.self) && !log.isTermDurable();
    long factor =
        campaigning
            ? Math.min(1L << Math.min(log.term() - termOfLastLeader, Integer.SIZE), maxFactor)
            : 1 + Math.min(attempts++ / 4, 4);
    return factor * host.loop.random().nextLong(base, 2 * base);
  }

  /** Advances this engine's clock. Only timeouts depend on that clock. */
  void skip(long millis) {
    skippedMillis += millis;
  }

  private long now() {
    return host.now() + skippedMillis;
  }

  void runElectionTimer() {
    if (election != null && timers.remove(election)) {
      election.task.run();
    }
  }

  void tick(@Nullable String leader) {
    leads = host.self.equals(leader);
    if (leader != null) {
      attempts = 0;
      termOfLastLeader = log.term();
    }
    for (Timer due = takeDue(); due != null; due = takeDue()) {
      due.task.run();
    }
  }

  private @Nullable Timer takeDue() {
    for (int i = 0; i < timers.size(); i++) {
      if (timers.get(i).due <= now()) {
        return timers.remove(i);
      }
    }
    return null;
  }

  Clock clock() {
    return new Clock() {
      @Override
      public long millis() {
        return now() * TIME_SCALE;
      }

      @Override
      public Instant instant() {
        return Instant.ofEpochMilli(millis());
      }

      @Override
      public ZoneId getZone() {
        return ZoneOffset.UTC;
      }

      @Override
      public Clock withZone(ZoneId zone) {
        return this;
      }
    };
  }
}
