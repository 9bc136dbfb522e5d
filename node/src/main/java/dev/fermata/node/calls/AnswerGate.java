package dev.fermata.node.calls;

import static dev.fermata.core.admission.MemoryBudget.Use.ARRIVING_ANSWERS;
import static dev.fermata.core.admission.MemoryBudget.Use.UNLOGGED_ANSWERS;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.http.ClientSession;
import dev.fermata.node.loop.LaneLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds one lane's answers from their first byte until they may go to their homes' logs. It never
 * gives one up, however slowly it comes and however short memory is.
 *
 * <ol>
 *   <li>A call leaves only if the disk has room for what its service may send unasked. Until then
 *       it waits in a {@link RoomQueue}.
 *   <li>An answer is read as fast as it comes: onto the heap while the budget has room, and
 *       otherwise into the {@link Spool}.
 *   <li>One that grows beyond {@link #UNASKED_BYTES} is promised the disk space of the largest
 *       possible. If the node's allowance is all promised, it waits in its service's socket. Each
 *       service may always have one, so that another's stalled answers cannot hold it up.
 *   <li>A whole answer stays where it is until there is room for it on the way to the log.
 * </ol>
 *
 * <p>No wait is circular: a promised answer waits only for its service, and a whole one only for
 * the logs.
 */
final class AnswerGate {
  /** An answer of this size is part of what any call in flight takes, and never waits. */
  static final int UNCHARGED_BYTES = 2 << 10;

  /** Half of HTTP/2's first window, so that a stream is widened before its sender has to stop. */
  static final int UNASKED_BYTES = ClientSession.FIRST_BYTES / 2;

  /** HTTP/2's first window, or the read that passes {@link #UNASKED_BYTES}, and the headers. */
  private static final int RESERVED_BYTES = UNASKED_BYTES + ClientSession.FIRST_BYTES;

  private static final long MILLIS_BETWEEN_MEASUREMENTS = 100;

  /** Larger answers leave half of the way to the log to these, in case their home is down. */
  static final int SMALL_BYTES = 16 << 10;

  private static final int LARGE_ANSWERS_DIVISOR = 2;

  /** Other lanes, the homes and the disk give room back without telling. */
  static final long POLL_MILLIS = 5;

  /** The bytes of one answer. It must be {@linkplain #release released}. */
  final class Buffer {
    private final String service;
    private ByteString onHeap = ByteString.EMPTY;
    private Spool.@Nullable Entry onDisk;
    private int size;
    private int chargedBytes;
    private @Nullable Object reservedFor;
    private boolean asked;
    private boolean promised;

    private Buffer(String service) {
      this.service = service;
    }

    int size() {
      return size;
    }

    /** See {@link AnswerRoom#reserve}. */
    boolean reserve(Object claimant) {
      reservedFor = room.reserve(claimant, RESERVED_BYTES, reservableBytes()) ? claimant : null;
      return reservedFor != null;
    }

    void append(ByteString more) throws IOException {
      size += more.size();
      if (onDisk != null) {
        onDisk.append(more);
      } else if (size <= UNCHARGED_BYTES || charge()) {
        onHeap = onHeap.concat(more);
      } else {
        onDisk = spool.newEntry();
        onDisk.append(onHeap.concat(more));
        leaveHeap();
      }
    }

    private boolean charge() {
      boolean fits = arriving.tryAdd(size - chargedBytes);
      chargedBytes = fits ? size : chargedBytes;
      return fits;
    }

    private void leaveHeap() {
      arriving.add(-chargedBytes);
      chargedBytes = 0;
      onHeap = ByteString.EMPTY;
    }

    /** Whether the rest of the answer must {@link #awaitSpace}. */
    boolean needsSpace() {
      return !asked && size > UNASKED_BYTES;
    }

    /** Calls back when the rest may be read, which is at once unless the disk is short. */
    void awaitSpace(Runnable readOn) {
      asked = true;
      var queue = services.computeIfAbsent(service, _ -> new Service());
      queue.waiting.put(this, readOn);
      promise(queue, room.allowanceBytes());
      pollIfAnyWaits();
    }

    /** The answer is whole. Calls back when it may be read, and go on to its home. */
    void awaitPassage(Runnable pass) {
      var queue = size <= SMALL_BYTES ? wholeSmall : wholeLarge;
      if (size <= UNCHARGED_BYTES) {
        pass.run();
      } else {
        leaveService();
        queue.put(this, pass);
        passWholeAnswers();
        pollIfAnyWaits();
      }
    }

    ByteString read() throws IOException {
      return onDisk == null ? onHeap : onDisk.read();
    }

    /** Gives back all that it holds, and ends its waits with no callback. */
    void release() {
      if (reservedFor != null) {
        room.release(reservedFor, RESERVED_BYTES);
        reservedFor = null;
      }
      if (size <= UNCHARGED_BYTES) {
        return;
      }
      wholeSmall.remove(this);
      wholeLarge.remove(this);
      leaveHeap();
      if (onDisk != null) {
        onDisk.delete();
        onDisk = null;
      }
      if (promised) {
        promised = false;
        room.addPromised(-PendingCall.MAX_ANSWER_BYTES);
        services.computeIfPresent(service, (_, queue) -> queue.withOnePromiseLess());
      }
      leaveService();
    }

    private void leaveService() {
      var queue = asked ? services.get(service) : null;
      if (queue != null && queue.waiting.remove(this) != null && queue.isEmpty()) {
        services.remove(service);
      }
    }
  }

  /** The large answers of one service. */
  private static final class Service {
    final SequencedMap<Buffer, Runnable> waiting = new LinkedHashMap<>();
    int promises;

    boolean isEmpty() {
      return promises == 0 && waiting.isEmpty();
    }

    @Nullable Service withOnePromiseLess() {
      promises--;
      return isEmpty() ? null : this;
    }
  }

  final Spool spool;
  final ArrivedAnswers arrived;
  final ArrivedAnswers.Holder holder;
  private final LaneLoop loop;
  private final MemoryBudget budget;
  private final AnswerRoom room;
  private final MemoryBudget.Account arriving;
  private final MemoryBudget.Account passing;
  private final Map<String, Service> services = new HashMap<>();
  private final SequencedMap<Buffer, Runnable> wholeSmall = new LinkedHashMap<>();
  private final SequencedMap<Buffer, Runnable> wholeLarge = new LinkedHashMap<>();
  private long reservableBytes;
  private long measureAtMillis = Long.MIN_VALUE;
  private boolean pollIsDue;

  AnswerGate(LaneLoop loop, MemoryBudget budget, Spool spool, ArrivedAnswers arrived) {
    this.arrived = arrived;
    this.holder = arrived.newHolder();
    this.loop = loop;
    this.budget = budget;
    this.spool = spool;
    this.room = spool.room;
    this.arriving = budget.open(ARRIVING_ANSWERS);
    this.passing = budget.open(UNLOGGED_ANSWERS);
  }

  Buffer newBuffer(String service) {
    return new Buffer(service);
  }

  private long reservableBytes() {
    if (loop.millis() >= measureAtMillis) {
      measureAtMillis = loop.millis() + MILLIS_BETWEEN_MEASUREMENTS;
      reservableBytes = room.reservableBytes();
    }
    return reservableBytes;
  }

  private void promise(Service service, long allowanceBytes) {
    while (!service.waiting.isEmpty()
        && (service.promises == 0
            || room.promisedBytes() + PendingCall.MAX_ANSWER_BYTES <= allowanceBytes)) {
      var next = service.waiting.pollFirstEntry();
      next.getKey().promised = true;
      service.promises++;
      room.addPromised(PendingCall.MAX_ANSWER_BYTES);
      next.getValue().run();
    }
  }

  private void passWholeAnswers() {
    long share = budget.share(UNLOGGED_ANSWERS);
    pass(wholeSmall, share);
    pass(wholeLarge, share / LARGE_ANSWERS_DIVISOR);
  }

  /** An answer is charged here until its receiver, a task later, has charged it in turn. */
  private void pass(SequencedMap<Buffer, Runnable> whole, long limitBytes) {
    while (!whole.isEmpty() && budget.used(UNLOGGED_ANSWERS) < limitBytes) {
      var next = whole.pollFirstEntry();
      int bytes = next.getKey().size;
      passing.add(bytes);
      next.getValue().run();
      loop.late(() -> passing.add(-bytes));
    }
  }

  private void pollIfAnyWaits() {
    boolean anyWaits =
        !wholeSmall.isEmpty()
            || !wholeLarge.isEmpty()
            || services.values().stream().anyMatch(service -> !service.waiting.isEmpty());
    if (anyWaits && !pollIsDue) {
      pollIsDue = true;
      loop.after(POLL_MILLIS, this::poll);
    }
  }

  private void poll() {
    pollIsDue = false;
    passWholeAnswers();
    long allowanceBytes = room.allowanceBytes();
    List.copyOf(services.values()).forEach(service -> promise(service, allowanceBytes));
    pollIfAnyWaits();
  }
}
