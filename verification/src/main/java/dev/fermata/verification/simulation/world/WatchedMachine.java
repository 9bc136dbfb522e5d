package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.memory.MemoryStore;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Wraps a replica's state machine, and reports each command that it applies to the {@link
 * AppliedLog}.
 */
public final class WatchedMachine<C, R> implements StateMachine<C, R> {
  /**
   * The count of applied commands lies in the store, so that it is saved and copied with it. Its
   * key is past the end of what a backup holds.
   */
  private static final byte[] COUNT = {(byte) 0xff};

  private final String node;
  private final int format;
  private final int group;
  private final AppliedLog appliedLog;
  private final Log<C, R> log;
  private final Store store;
  private final BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines;
  private final StateMachine<C, R> machine;
  private int applied;
  private boolean leading;

  WatchedMachine(
      String node,
      int format,
      int group,
      AppliedLog appliedLog,
      Log<C, R> log,
      Store store,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    this.node = node;
    this.format = format;
    this.group = group;
    this.appliedLog = appliedLog;
    this.log = log;
    this.store = store;
    this.machines = machines;
    this.machine = machines.apply(log, store);
    this.applied = saved();
  }

  /** More than this machine has applied, once its replica has gone on by its leader's diffs. */
  private int saved() {
    var count = store.get(COUNT);
    return count == null ? 0 : ByteBuffer.wrap(count).getInt();
  }

  @Override
  public R apply(C command) {
    R result = machine.apply(command);
    appliedLog.applied(node, group, applied++, command, result);
    return result;
  }

  @Override
  public void save() {
    machine.save();
    store.put(COUNT, ByteBuffer.allocate(Integer.BYTES).putInt(applied).array());
  }

  @Override
  public boolean savesAlike() {
    return machine.savesAlike();
  }

  @Override
  public void lead(long term) {
    leading = true;
    appliedLog.elected(node, format, group, term);
    machine.lead(term);
  }

  @Override
  public void follow() {
    leading = false;
    machine.follow();
  }

  public boolean isLeading() {
    return leading;
  }

  public boolean isCurrent() {
    return Math.max(applied, saved()) == appliedLog.length(group);
  }

  public Log.Report report() {
    return log.report();
  }

  /** All that it would store if it saved now. Only for a run that is over. */
  public Map<ByteString, ByteString> contents() {
    if (applied >= saved()) {
      save();
    }
    var contents = new LinkedHashMap<ByteString, ByteString>();
    store.scan(
        new byte[0],
        COUNT,
        (key, value) -> contents.put(ByteString.copyFrom(key), ByteString.copyFrom(value)) == null);
    return contents;
  }

  /**
   * Where followers only take what their leader saves, nothing checks the leader. So this is a
   * second machine, which has applied all of the group's commands and has never saved.
   */
  @SuppressWarnings(
      "unchecked") // The applied log has these commands from this group's own machines.
  public Optional<WatchedMachine<C, R>> replayedCopy() {
    if (!savesAlike()) {
      return Optional.empty();
    }
    var witness =
        new WatchedMachine<>(
            "a witness", format, group, appliedLog, log, new MemoryStore(), machines);
    appliedLog.commands(group).forEach(command -> witness.apply((C) command));
    return Optional.of(witness);
  }

  /** Whether the same replica has since had its store replaced by this one. */
  boolean isReplacedBy(Log<?, ?> otherLog, Store otherStore) {
    return log == otherLog && store != otherStore;
  }

  @Override
  public String toString() {
    return node;
  }
}
