package dev.fermata.replication.store;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.schema.Chunk;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Fetch;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.StateHead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a copy of another replica's state (Raft's snapshot transfer) into a new generation,
 * beside the state in use. It asks for each chunk after the previous one is written, so a copy of
 * any size needs one chunk of heap.
 *
 * <p>The source may be damaged too. So a repair also has <i>stand-ins</i>, which freeze their
 * states at the same moment, and are asked for any chunk that does not come. Replicas mostly save
 * at the same indexes, since followers take their leader's diffs. If they did not, the copy is
 * tried again.
 *
 * <p>Invariant: the state in use is replaced only by a copy that is complete, and whose chunks are
 * all from states of one {@link Lineage} at the same index.
 */
public final class CopyReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(CopyReceiver.class);

  private static final ByteString LOWEST_BYTE = ByteString.copyFrom(new byte[1]);

  public final String source;

  private final Host host;
  private final int group;
  private final List<String> standIns;
  private final long generation;
  private final Consumer<StateHead> complete;
  private final long beganAt;
  private String lastSender;
  private long asksAllAt;
  private Fetch wanted;
  private Point applied = Point.getDefaultInstance();
  private long lineage;
  private long progressAt;
  private long retryAt;
  private long receivedBytes;
  private boolean writing;
  private boolean ended;

  /**
   * The caller must have taken a slot in the {@code CopyBudget}, which this receiver releases.
   *
   * @param atLeast a source whose state is below this index does not answer
   */
  public CopyReceiver(
      Host host,
      int group,
      String source,
      List<String> standIns,
      long atLeast,
      Consumer<StateHead> complete) {
    this.host = host;
    this.group = group;
    this.source = source;
    this.standIns = standIns;
    this.complete = complete;
    lastSender = source;
    generation = host.uniqueNumber();
    wanted =
        Fetch.newBuilder().setCopy(generation).setAtLeast(atLeast).setFormat(host.format).build();
    beganAt = host.now();
    progressAt = beganAt;
    ask();
  }

  public void onChunk(String sender, ByteString sealed) {
    Chunk chunk = Checksummed.open(sealed.toByteArray(), Chunk.parser());
    if (chunk == null
        || writing
        || chunk.getCopy() != generation
        || chunk.getNumber() != wanted.getNumber()
        || (chunk.getNumber() == 0 && !sender.equals(source))
        // A stand-in may be at another index, and so may a source that has restarted.
        || (chunk.getNumber() > 0 && !isOfTheSameState(chunk))) {
      return;
    }
    applied = chunk.getApplied();
    lineage = chunk.getLineage();
    lastSender = sender;
    if (receivedBytes == 0) {
      LOG.info(
          "Group {}: copying the state at index {} from {}", group, applied.getIndex(), source);
      host.count(ReplicaEvent.COPY_STARTED);
    }
    receivedBytes += sealed.size();
    var changes = new ArrayList<Change>(chunk.getKeysCount());
    for (int i = 0; i < chunk.getKeysCount(); i++) {
      byte[] key = Keys.of(group, generation, chunk.getKeys(i).toByteArray());
      changes.add(new Change.Put(key, chunk.getValues(i).toByteArray()));
    }
    writing = true;
    host.disk.writeState(changes, () -> onWritten(chunk));
  }

  /** The terms can differ only if an operator has trusted the wrong disk. */
  private boolean isOfTheSameState(Chunk chunk) {
    return chunk.getApplied().getIndex() == applied.getIndex()
        && chunk.getApplied().getTerm() == applied.getTerm()
        && chunk.getLineage() == lineage;
  }

  private void onWritten(Chunk chunk) {
    writing = false;
    progressAt = host.now();
    if (ended) {
      return;
    }
    if (chunk.getLast()) {
      var head =
          StateHead.newBuilder()
              .setLineage(lineage)
              .setFormat(chunk.getFormat())
              .setGeneration(generation)
              .setApplied(chunk.getApplied())
              .setCopied(true);
      complete.accept(Lineage.convert(head.build(), host.format));
    } else {
      ByteString next = chunk.getKeysList().getLast().concat(LOWEST_BYTE);
      wanted = wanted.toBuilder().setNumber(chunk.getNumber() + 1).setFrom(next).build();
      ask();
    }
  }

  private void ask() {
    retryAt =
        host.now()
            + Math.clamp(
                (host.now() - progressAt) / 2,
                host.timings.raft().copyRetryMillis,
                host.timings.raft().minCopyTimeoutMillis / 2);
    var fetch = Envelope.newBuilder().setFetch(wanted).build();
    if (host.now() < asksAllAt) {
      host.send(lastSender, group, fetch, false);
      return;
    }
    // Whoever is not asked for long lets its frozen state go.
    asksAllAt = host.now() + host.timings.raft().minCopyTimeoutMillis / 2;
    host.send(source, group, fetch, false);
    standIns.forEach(standIn -> host.send(standIn, group, fetch, false));
  }

  public void tick() {
    if (!writing && host.now() >= retryAt) {
      asksAllAt = 0;
      ask();
    }
  }

  /**
   * How long to wait for the next chunk of a copy that has run for {@code millis}, before
   * restarting it.
   */
  static long timeoutAfter(long millis, RaftTimings timings) {
    return Math.clamp(millis, timings.minCopyTimeoutMillis, timings.maxCopyTimeoutMillis);
  }

  /** Whether the source has sent a chunk. */
  public boolean hasBegun() {
    return receivedBytes > 0;
  }

  public boolean isOfAStateBelow(long index) {
    return hasBegun() && applied.getIndex() < index;
  }

  /** Whether the copy has timed out. With {@code aBetterSource}, a young copy times out sooner. */
  public boolean isStuck(boolean aBetterSource) {
    long taken = progressAt - beganAt;
    long timeout =
        aBetterSource && taken < host.timings.raft().minCopyTimeoutMillis
            ? Math.max(taken, 2 * host.timings.raft().copyRetryMillis)
            : timeoutAfter(taken, host.timings.raft());
    return !writing && host.now() - progressAt > timeout;
  }

  public void finish() {
    end("finished", ReplicaEvent.COPY_FINISHED);
  }

  /** A source that never answered is not reported, since a replica keeps trying such sources. */
  private void end(String how, ReplicaEvent event) {
    ended = true;
    host.copies.stopReceiving();
    if (receivedBytes > 0) {
      LOG.info(
          "Group {}: {} the copy from {}, after {} KiB and {} ms",
          group,
          how,
          source,
          receivedBytes >> 10,
          host.now() - beganAt);
      host.count(event);
    }
  }

  public void abandon() {
    end("abandoned", ReplicaEvent.COPY_ABANDONED);
    host.disk.writeState(List.of(Keys.delete(group, generation, generation + 1)), () -> {});
  }
}
