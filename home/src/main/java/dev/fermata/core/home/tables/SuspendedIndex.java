package dev.fermata.core.home.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Agenda;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Wait;
import dev.fermata.core.tuple.ChannelHashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored indexes of a home's unfinished workflows: by the time at which each next needs its
 * leader, by whether it waits for tuples, and by the channels that it waits on. A new leader reads
 * them a page at a time, so neither its takeover time nor its memory grows with the number of
 * suspended workflows.
 */
public final class SuspendedIndex {
  /** The due time of a workflow that needs its leader now. */
  public static final long NOW = 0;

  private static final long NEVER = -1;
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** The key is a due time and a workflow. The value is empty. */
  private static final Key DUE = Key.of(0x5c);

  /** The key is a workflow. The value is its {@link Wait}. */
  private static final Key WAITS = Key.of(0x5d);

  /** The number of workflows that have not ended. */
  private static final Key RUNNING = Key.of(0x5e);

  /** The key is the hash of a channel, and a workflow that waits on it. The value is empty. */
  private static final Key BY_CHANNEL = Key.of(0x5f);

  /** Bounds what one wait writes. Its further channels are not indexed. */
  private static final int MAX_INDEXED_CHANNELS = 64;

  /** An entry of the index by time. */
  public record Due(long time, String workflow) {}

  private final Store store;
  private long running;
  private boolean runningChanged;

  public SuspendedIndex(Store store) {
    this.store = store;
    running = storedCount();
  }

  public long running() {
    return running;
  }

  public void countRunning(int change) {
    running += change;
    runningChanged = true;
  }

  /** Up to {@code limit} entries that follow {@code after} and are due before a time. */
  public List<Due> due(Due after, long before, int limit) {
    var page = new ArrayList<Due>();
    store.scan(
        successor(dueKey(after.time, after.workflow)),
        DUE.and(before).bytes(),
        (key, _) -> {
          var parts = DUE.partsAfter(key);
          page.add(new Due(parts.number(), new String(parts.raw(), UTF_8)));
          return page.size() < limit;
        });
    return page;
  }

  /** Up to {@code limit} waits of the workflows whose ids follow {@code after}. */
  public List<Wait> waits(String after, int limit) {
    var page = new ArrayList<Wait>();
    long[] bytes = {0};
    store.scan(
        successor(waitKey(after)),
        WAITS.end(),
        (key, value) -> {
          page.add(parseWait(new String(WAITS.partsAfter(key).raw(), UTF_8), value));
          bytes[0] += value.length;
          return page.size() < limit && bytes[0] < MAX_PAGE_BYTES;
        });
    return page;
  }

  /**
   * Up to {@code limit} ids that follow {@code after}, of workflows that wait on a channel with
   * this hash.
   */
  public List<String> waitingOn(int channelHash, String after, int limit) {
    var channel = BY_CHANNEL.and(channelHash);
    var page = new ArrayList<String>();
    store.scan(
        successor(channelKey(channelHash, after)),
        channel.end(),
        (key, _) -> {
          page.add(new String(channel.partsAfter(key).raw(), UTF_8));
          return page.size() < limit;
        });
    return page;
  }

  public Optional<Wait> waitOf(String workflow) {
    return Optional.ofNullable(store.get(waitKey(workflow))).map(it -> parseWait(workflow, it));
  }

  /** Records what a workflow waits for in the space, or with null that it no longer does. */
  public void setWait(
      String workflow, long revision, @Nullable Blocked before, @Nullable Blocked blocked) {
    var dropped = indexedChannels(before);
    for (int channel : indexedChannels(blocked)) {
      if (!dropped.remove(channel)) {
        store.put(channelKey(channel, workflow), new byte[0]);
      }
    }
    dropped.forEach(channel -> store.delete(channelKey(channel, workflow)));
    if (blocked == null) {
      store.delete(waitKey(workflow));
    } else {
      var wait = Wait.newBuilder().setRevision(revision).setBlocked(blocked);
      store.put(waitKey(workflow), wait.build().toByteArray());
    }
  }

  public void moveDue(String workflow, @Nullable Agenda before, @Nullable Agenda after) {
    long from = dueTime(before);
    long to = dueTime(after);
    if (from != to && from != NEVER) {
      store.delete(dueKey(from, workflow));
    }
    if (from != to && to != NEVER) {
      store.put(dueKey(to, workflow), new byte[0]);
    }
  }

  /**
   * Counts one restored workflow. It reads the count from the store, since the restore may have
   * overwritten it.
   */
  public void countRestored() {
    running = storedCount() + 1;
    runningChanged = true;
    save();
  }

  private long storedCount() {
    var stored = store.get(RUNNING.bytes());
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  public void save() {
    if (runningChanged && running == 0) {
      store.delete(RUNNING.bytes());
    } else if (runningChanged) {
      store.put(RUNNING.bytes(), ByteBuffer.allocate(Long.BYTES).putLong(running).array());
    }
    runningChanged = false;
  }

  private static long dueTime(@Nullable Agenda agenda) {
    if (agenda != null && agenda.getActive()) {
      return NOW;
    }
    return agenda == null || agenda.getDeadline() == 0 ? NEVER : agenda.getDeadline();
  }

  private static byte[] dueKey(long time, String workflow) {
    return DUE.and(time).andRaw(workflow.getBytes(UTF_8)).bytes();
  }

  private static Set<Integer> indexedChannels(@Nullable Blocked blocked) {
    var hashes = new TreeSet<Integer>();
    if (blocked != null && blocked.getIndexed()) {
      Stream.concat(blocked.getUntilList().stream(), blocked.getClaimsList().stream())
          .map(claim -> ChannelHashes.of(claim.getPattern().getChannel()))
          .distinct()
          .limit(MAX_INDEXED_CHANNELS)
          .forEach(hashes::add);
    }
    return hashes;
  }

  private static Wait parseWait(String workflow, byte[] value) {
    return Stored.parse(Wait.parser(), value).toBuilder().setWorkflow(workflow).build();
  }

  private static byte[] channelKey(int channelHash, String workflow) {
    return BY_CHANNEL.and(channelHash).andRaw(workflow.getBytes(UTF_8)).bytes();
  }

  private static byte[] waitKey(String workflow) {
    return WAITS.andRaw(workflow.getBytes(UTF_8)).bytes();
  }

  private static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
