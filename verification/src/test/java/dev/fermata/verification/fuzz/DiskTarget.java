package dev.fermata.verification.fuzz;

import com.google.protobuf.Int64Value;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.memory.Scheduler;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A replica starts from a log with damaged records, and applies only an unbroken beginning of what
 * was written. An input is pairs of a record's number and a length, each followed by that many
 * bytes to XOR the record with. A length of 0 deletes it.
 */
final class DiskTarget implements Target {
  private static final int COMMANDS = 6;

  private static final class Counter implements StateMachine<Int64Value, Long> {
    private long applied;
    private boolean leads;

    @Override
    public Long apply(Int64Value command) {
      if (command.getValue() != ++applied) {
        throw new AssertionError(command.getValue() + " was applied in place of " + applied);
      }
      return applied;
    }

    @Override
    public void save() {}

    @Override
    public void lead(long term) {
      leads = true;
    }

    @Override
    public void follow() {}
  }

  private final List<Change.Put> written = new ArrayList<>();

  DiskTarget() {
    var time = new Scheduler(1);
    var loop = time.newLoop();
    var disk = new MemoryDisk(time.newRandom()).mount(loop);
    var counter = new Counter();
    var log = open(new Replicas("n1", loop, disk), true, counter);
    time.runUntil(() -> counter.leads, 10_000);
    for (long number = 1; number <= COMMANDS; number++) {
      var command = Int64Value.of(number);
      time.<Long>await(1_000, then -> log.propose(command, then));
    }
    var end = new byte[] {-1};
    disk.log().scan(new byte[0], end, (key, value) -> written.add(new Change.Put(key, value)));
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(new byte[0], new byte[] {0, 0}, new byte[] {3, 2, 0, 1, 5, 0});
  }

  @Override
  public void take(byte[] input) {
    var time = new Scheduler(1);
    var loop = time.newLoop();
    Disk disk = new MemoryDisk(time.newRandom()).mount(loop);
    var changes = new ArrayList<Change>(written);
    for (int at = 0; at + 1 < input.length; at += 2 + (input[at + 1] & 0x7f)) {
      int length = input[at + 1] & 0x7f;
      var record = written.get(Math.floorMod(input[at], written.size()));
      changes.remove(record);
      if (length > 0) {
        changes.add(damaged(record, Arrays.copyOfRange(input, at + 2, at + 2 + length)));
      }
    }
    time.<Boolean>await(1_000, then -> disk.syncLog(changes, () -> then.accept(true)));
    open(new Replicas("n1", loop, disk), false, new Counter());
    time.runFor(100);
  }

  private static Change damaged(Change.Put record, byte[] mask) {
    var value = Arrays.copyOf(record.value().toArray(), mask.length);
    for (int i = 0; i < mask.length; i++) {
      value[i] ^= mask[i];
    }
    return new Change.Put(record.key(), value);
  }

  private static Log<Int64Value, Long> open(Replicas replicas, boolean founding, Counter counter) {
    replicas.connect((_, _, _, _) -> {});
    return replicas.open(1, List.of("n1"), 0, founding, Int64Value.parser(), (_, _) -> counter);
  }
}
