package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Machine;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;
import java.util.List;

/** Feeds committed entries to one machine, and has it save now and then. */
final class Applier<C, R> {
  /** This much applied or written since the last save brings the next one forward. */
  private static final long SAVE_BYTES = 4 << 20;

  private static final long CONGESTED_BYTES = 32 << 20;

  final Machine<C, R> machine;
  final StateStore store;

  private final Host host;
  private final Parser<C> commands;
  private long index;
  private int term;
  private Members members;
  private long bytesSinceSave;
  private long saveAt;

  Applier(Host host, Parser<C> commands, Machine<C, R> machine, StateStore store, Point applied) {
    this.host = host;
    this.commands = commands;
    this.machine = machine;
    this.store = store;
    index = applied.getIndex();
    term = applied.getTerm();
    members = applied.getMembers();
  }

  long index() {
    return index;
  }

  Point point() {
    return Point.newBuilder().setIndex(index).setTerm(term).setMembers(members).build();
  }

  void apply(Entry entry) {
    advance(entry);
    for (ByteString command : entry.getCommandsList()) {
      machine.apply(parse(command));
    }
  }

  /** Applies an entry that this leader made of these proposals, and answers them. */
  void apply(Entry entry, List<Proposals.Proposal<C, R>> proposals) {
    advance(entry);
    for (var proposal : proposals) {
      proposal.applied().accept(machine.apply(proposal.command()));
    }
  }

  private void advance(Entry entry) {
    if (bytesSinceSave == 0) {
      // Chance keeps the groups of a loop from all saving in the same turn.
      long period = host.settings.saveMillis();
      saveAt = host.now() + host.loop.random().nextLong(period * 3 / 4, period * 5 / 4);
    }
    bytesSinceSave += entry.getSerializedSize();
    index++;
    term = entry.getTerm();
    if (entry.hasMembers()) {
      members = entry.getMembers();
    }
  }

  private C parse(ByteString command) {
    try {
      return commands.parseFrom(command);
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("entry %d holds no command: %s".formatted(index, e));
    }
  }

  /** So much is waiting for the disk that no more entries should be made or taken. */
  boolean isCongested(DurableLog log) {
    return Math.max(log.unsyncedBytes(), store.unsavedBytes()) > CONGESTED_BYTES;
  }

  void saveIfDue(DurableLog log) {
    boolean large = Math.max(bytesSinceSave, store.unsavedBytes()) >= SAVE_BYTES;
    if (bytesSinceSave > 0 && !store.isSaving() && (large || host.now() >= saveAt)) {
      bytesSinceSave = 0;
      machine.save();
      store.save(point(), log);
    }
  }
}
