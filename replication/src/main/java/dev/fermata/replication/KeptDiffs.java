package dev.fermata.replication;

import com.google.protobuf.ByteString;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Envelope;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Sends lost diffs again to replicas whose states are damaged. Those may be unable to apply the log
 * instead, and a repair can piece together only states that are at one index. Diffs are kept only
 * while some replica asks for them.
 */
final class KeptDiffs {
  private static final long MAX_BYTES = 8 << 20;

  /** More than are made between two requests, and fewer than their receiver can hold. */
  private static final int MAX_SENT_AT_ONCE = 3;

  private final Host host;
  private final int group;
  private final NavigableMap<Long, ByteString> byFrom = new TreeMap<>();
  private long bytes;
  private long keepsUntil;
  private long asksAt;

  KeptDiffs(Host host, int group) {
    this.host = host;
    this.group = group;
  }

  /** Asks, now and then, for the diffs that follow this replica's damaged state. */
  void ask(List<String> others, long savedIndex) {
    if (host.now() >= asksAt) {
      asksAt = host.now() + host.timings.raft().copyRetryMillis;
      var request = Envelope.newBuilder().setWantsDiffsFrom(savedIndex).build();
      others.forEach(other -> host.send(other, group, request, false));
    }
  }

  void onRequest(String asker, long from) {
    keepsUntil = host.now() + host.timings.raft().minCopyTimeoutMillis;
    if (byFrom.containsKey(from)) {
      byFrom.tailMap(from).values().stream()
          .limit(MAX_SENT_AT_ONCE)
          .forEach(diff -> host.send(asker, group, diff, true));
    }
  }

  void onMade(long from, ByteString diff) {
    if (host.now() < keepsUntil && byFrom.putIfAbsent(from, diff) == null) {
      bytes += diff.size();
    }
  }

  void tick() {
    while (bytes > (host.now() < keepsUntil ? MAX_BYTES : 0)) {
      bytes -= byFrom.pollFirstEntry().getValue().size();
    }
  }
}
