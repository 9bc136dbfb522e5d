package dev.fermata.replication.store;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.LogBudget;
import dev.fermata.replication.disk.Value;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Mark;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StopToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's term, vote, standing and entries. A change is visible at once and durable later, so
 * anything that needs it to be durable must go through {@link #whenDurable}.
 */
public final class DurableLog {

  /** For a lagging replica, the log may always grow to this many times its usual size. */
  private static final long MIN_GROWTH = 256;

  /** On a full disk it may shrink to this part of that size, which a follower still needs. */
  private static final long MAX_SHRINKING = 8;

  /** The changes of one turn, on their way to the disk. */
  private static final class Write {
    final List<Change> changes = new ArrayList<>(2);
    final List<Runnable> waiters = new ArrayList<>(2);
    long since;
    long bytes;
    long last;
    long seals;
    int term;
    Standing standing = Standing.LOST;
    Fences fences = Fences.getDefaultInstance();
    boolean handedOver;
  }

  public final CommandAge commandAge;

  private final Host host;
  private Runnable watcher = () -> {};
  private final int group;
  private final Runnable afterSync;
  private final LogHead.Builder head;
  private final RecentEntries recent = new RecentEntries();
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final long start;
  private long serial;
  private long durableIndex;
  private long sealedIndex;
  private int durableTerm;
  private Standing durableStanding;
  private Fences durableFences;
  private long unsyncedBytes;
  private long appendedAt;
  private boolean closed;

  /** Takes over a log whose entries above its commit index are {@code tail}. */
  DurableLog(Host host, int group, LogHead head, List<Entry> tail, Runnable afterSync) {
    this.host = host;
    this.group = group;
    this.afterSync = afterSync;
    this.head = head.toBuilder();
    commandAge = new CommandAge(host.loop, head.getCommit());
    start = host.uniqueNumber();
    Mark onMachine = host.disk.mark(group);
    serial = Math.max(head.getMark().getSerial(), onMachine == null ? 0 : onMachine.getSerial());
    durableIndex = head.getLast();
    durableTerm = head.getTerm();
    durableStanding = head.getStanding();
    durableFences = fences();
    recent.restartAt(head.getCommit() + 1);
    tail.forEach(recent::add);
  }

  public int term() {
    return head.getTerm();
  }

  /** The node that this replica voted for in this term, or an empty string. */
  public String vote() {
    return head.getVote();
  }

  public Standing standing() {
    return head.getStanding();
  }

  /** Like {@link #standing}, but proven only once that would survive a crash. */
  public Standing durableStanding() {
    return isProven() ? durableStanding : standing();
  }

  public boolean isProven() {
    return standing() == Standing.PROVEN;
  }

  public long incarnation() {
    return head.getIncarnation();
  }

  public Fences fences() {
    return head.getFences();
  }

  /** The lowest incarnation of a node that still counts. */
  public long fenceOf(String node) {
    return fences().getLowestOrDefault(node, 0);
  }

  public boolean areFencesDurable() {
    return durableFences.equals(fences());
  }

  /** The log holds the entries above this index. */
  public long floor() {
    return head.getFloor();
  }

  public long commit() {
    return head.getCommit();
  }

  public long last() {
    return head.getLast();
  }

  public int lastTerm() {
    return head.getLastTerm();
  }

  /** The last entry's index and term, as an election compares them. */
  public Candidacy end() {
    return Candidacy.newBuilder().setLast(last()).setLastTerm(lastTerm()).build();
  }

  /** Where this replica's log ended when it last left the group. See {@link Tombstones}. */
  public Candidacy tombstone() {
    return head.getTombstone();
  }

  /** The head to keep if the log is erased now. */
  public LogHead remains() {
    return Tombstones.after(head);
  }

  public long durableIndex() {
    return durableIndex;
  }

  /**
   * Has a later write follow the durable entries, and returns how far one has. Damage to the very
   * last write looks like a power cut before its sync, and so would go unnoticed.
   */
  public long seal() {
    if (sealedIndex < durableIndex && (writes.isEmpty() || writes.getLast().seals < durableIndex)) {
      write();
    }
    return sealedIndex;
  }

  public boolean isTermDurable() {
    return durableTerm == term();
  }

  public long unsyncedBytes() {
    return unsyncedBytes;
  }

  /** Whether a change has waited so long for the disk that this replica counts as down. */
  public boolean isStalled() {
    return !writes.isEmpty()
        && host.now() - writes.getFirst().since > host.timings.raft().diskStallMillis;
  }

  /** Makes sure that a write is under way, so that a disk that hangs shows it. */
  public void testDisk() {
    if (writes.isEmpty()) {
      write();
    }
  }

  /**
   * The entries on the heap, which include every entry that is not yet both applied and durable.
   */
  public RecentEntries recent() {
    return recent;
  }

  /**
   * Reads up to a batch of durable entries, on any thread. Stops at an entry that is damaged or has
   * just been trimmed.
   */
  public List<Entry> read(long first, long last) {
    var entries = new ArrayList<Entry>();
    long[] bytes = {0};
    host.disk
        .log()
        .scan(
            Keys.of(group, first),
            Keys.of(group, last + 1),
            (key, value) -> {
              Entry entry = Checksummed.open(value, Entry.parser());
              if (entry == null
                  || Keys.number(key) != first + entries.size()
                  || (!entries.isEmpty() && entry.getPriorTerm() != entries.getLast().getTerm())) {
                return false;
              }
              entries.add(entry);
              bytes[0] += value.length;
              return bytes[0] < host.settings.batchBytes();
            });
    return entries;
  }

  /** Writes the head and the entries on the heap again, after the disk has lost some records. */
  public void rewriteRecent() {
    Write write = write();
    for (long index = last(); index > floor() && recent.has(index); index--) {
      write.changes.add(new Change.Put(Keys.of(group, index), new Value.Sealed(recent.get(index))));
    }
  }

  public void setTerm(int term, String vote) {
    head.setTerm(term).setVote(vote);
    write();
  }

  /**
   * Records that this disk has all that its node has ever acknowledged. Only {@code DiskProof} may
   * decide that.
   */
  public void prove() {
    head.setStanding(Standing.PROVEN).clearTombstone().clearOwnToken();
    raiseFence(host.self, incarnation());
    write();
  }

  /** Records that this disk lacks something that its node has acknowledged. */
  public void markLost() {
    head.setStanding(Standing.LOST);
    write();
    watcher.run();
  }

  /**
   * Sets the incarnation, and voids this replica's token, which is valid only for the old one. A
   * void token remains, as a reminder that the store has not given it up.
   */
  public void setIncarnation(long incarnation) {
    head.setIncarnation(incarnation);
    if (head.hasOwnToken() && host.enforces(Rule.NEW_INCARNATION_DROPS_TOKEN)) {
      head.setOwnToken(head.getOwnToken().toBuilder().clearValue());
    }
    write();
    watcher.run();
  }

  /** The token that this disk stopped with, until the disk is proven or lost. */
  public @Nullable StopToken ownToken() {
    return head.hasOwnToken() && standing() == Standing.UNPROVEN ? head.getOwnToken() : null;
  }

  /** From now on this disk is proven by the token, and no longer by its machine's mark. */
  public void stopWith(long value, Runnable durable) {
    var token = StopToken.newBuilder().setValue(value).build();
    head.setOwnToken(token.toBuilder().setNeedsMark(true));
    if (host.enforces(Rule.TOKEN_REPLACES_MARK)) {
      head.setStanding(Standing.UNPROVEN);
    }
    write();
    whenDurable(
        () -> {
          head.setOwnToken(token);
          write().waiters.add(durable);
        });
  }

  /** Does nothing if the node's fence is that high already. */
  public void raiseFence(String node, long incarnation) {
    if (incarnation > fenceOf(node)) {
      head.setFences(fences().toBuilder().putLowest(node, incarnation).build());
      write();
      watcher.run();
    }
  }

  /** Runs this whenever an incarnation has risen, or the disk is found to be lost. */
  public void watchIncarnations(Runnable newWatcher) {
    watcher = newWatcher;
  }

  /**
   * Advances the commit index. Only two kinds of commit cause a write: the first, after which an
   * initial member may no longer lead empty replicas, and a change of members or survivors, after
   * which the former ones need not be heard. Any other only lets a restart apply more before it
   * hears of a leader.
   */
  public void setCommit(long index) {
    if (commit() == StateStore.GENESIS
        || recent.get(index).hasMembers()
        || recent.get(index).hasSurvivors()) {
      write();
    }
    head.setCommit(index);
  }

  public void append(long index, Entry entry) {
    invariant(
        index == last() + 1 && entry.getPriorTerm() == lastTerm(),
        "an entry does not continue the log");
    var sealed = new Value.Sealed(entry);
    Write write = write();
    write.changes.add(new Change.Put(Keys.of(group, index), sealed));
    write.bytes += sealed.size();
    unsyncedBytes += sealed.size();
    head.setLast(index).setLastTerm(entry.getTerm()).setBytes(head.getBytes() + sealed.size());
    recent.add(entry);
    commandAge.onAppended(entry);
    appendedAt = host.now();
  }

  /**
   * Drops the entries from an index on. Their records stay until overwritten, as the head bounds
   * the log.
   */
  public void truncateFrom(long index) {
    invariant(index > commit(), "group %s was told to drop committed entry %s", group, index);
    head.setLast(index - 1).setLastTerm(recent.get(index).getPriorTerm());
    recent.dropFrom(index);
    distrustFrom(index);
    write();
  }

  /** Empties the log, to go on from a copied state. */
  public void restartAfter(Point point) {
    commandAge.restartAt(point.getIndex());
    long index = point.getIndex();
    distrustFrom(commit() + 1);
    head.setFloor(index).setCommit(index).setLast(index).setLastTerm(point.getTerm()).setBytes(0);
    if (point.getTerm() > term()) {
      head.setTerm(point.getTerm()).clearVote();
    }
    recent.restartAt(index + 1);
    write().changes.add(Keys.delete(group, 1, Long.MAX_VALUE));
  }

  private void distrustFrom(long index) {
    durableIndex = Math.min(durableIndex, index - 1);
    sealedIndex = Math.min(sealedIndex, durableIndex);
    writes.forEach(write -> write.last = Math.min(write.last, index - 1));
  }

  /**
   * Deletes old entries once there are clearly more than should be kept.
   *
   * @param flushed the index up to which the state no longer needs them
   * @param wanted the index above which another replica still does
   */
  public void trim(long flushed, long wanted) {
    long bytes = head.getBytes();
    long surplus = bytes - host.settings.keptLogBytes();
    long count = last() - floor();
    if (surplus < host.settings.keptLogBytes() / 4 || count == 0) {
      return;
    }
    // Keeps a margin below the needed index, since a restarted replica's commit index is behind its
    // log.
    long margin = (long) Math.ceil((double) count * host.settings.keptLogBytes() / bytes);
    long needed = Math.min(last(), wanted);
    trimUpTo(Math.min(flushed, needed - margin));
  }

  /**
   * Gives up this group's share of the entries, if the logs exceed the disk's {@link LogBudget}.
   * Returns whether more must go once the state has been flushed beyond this index.
   */
  public boolean trimToTheBudget(long flushed) {
    long bytes = head.getBytes();
    long least = host.settings.keptLogBytes() / MAX_SHRINKING;
    if (bytes <= 2 * least) {
      return false;
    }
    LogBudget budget = host.disk.logBudget();
    if (!budget.isExceeded()) {
      return false;
    }
    double share = (double) Math.max(least, budget.shareOf(bytes)) / bytes;
    long index = last() - (long) Math.ceil(share * (last() - floor()));
    trimUpTo(Math.min(flushed, index));
    return index > floor();
  }

  public boolean isTooLong() {
    return outgrowsTheState()
        || (head.getBytes() > host.settings.keptLogBytes() && host.disk.logBudget().isExceeded());
  }

  /** Whether a copy of the state would cost less than sending this log. */
  public boolean outgrowsTheState() {
    long bytes = head.getBytes();
    return bytes > MIN_GROWTH * host.settings.keptLogBytes() && bytes > host.disk.roomForLog(group);
  }

  public void trimUpTo(long index) {
    if (index > floor()) {
      double share = (double) (last() - index) / (last() - floor());
      head.setBytes((long) (head.getBytes() * share)).setFloor(index);
      write().changes.add(Keys.delete(group, 1, index + 1));
    }
  }

  public void tick() {
    boolean idle = host.now() - appendedAt > host.timings.raft().cacheIdleMillis;
    recent.shrink(Math.min(commit(), durableIndex), idle ? 0 : host.settings.cachedLogBytes());
  }

  /** Runs a task once all changes so far are durable and marked, which may be now. */
  public void whenDurable(Runnable task) {
    if (writes.isEmpty()) {
      task.run();
    } else {
      writes.getLast().waiters.add(task);
    }
  }

  /** Nothing more is written, and no waiter runs. */
  public void close() {
    closed = true;
  }

  /** This turn's write. */
  private Write write() {
    if (writes.isEmpty() || writes.getLast().handedOver) {
      var write = new Write();
      write.since = host.now();
      writes.add(write);
      host.writer.register(changes -> handOver(write, changes));
    }
    return writes.getLast();
  }

  private Runnable handOver(Write write, List<Change> changes) {
    serial = MarkOrder.nextSerial(serial, term());
    Mark mark = Mark.newBuilder().setStart(start).setSerial(serial).build();
    write.handedOver = true;
    write.last = last();
    write.seals = durableIndex;
    write.term = term();
    write.standing = standing();
    write.fences = fences();
    if (!closed) {
      changes.addAll(write.changes);
      changes.add(new Change.Put(Keys.head(group), new Value.Sealed(head.setMark(mark).build())));
    }
    return () -> onDurable(mark);
  }

  private void onDurable(Mark mark) {
    if (closed) {
      return;
    }
    host.disk.mark(group, mark);
    Write write = writes.remove();
    durableIndex = write.last;
    sealedIndex = Math.min(write.seals, write.last);
    durableTerm = write.term;
    durableStanding = write.standing;
    durableFences = write.fences;
    unsyncedBytes -= write.bytes;
    write.waiters.forEach(Runnable::run);
    afterSync.run();
  }
}
