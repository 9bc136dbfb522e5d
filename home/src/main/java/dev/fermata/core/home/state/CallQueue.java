package dev.fermata.core.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Namespace;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A home's durable index of the calls that wait to be sent, by service and due time, with a count
 * of each kind. It is a transactional outbox: a call enters it in the command that commits its
 * workflow, or that records its failed attempt.
 *
 * <p>Invariant: every undelivered call is either being sent or in this index. Only the counts are
 * in memory, so a backlog costs a leader nothing until it reads the next few calls.
 */
public final class CallQueue {
  /** The kinds of open calls. Their order is stored. */
  public enum Section {
    /** The call waits for its next attempt, and a branch waits for the call. */
    RETRY,
    /**
     * The call waits until its service has room for a first attempt, and a branch waits for the
     * call.
     */
    HELD,
    /**
     * The call is being sent, and a branch waits for it. Such calls are counted, but not indexed.
     */
    SENDING,
    DETACHED_FAILED,
    DETACHED_RETRY,
    DETACHED_SENDING,
    DETACHED_NEW,
    /** Like {@link #RETRY}, for a call that has failed only a few times. */
    EARLY_RETRY,
    /** A confirm or a release. Other calls may be waiting for the locks that it frees. */
    ENDING_NEW,
    ENDING_RETRY,
    /** An ending that is also in {@link #DETACHED_FAILED}, and is sent again all the same. */
    ENDING_REFUSED,
    /** A vote that has said yes, and has no ending yet. These too are only counted. */
    VOTED,
    /** Like {@link #ENDING_REFUSED}, for an {@code onEnd}, which frees no locks. */
    DETACHED_REFUSED,
    /** Its service has said 202, and a branch waits for the answer. These are only counted. */
    ACCEPTED;

    private boolean isIndexed() {
      return this != SENDING && this != VOTED && this != ACCEPTED;
    }
  }

  /**
   * One entry of the index. Its key lacks the section, and contains no secret, so it can serve as a
   * client's cursor.
   */
  public record Item(ByteString key, long due, String workflow, QueuedCall call) {}

  /** A call that waits for another attempt. */
  public record Retry(Section section, long due, String workflow, QueuedCall call, int failures) {}

  /** The home's leader, which is notified of each change while the command is being applied. */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void added(String service, Section section, long due) {}

    /** Follows {@link #added} for a call that waits for its first attempt. */
    default void held(String service, long due, String workflow, QueuedCall call) {}

    /** Follows {@link #added} for a call whose attempt has just failed. */
    default void willRetry(String service, Retry retry) {}

    /** A call has been given to a sender. {@link #removed} follows when that attempt is over. */
    default void sending(String service, ByteString call, IntSupplier requestBytes) {}

    default void removed(String service, ByteString call) {}

    /**
     * A prepare of {@code atCommit} has got a yes. {@link #prepareEnded} follows once its commit is
     * decided.
     */
    default void votedYes(String service, ByteString prepare) {}

    /** A confirm or a release is recorded for an outside service. */
    default void prepareEnded(String service, ByteString prepare, boolean confirmed) {}

    /** An attempt has ended this long after it got its sender: by an answer, error or timeout. */
    default void timed(String service, long millis, boolean failed) {}

    /** A call that was waiting to be sent is no longer wanted. */
    default void cancelled(String service) {}

    /** An attempt has got a 2xx, so long after it got its sender. That is 0 for a 202. */
    default void succeeded(String service, long millis) {}

    /**
     * An attempt has failed, and the report gives the call's new state.
     *
     * @param unavailable true if the service was unavailable, and false if it refused only this
     *     request
     */
    default void failed(CallReport call, boolean unavailable) {}

    /** A deed is not sent, since that could make it twice. It waits for an operator. */
    default void withheld(CallReport call) {}

    default void discarded(CallReport call) {}
  }

  private static final Key INDEX = Key.of(0x70);
  private static final Key COUNTS = Key.of(0x71);
  private static final int SECTIONS = Section.values().length;

  private final Store store;
  private final Predicate<String> isOwnWorkflow;
  private final Map<String, long[]> counts = new HashMap<>();
  private final Set<String> unsaved = new LinkedHashSet<>();
  Listener listener = Listener.NONE;

  CallQueue(Store store, Predicate<String> isOwnWorkflow) {
    this.isOwnWorkflow = isOwnWorkflow;
    this.store = store;
    store.scan(
        COUNTS.bytes(),
        COUNTS.end(),
        (key, value) -> {
          var stored = new long[SECTIONS];
          ByteBuffer.wrap(value).asLongBuffer().get(stored, 0, value.length / Long.BYTES);
          counts.put(COUNTS.partsAfter(key).text(), stored);
          return true;
        });
  }

  public void listen(Listener other) {
    listener = other;
  }

  /** The services that have open calls, or have had some since the last save. */
  public List<String> services() {
    return counts.keySet().stream().sorted().toList();
  }

  public long count(String service, Section section) {
    var found = counts.get(service);
    return found == null ? 0 : found[section.ordinal()];
  }

  /** Visits one service's calls in the order of their due times, from the given time on. */
  public void scan(Section section, String service, long fromDue, Predicate<Item> visitor) {
    var prefix = prefix(section).and(service);
    scan(section, prefix.and(fromDue).bytes(), prefix.end(), visitor);
  }

  /** Visits one service's calls that follow the given one, or all of them. */
  public void scanAfter(
      Section section, String service, @Nullable Item after, Predicate<Item> visitor) {
    var prefix = prefix(section).and(service);
    scan(
        section,
        after == null ? prefix.bytes() : keyAfter(section, after.key),
        prefix.end(),
        visitor);
  }

  private static byte[] keyAfter(Section section, ByteString place) {
    return prefix(section).andRaw(Arrays.copyOf(place.toByteArray(), place.size() + 1)).bytes();
  }

  /**
   * Visits a namespace's calls whose keys follow the given one.
   *
   * @param service a local name, or empty for all
   */
  public void scanAfter(
      Section section,
      Namespace namespace,
      String service,
      ByteString after,
      Predicate<Item> visitor) {
    var prefix =
        service.isEmpty()
            ? prefix(section).andRaw(namespace.stored("").getBytes(UTF_8))
            : prefix(section).and(namespace.searchKey(service));
    var first = service.isEmpty() ? prefix(section).and(namespace.searchKey("")) : prefix;
    var next = keyAfter(section, after);
    var from = Arrays.compareUnsigned(next, first.bytes()) > 0 ? next : first.bytes();
    if (Arrays.compareUnsigned(from, prefix.end()) < 0) {
      // All namespaces end their tickets through one service.
      scan(
          section,
          from,
          prefix.end(),
          item -> !namespace.owns(item.workflow) || visitor.test(item));
    }
  }

  void add(Section section, String service, long due, String workflow, Delivery delivery) {
    change(service, section, 1);
    if (section.isIndexed()) {
      var call = delivery.queued();
      store.put(key(section, service, due, workflow, call.getCall()), call.toByteArray());
    }
    listener.added(service, section, due);
    if (section == Section.HELD) {
      listener.held(service, due, workflow, delivery.queued());
    }
  }

  void remove(Section section, String service, long due, String workflow, ByteString call) {
    change(service, section, -1);
    if (section.isIndexed()) {
      store.delete(key(section, service, due, workflow, call));
    }
    listener.removed(service, call);
  }

  void save() {
    for (var service : unsaved) {
      var current = counts.getOrDefault(service, new long[SECTIONS]);
      if (Arrays.stream(current).allMatch(count -> count == 0)) {
        counts.remove(service);
        store.delete(COUNTS.and(service).bytes());
      } else {
        // Earlier formats lack the later sections, and so their counts.
        int length = SECTIONS;
        while (length > Section.EARLY_RETRY.ordinal() && current[length - 1] == 0) {
          length--;
        }
        var bytes = ByteBuffer.allocate(length * Long.BYTES);
        bytes.asLongBuffer().put(current, 0, length);
        store.put(COUNTS.and(service).bytes(), bytes.array());
      }
    }
    unsaved.clear();
  }

  private void change(String service, Section section, int by) {
    counts.computeIfAbsent(service, _ -> new long[SECTIONS])[section.ordinal()] += by;
    unsaved.add(service);
  }

  private void scan(Section section, byte[] from, byte[] to, Predicate<Item> visitor) {
    var prefix = prefix(section);
    store.scan(
        from,
        to,
        (key, value) -> {
          var parts = prefix.partsAfter(key);
          var _ = parts.text();
          var call = Stored.parse(QueuedCall.parser(), value);
          var place = ByteString.copyFrom(key).substring(prefix.bytes().length);
          var item = new Item(place, parts.number(), parts.text(), call);
          return !isOwnWorkflow.test(item.workflow) || visitor.test(item);
        });
  }

  private static Key prefix(Section section) {
    return INDEX.andRaw(new byte[] {(byte) section.ordinal()});
  }

  private static byte[] key(
      Section section, String service, long due, String workflow, ByteString call) {
    return prefix(section)
        .and(service)
        .and(due)
        .and(workflow)
        .and(IdempotencyKeys.of(call))
        .bytes();
  }
}
