package dev.fermata.replication.store;

import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Chunk;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.Fetch;
import dev.fermata.replication.schema.StateHead;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Serves a replica's saved state to others, one chunk for each request, from a frozen view. */
public final class CopySender {

  private static final class Copy {
    final long number;
    final Disk.View view;
    final StateHead head;
    long beganAt;
    long askedAt;
    boolean busy;
    boolean dropped;

    Copy(long number, Disk.View view, StateHead head) {
      this.number = number;
      this.view = view;
      this.head = head;
    }

    /** Closes the view, or if another thread is reading it, has it closed after that read. */
    void drop() {
      dropped = true;
      if (!busy) {
        view.close();
      }
    }

    void endRead() {
      busy = false;
      if (dropped) {
        view.close();
      }
    }
  }

  private final Host host;
  private final int group;
  private final Supplier<Fences> fences;
  private final Map<String, Copy> copies = new LinkedHashMap<>();

  public CopySender(Host host, int group, Supplier<Fences> fences) {
    this.host = host;
    this.group = group;
    this.fences = fences;
  }

  public void onFetch(String receiver, Fetch fetch) {
    Copy copy = copies.get(receiver);
    if ((copy == null || copy.number != fetch.getCopy()) && fetch.getNumber() == 0) {
      begin(receiver, fetch);
      copy = copies.get(receiver);
    }
    if (copy != null && copy.number == fetch.getCopy() && !copy.busy) {
      serve(receiver, copy, fetch);
    }
  }

  private void begin(String receiver, Fetch first) {
    Disk.View view = host.disk.freezeState(group);
    StateHead head = StateStore.headIn(view, group, host.format);
    if (head == null || !isOfUse(head, first)) {
      view.close();
      return;
    }
    Copy replaced = copies.put(receiver, new Copy(first.getCopy(), view, head));
    if (replaced != null) {
      replaced.drop();
    }
  }

  /** An earlier release gets a later one's state only once it will never lead the group again. */
  private static boolean isOfUse(StateHead head, Fetch first) {
    return head.getApplied().getIndex() >= first.getAtLeast()
        && (head.getFormat() <= first.getFormat()
            || head.getApplied().getFormat() > first.getFormat());
  }

  private void serve(String receiver, Copy copy, Fetch fetch) {
    copy.busy = true;
    copy.askedAt = host.now();
    copy.beganAt = fetch.getNumber() == 0 ? copy.askedAt : copy.beganAt;
    host.loop.offload(
        () -> read(copy, fetch),
        chunk -> {
          if (chunk.isPresent()) {
            host.copies.pace(() -> send(receiver, copy, chunk.get()));
          } else {
            copy.endRead(); // The view stays, for the keys after the damage.
          }
        });
  }

  /** Returns how many bytes it sent. */
  private int send(String receiver, Copy copy, Envelope chunk) {
    copy.endRead();
    if (copy.dropped) {
      return 0;
    }
    var envelope = chunk.toBuilder();
    if (host.enforces(Rule.CHANGES_CARRY_FENCES)) {
      envelope.setFences(fences.get());
    }
    host.send(receiver, group, envelope.build(), true);
    return chunk.getChunk().size();
  }

  /**
   * Runs on another thread. A chunk ends before any damage, and there is none if it would begin
   * with some. The disk reports the damage to the replica separately.
   */
  private Optional<Envelope> read(Copy copy, Fetch fetch) {
    var chunk =
        Chunk.newBuilder()
            .setCopy(copy.number)
            .setNumber(fetch.getNumber())
            .setApplied(copy.head.getApplied())
            .setLineage(copy.head.getLineage())
            .setFormat(copy.head.getFormat())
            .setLast(true);
    long generation = copy.head.getGeneration();
    long[] bytes = {0};
    try {
      copy.view.scan(
          Keys.of(group, generation, fetch.getFrom().toByteArray()),
          Keys.of(group, generation + 1),
          (key, value) -> {
            chunk.addKeys(UnsafeByteOperations.unsafeWrap(Keys.withoutPrefix(key)));
            chunk.addValues(UnsafeByteOperations.unsafeWrap(value));
            bytes[0] += key.length + value.length;
            chunk.setLast(bytes[0] < host.settings.batchBytes());
            return chunk.getLast();
          });
    } catch (Disk.UnreadableException _) {
      if (chunk.getKeysCount() == 0) {
        return Optional.empty();
      }
      chunk.setLast(false);
    }
    byte[] sealed = Checksummed.seal(chunk.build());
    return Optional.of(
        Envelope.newBuilder().setChunk(UnsafeByteOperations.unsafeWrap(sealed)).build());
  }

  /** The index above which some receiver will need the log. */
  public long wantedAbove() {
    return copies.values().stream()
        .mapToLong(copy -> copy.head.getApplied().getIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public void tick() {
    if (!copies.isEmpty()) {
      dropIf(
          copy ->
              host.now() - copy.askedAt
                  > host.timings.raft().copyGraceMillis
                      + CopyReceiver.timeoutAfter(
                          copy.askedAt - copy.beganAt, host.timings.raft()));
    }
  }

  public void close() {
    dropIf(_ -> true);
  }

  private void dropIf(Predicate<Copy> condition) {
    for (var open = copies.values().iterator(); open.hasNext(); ) {
      Copy copy = open.next();
      if (condition.test(copy)) {
        copy.drop();
        open.remove();
      }
    }
  }
}
