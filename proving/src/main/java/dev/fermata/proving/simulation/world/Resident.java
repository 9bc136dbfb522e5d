package dev.fermata.proving.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Machine;
import dev.fermata.core.port.Store;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** A replica's machine, under watch. It reports to the ledger, and is otherwise left alone. */
public final class Resident<C, R> implements Machine<C, R> {
  /** The count of applied commands lies in the store, so that it is saved and copied with it. */
  private static final byte[] COUNT = {(byte) 0xfe};

  private final String node;
  private final int group;
  private final Ledger ledger;
  private final Log<C, R> log;
  private final Store store;
  private final Machine<C, R> machine;
  private int applied;
  private boolean leading;

  Resident(
      String node, int group, Ledger ledger, Log<C, R> log, Store store, Machine<C, R> machine) {
    this.node = node;
    this.group = group;
    this.ledger = ledger;
    this.log = log;
    this.store = store;
    this.machine = machine;
    var count = store.get(COUNT);
    this.applied = count == null ? 0 : ByteBuffer.wrap(count).getInt();
  }

  @Override
  public R apply(C command) {
    R result = machine.apply(command);
    ledger.applied(node, group, applied++, command, result);
    return result;
  }

  @Override
  public void save() {
    machine.save();
    store.put(COUNT, ByteBuffer.allocate(Integer.BYTES).putInt(applied).array());
  }

  @Override
  public void lead(long term) {
    leading = true;
    ledger.elected(node, group, term);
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
    return applied == ledger.length(group);
  }

  public Log.Report report() {
    return log.report();
  }

  /** All that it would store if it saved now. Only for a run that is over. */
  public Map<ByteString, ByteString> contents() {
    save();
    var contents = new LinkedHashMap<ByteString, ByteString>();
    store.scan(
        new byte[0],
        COUNT,
        (key, value) -> contents.put(ByteString.copyFrom(key), ByteString.copyFrom(value)) == null);
    return contents;
  }

  boolean belongsTo(Log<?, ?> other) {
    return log == other;
  }
}
