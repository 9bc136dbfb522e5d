package dev.fermata.replication;

import com.google.protobuf.MessageLite;
import dev.fermata.core.port.Log;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Seal;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.CopyReceiver;
import dev.fermata.replication.store.CopySender;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replica that has read its disk: joins its guard, its log and its machine. */
final class Replica<C extends MessageLite, R> implements Guard.Owner {
  /** How long the other founders leave the first election to the first of them. */
  private static final long HEAD_START_MILLIS = 1500;

  private static final long CONGESTED_BYTES = 32 << 20;

  private final Host host;
  private final int group;
  private final Function<StateHead, Applier<C, R>> appliers;
  private final DurableLog log;
  private String damage;
  private final CopySender sender;
  private Applier<C, R> applier;
  private Arrears arrears;
  private Guard guard;
  private @Nullable CopyReceiver receiver;
  private @Nullable Tenure<C, R> tenure;
  private long lastCommandAtMillis;

  /** While a copy is being installed, and for good after closing. */
  private boolean stopped;

  private boolean closed;

  Replica(
      Host host,
      int group,
      Recovery recovery,
      Applier<C, R> applier,
      Function<StateHead, Applier<C, R>> appliers) {
    this.host = host;
    this.group = group;
    this.applier = applier;
    this.appliers = appliers;
    sender = new CopySender(host, group);
    log = recovery.replay(applier::apply, this::onDurable);
    arrears = new Arrears(host, applier, log, this::resume);
    lastCommandAtMillis = host.loop.millis();
    damage = recovery.damage();
    guard = new Guard(host, group, log, this);
    if (recovery.founds() && !guard.engine.voters().getFirst().equals(host.self)) {
      guard.elections.holdBack(HEAD_START_MILLIS);
    }
  }

  void start() {
    guard.engine.start();
    settle();
  }

  void receive(String from, Envelope envelope) {
    if (envelope.hasFetch()) {
      sender.onFetch(from, envelope.getFetch());
    } else if (envelope.hasChunk() && receiver != null) {
      receiver.onChunk(envelope.getChunk());
    } else if (envelope.hasDiff()) {
      arrears.onDiff(envelope.getDiff());
    } else if (!stopped && (envelope.getAppend().getEntriesCount() == 0 || !isCongested())) {
      guard.receive(from, envelope);
      settle();
    }
  }

  void tick() {
    sender.tick();
    if (receiver != null && receiver.isStuck(leader())) {
      abandonCopy();
    } else if (receiver != null) {
      receiver.tick();
    }
    if (!stopped) {
      if (guard.engine.isCramped()
          && leadership() == null
          && host.enforces(Rule.ROOM_FOR_NEW_TERMS)) {
        restartEngine();
      }
      log.tick();
      if (applier.isSaveDue()) {
        applier.save(log, tenure == null ? null : tenure::share, this::resume);
      }
      guard.tick();
      settle();
      if (tenure != null) {
        tenure.pump();
      }
    }
  }

  void suspect(String node) {
    if (node.equals(leader())) {
      guard.engine.timeOutLeader();
      settle();
    }
  }

  private void onDurable() {
    Leadership leadership = leadership();
    if (leadership != null) {
      leadership.onDurable();
      settle();
    }
  }

  private void resume() {
    if (!stopped) {
      settle();
    }
  }

  /** Lets the state catch up with whatever MicroRaft has just decided. */
  private void settle() {
    guard.engine.settle();
    Leadership leadership = leadership();
    if (tenure != null && tenure.leadership != leadership) {
      follow();
    }
    while (!stopped && arrears.last() < guard.engine.commit()) {
      commit(arrears.last() + 1);
    }
    if (!stopped) {
      // Without a leader it may be elected, and the votes take about as long as this does.
      arrears.work(leadership != null || leader() == null || host.needsPractice());
    }
    if (leadership != null && !stopped) {
      lead(leadership);
    }
  }

  private void commit(long index) {
    Entry entry = log.recent().get(index);
    log.setCommit(index);
    if (entry.getCommandsCount() > 0) {
      lastCommandAtMillis = host.loop.millis();
    }
    if (tenure == null) {
      arrears.add(entry);
    } else {
      tenure.apply(index, entry);
    }
  }

  private void lead(Leadership leadership) {
    if (tenure != null) {
      tenure.carryOn();
    } else if (applier.index() >= leadership.firstIndex
        && arrears.isPaid()
        && log.isTermDurable()) {
      tenure = new Tenure<>(guard, leadership, applier);
      applier.machine().lead(leadership.term);
    }
  }

  private void follow() {
    if (tenure != null) {
      tenure = null;
      applier.machine().follow();
    }
  }

  /** Null unless the machine has been told that it leads. */
  @Nullable Tenure<C, R> tenure() {
    return tenure;
  }

  long quietMillis() {
    return host.loop.millis() - lastCommandAtMillis;
  }

  @Nullable String leader() {
    return stopped ? null : guard.engine.leader();
  }

  Log.Report report() {
    var members = applied().getMembers();
    return new Log.Report(
        log.term(),
        leader(),
        List.copyOf(members.getVotersList()),
        List.copyOf(members.getLearnersList()),
        log.durableStanding() == Standing.PROVEN,
        arrears.last(),
        waitingFor(),
        log.fences().getLowestMap());
  }

  private String waitingFor() {
    if (receiver != null) {
      return "copying the state from " + receiver.source;
    }
    return stopped ? "installing a copy of the state" : Waiting.reason(guard, damage);
  }

  LogHead remains() {
    return log.remains();
  }

  void vouch() {
    guard.elections.vouch();
    if (log.incarnation() < log.fenceOf(host.self)) {
      guard.incarnations.renew(log.term());
    }
    log.prove();
  }

  boolean hasUnflushedState() {
    return applier.store.savedIndex() > applier.store.flushedIndex();
  }

  /** Returns what to do once the state that is saved now has been flushed. */
  Runnable beforeFlush() {
    StateStore store = applier.store;
    long saved = store.savedIndex();
    return () -> {
      store.onFlushed(saved);
      if (!stopped) {
        trim();
      }
    };
  }

  private void trim() {
    long wanted =
        host.enforces(Rule.KEEP_LOG_FOR_COPIES)
            ? Math.min(sender.wantedAbove(), guard.wantedAbove)
            : Long.MAX_VALUE;
    boolean careful = host.enforces(Rule.TRIM_ONLY_FLUSHED);
    log.trim(careful ? applier.store.flushedIndex() : applier.index(), wanted);
  }

  @Override
  public Point applied() {
    return arrears.end().point();
  }

  @Override
  public boolean isCongested() {
    long unwritten = Math.max(applier.store.unsavedBytes(), arrears.bytes());
    return Math.max(log.unsyncedBytes(), unwritten) > CONGESTED_BYTES;
  }

  @Override
  public @Nullable Leadership leadership() {
    return stopped ? null : guard.leadership();
  }

  /** With the entry below the floor, followers that need it take a copy instead. */
  @Override
  public void onUnreadable(long index) {
    log.trimUpTo(Math.min(index, applier.store.flushedIndex()));
  }

  @Override
  public void onSuperseded() {
    damage = "its node has since run on another machine or disk";
    restartEngine();
  }

  @Override
  public void needsCopyFrom(String leader) {
    if (receiver == null && host.copies.tryStartReceiving()) {
      receiver = new CopyReceiver(host, group, leader, this::install);
    }
  }

  /** Writing the copy's head is the switch. The log is emptied only after that is durable. */
  private void install(StateHead copy) {
    long index = copy.getApplied().getIndex();
    boolean inLog =
        log.recent().has(index) && log.recent().get(index).getTerm() == copy.getApplied().getTerm();
    if (receiver == null || index <= arrears.last() || inLog || leadership() != null) {
      abandonCopy();
      return;
    }
    receiver.finish();
    receiver = null;
    stopped = true;
    applier.store.close();
    List<Change> switchOver = List.of(new Change.Put(Keys.head(group), Seal.seal(copy)));
    log.whenDurable(
        () -> host.disk.writeState(switchOver, () -> host.disk.flushState(() -> restartOn(copy))));
  }

  private void restartOn(StateHead copy) {
    if (closed) {
      return;
    }
    host.disk.writeState(List.of(applier.store.erasure()), () -> {});
    log.restartAfter(copy.getApplied());
    applier = appliers.apply(copy);
    arrears = new Arrears(host, applier, log, this::resume);
    lastCommandAtMillis = host.loop.millis();
    stopped = closed;
    restartEngine();
  }

  private void restartEngine() {
    guard = new Guard(host, group, log, this);
    start();
  }

  private void abandonCopy() {
    if (receiver != null) {
      receiver.abandon();
      receiver = null;
    }
  }

  void close() {
    closed = true;
    stopped = true;
    log.close();
    applier.store.close();
    sender.close();
    abandonCopy();
    host.loop.soon(this::follow);
  }
}
