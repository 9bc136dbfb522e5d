package dev.fermata.core.backup;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a shard's log at a position of the serial order, for a backup or for the archive. A cut is
 * opened on every shard, then its position is taken, and then it is sealed on every shard.
 *
 * <p>Invariant: the state at a cut's opening and its sealed tail together have every commit below
 * the position, none above it, and nothing that a workflow did on seeing one above it.
 */
public final class Cuts {
  /** The shard, as a cut uses it. */
  public interface Host {
    /** Until {@link #end}, a commit that gets a hold here fetches its position after that grant. */
    void begin();

    void end();

    /**
     * Calls back once all that has been proposed so far is applied, and no workflow can still end
     * at an earlier position without an attempt.
     */
    void fence(Runnable applied);

    /** Returns a test of whether all the attempts and holds that are open now have ended. */
    BooleanSupplier openCommitsAreOver();

    /** Hurries those commits if answers wait for the seal, and returns when to test again. */
    long hurryForMillis();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Cuts.class);

  /** One cut. It is open until it has been sealed or abandoned. */
  public final class Cut {
    private LogTail tail = new LogTail();
    private Optional<List<ByteString>> sealed = Optional.empty();
    private boolean hasPosition;

    /** Calls back with the commands of the tail, or with nothing if the cut is abandoned. */
    public void seal(Position position, Consumer<Optional<List<ByteString>>> then) {
      hasPosition = true;
      endOnceAllHavePositions();
      host.fence(() -> sealOnce(host.openCommitsAreOver(), position, then));
    }

    private void sealOnce(
        BooleanSupplier ready, Position position, Consumer<Optional<List<ByteString>>> then) {
      if (open.contains(this) && ready.getAsBoolean()) {
        sealed = Optional.of(tail.below(position).stream().map(Command::toByteString).toList());
        abandon();
      }
      if (open.contains(this)) {
        loop.after(host.hurryForMillis(), () -> sealOnce(ready, position, then));
      } else {
        then.accept(sealed);
      }
    }

    /** Stops collecting its tail. A seal that has been made stands. */
    public void abandon() {
      memory.add(-tail.bytes());
      tail = new LogTail();
      open.remove(this);
      endOnceAllHavePositions();
    }
  }

  private final int shard;
  private final Host host;
  private final Loop loop;
  private final List<Cut> open = new ArrayList<>();

  /** A tail grows until its seal, which waits for the other shards and for the open commits. */
  private final MemoryBudget.Account memory;

  private boolean begun;

  public Cuts(int shard, Host host, Loop loop, MemoryBudget budget) {
    this.memory = budget.open(MemoryBudget.Use.OPEN_CUTS);
    this.shard = shard;
    this.host = host;
    this.loop = loop;
  }

  /** Opens a cut after the last command that has been applied. */
  public Cut open() {
    begun = true;
    host.begin();
    open.add(new Cut());
    return open.getLast();
  }

  /** Meanwhile each command that is proposed must carry its leader's latest position. */
  public boolean anyIsOpen() {
    return !open.isEmpty();
  }

  /** Must be given each command that the shard applies. */
  public void applied(Command command, Object result) {
    for (int i = open.size() - 1; i >= 0; i--) {
      var cut = open.get(i);
      long before = cut.tail.bytes();
      cut.tail.note(command, result);
      memory.add(cut.tail.bytes() - before);
      if (memory.isExhausted()) {
        LOG.info(
            "Shard {} gives up a recovery point after {} KiB of log, for lack of memory",
            shard,
            cut.tail.bytes() >> 10);
        cut.abandon();
      }
    }
  }

  public void close() {
    begun = false;
    List.copyOf(open).forEach(Cut::abandon);
  }

  private void endOnceAllHavePositions() {
    if (begun && open.stream().allMatch(cut -> cut.hasPosition)) {
      begun = false;
      host.end();
    }
  }
}
