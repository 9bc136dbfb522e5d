package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.port.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the bodies of one fan-out's answers under one key. The store's cost is mostly for each
 * key, and its compactions copy small values again and again, but leave large ones alone.
 *
 * <p>An answer waits for its pack while other calls are being sent. If its workflow is written
 * meanwhile, it has a key of its own until then.
 *
 * <p>Invariant: only commands decide what a pack holds. It never changes, and is deleted with the
 * last of its answers.
 */
final class AnswerPacks {
  /** A larger body is worth a key of its own. */
  private static final int MAX_BODY_BYTES = 8 << 10;

  /** This bounds what the read of one answer costs, and what one answer keeps from deletion. */
  private static final int FULL_BYTES = 32 << 10;

  private final Store store;
  private final String workflow;
  private final List<CallEntry> waiting = new ArrayList<>(0);

  /** How many answers each pack still has, by its number. */
  private final NavigableMap<Integer, Integer> members = new TreeMap<>();

  private int waitingBytes;

  /** The pack that was read last, since a load reads its answers in a row. */
  private byte @Nullable [] lastRead;

  private int lastNumber;

  AnswerPacks(Store store, String workflow) {
    this.store = store;
    this.workflow = workflow;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Lets an answer that is too large for its page wait for a pack, and returns whether it does. */
  boolean offer(CallEntry entry) {
    entry.awaitsPack = entry.bodyBytes() <= MAX_BODY_BYTES;
    add(entry);
    return entry.awaitsPack;
  }

  /** Notes an entry that was read from the store. */
  void add(CallEntry entry) {
    if (entry.awaitsPack) {
      waiting.add(entry);
      waitingBytes += entry.bodyBytes();
    } else if (entry.pack > 0) {
      members.merge(entry.pack, 1, Integer::sum);
    }
  }

  /** The entry is about to lose its answer. */
  void remove(CallEntry entry) {
    if (entry.awaitsPack) {
      waiting.remove(entry);
      waitingBytes -= entry.bodyBytes();
    } else if (entry.pack > 0 && members.merge(entry.pack, -1, Integer::sum) == 0) {
      members.remove(entry.pack);
      store.delete(keyOf(entry.pack));
      forgetLastRead();
    }
    entry.awaitsPack = false;
    entry.pack = entry.packOffset = 0;
  }

  /** Returns the entries that wait no longer. They are in the same order on every replica. */
  List<CallEntry> takeDue(boolean expectsMore) {
    if (waiting.isEmpty() || (expectsMore && waitingBytes < FULL_BYTES)) {
      return List.of();
    }
    var due = new ArrayList<>(waiting);
    due.sort(Comparator.comparingInt(entry -> entry.answeredAs));
    due.forEach(entry -> entry.awaitsPack = false);
    waiting.clear();
    waitingBytes = 0;
    return due;
  }

  /** Stores these entries' bodies, in packs that end with the body that fills them. */
  void put(List<CallEntry> entries, List<ByteString> bodies) {
    for (int from = 0, to = 0; from < entries.size(); from = to) {
      int number = members.isEmpty() ? 1 : members.lastKey() + 1;
      int bytes = 0;
      for (; to < entries.size() && bytes < FULL_BYTES; to++) {
        var entry = entries.get(to);
        entry.pack = number;
        entry.packOffset = bytes;
        entry.storedBytes = bodies.get(to).size();
        bytes += entry.storedBytes;
      }
      var pack = new byte[bytes];
      for (int i = from; i < to; i++) {
        bodies.get(i).copyTo(pack, entries.get(i).packOffset);
      }
      store.put(keyOf(number), pack);
      members.put(number, to - from);
    }
  }

  ByteString bodyOf(CallEntry entry) {
    if (lastRead == null || lastNumber != entry.pack) {
      lastRead = Objects.requireNonNull(store.get(keyOf(entry.pack)));
      lastNumber = entry.pack;
    }
    // A copy, so that whoever keeps one answer does not keep them all.
    return ByteString.copyFrom(lastRead, entry.packOffset, entry.storedBytes);
  }

  void forgetLastRead() {
    lastRead = null;
  }

  /** Packs share a table with single answers, whose numbers are not negative. */
  private byte[] keyOf(int pack) {
    return Table.ANSWERS.key(workflow, -pack);
  }
}
