package dev.fermata.replication;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.TokenStoreSetup;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.Mark;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one loop. They share one timer, and one log write in each turn. */
public final class Replicas implements Logs {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  /** The mark that names the machine's boot. No group has so high a number. */
  private static final int BOOT_MARK = 4095;

  private final Host host;
  private final Map<Integer, LogHandle<?, ?>> groups = new LinkedHashMap<>();

  /** Retired groups, whose records may still be readable because the deletion is asynchronous. */
  private final Map<Integer, LogHead> retired = new HashMap<>();

  public Replicas(String self, Loop loop, Disk disk) {
    this(self, loop, disk, Settings.DEFAULT);
  }

  public Replicas(String self, Loop loop, Disk disk, Settings settings) {
    this(self, loop, disk, settings, Formats.NEWEST);
  }

  /** Replicas that act as those of a build with this format, so that a test can mix releases. */
  public Replicas(String self, Loop loop, Disk disk, Settings settings, int format) {
    host = new Host(self, loop, disk, settings, format);
  }

  /** Reports each event to this counter, on the loop. */
  public void countWith(Consumer<ReplicaEvent> counter) {
    host.countWith(counter);
  }

  /** Has every clean stop leave its tokens in this store. Call it before any group is opened. */
  public void keepTokensIn(TokenStore store) {
    host.keepTokensIn(store);
  }

  @Override
  public void connect(Wire wire) {
    host.connect(wire);
    host.loop.every(RaftTimings.TICK_MILLIS, this::tick);
  }

  @Override
  public void create(int group, long bootstrapVersion, Runnable durable) {
    invariant(!groups.containsKey(group), "group %s is open already", group);
    retired.remove(group);
    LogHead head = Recovery.blankHead(host, bootstrapVersion);
    host.disk.syncLog(
        List.of(new Change.Put(Keys.head(group), Checksummed.seal(head))),
        () -> {
          host.disk.mark(group, head.getMark());
          durable.run();
        });
  }

  @Override
  public void createLate(int group, long bootstrapVersion, long boot, Runnable durable) {
    invariant(!groups.containsKey(group), "group %s is open already", group);
    LogHead found = Checksummed.open(host.disk.log().get(Keys.head(group)), LogHead.parser());
    if (retired.containsKey(group)
        || (found != null && !Recovery.isOfAnotherBootstrap(found, bootstrapVersion))) {
      host.loop.soon(durable);
      return;
    }
    // Each acknowledgement follows a mark. So this boot has given none if it has no mark, or still
    // that of a replica of another bootstrap, which has never run.
    Mark latest = host.disk.mark(group);
    boolean silent = latest == null || (found != null && latest.equals(found.getMark()));
    // No mark may be on two machines, or both would count. So only the chosen boot gets this one.
    Mark mark = Mark.newBuilder().setStart(boot).build();
    if (silent && mark.equals(host.disk.mark(BOOT_MARK))) {
      host.disk.mark(group, mark);
    }
    LogHead head = Recovery.blankHead(host, bootstrapVersion).toBuilder().setMark(mark).build();
    host.disk.syncLog(List.of(new Change.Put(Keys.head(group), Checksummed.seal(head))), durable);
  }

  @Override
  public long boot(long start) {
    Mark booted = host.disk.mark(BOOT_MARK);
    if (booted != null) {
      return booted.getStart();
    }
    host.disk.mark(BOOT_MARK, Mark.newBuilder().setStart(start).build());
    return start;
  }

  @Override
  public boolean hasAcknowledgedNothing(int group) {
    Mark latest = host.disk.mark(group);
    return latest == null || latest.equals(host.disk.mark(BOOT_MARK));
  }

  @Override
  public @Nullable TokenStoreSetup tokenStore() {
    return host.tokenStore();
  }

  @Override
  public <C extends MessageLite, R> Log<C, R> open(
      int group,
      List<String> initialMembers,
      long bootstrapVersion,
      boolean bootstrap,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    invariant(!groups.containsKey(group), "group %s is open already", group);
    LogHead remains = retired.remove(group);
    boolean erased = remains != null;
    byte[] key = Keys.head(group);
    LogHead log = erased ? remains : Checksummed.open(host.disk.log().get(key), LogHead.parser());
    if (log != null && Recovery.isOfAnotherBootstrap(log, bootstrapVersion)) {
      log = null;
    }
    StateHead saved = erased ? null : StateStore.headIn(host.disk.state(), group, host.format);
    StateHead state = saved == null ? StateStore.genesis(host, initialMembers) : saved;
    boolean initialMember = bootstrap && !erased && initialMembers.contains(host.self);

    Mark booted = host.disk.mark(BOOT_MARK);
    if (initialMember && log == null && booted != null) {
      // The log's first write inherits this mark, so a crash before the next one costs no proof.
      host.disk.mark(group, booted);
    }

    var recovery = new Recovery(host, group, state, log, initialMember);
    var handle =
        new LogHandle<>(
            host,
            group,
            initialMembers,
            commands,
            machines,
            state,
            recovery,
            it -> erase(group, it));
    groups.put(group, handle);
    handle.start();
    return handle;
  }

  @Override
  public void receive(String node, int group, ByteString message) {
    LogHandle<?, ?> handle = groups.get(group);
    Replica<?, ?> replica = handle == null ? null : handle.running();
    if (replica == null) {
      return;
    }
    try {
      // Aliasing avoids a copy of the entries, which are most of the bytes.
      var in = message.newCodedInput();
      in.enableAliasing(true);
      replica.receive(node, Envelope.parseFrom(in));
      // Starts the log write now, since a leader waits for it and the loop may have other work
      // first.
      host.writer.write();
    } catch (IOException e) {
      LOG.warn("Dropped a message from {} for group {}: {}", node, group, e.getMessage());
    }
  }

  @Override
  public long spareBytes() {
    return host.disk.spareBytes();
  }

  @Override
  public long syncMillis() {
    return host.writer.syncMillis();
  }

  @Override
  public void linkLost(String node) {
    // Deferred, because a link can break during a send, and thus inside MicroRaft.
    host.loop.soon(() -> forEachRunning(replica -> replica.suspect(node)));
  }

  @Override
  public void prepareToStop(Runnable done) {
    int[] open = {1};
    Runnable one =
        () -> {
          if (--open[0] == 0) {
            done.run();
          }
        };
    forEachRunning(
        replica -> {
          open[0] += 2;
          replica.flush(one);
          replica.prepareToStop(one);
        });
    one.run();
  }

  private void erase(int group, LogHead remains) {
    groups.remove(group);
    host.backlog.close(group);
    retired.put(group, remains);
    var tombstone = new Change.Put(Keys.head(group), Checksummed.seal(remains));
    host.disk.syncLog(List.of(Keys.deleteGroup(group), tombstone), () -> {});
    host.disk.writeState(
        List.of(Keys.deleteGroup(group)), () -> host.disk.flushState(group, () -> {}));
  }

  private void tick() {
    host.tick();
    host.backlog.setProposed(groups.values().stream().mapToLong(LogHandle::backlogBytes).sum());
    forEachRunning(Replica::tick);
  }

  /** Iterates over a copy, because a state machine may open or retire groups meanwhile. */
  private void forEachRunning(Consumer<Replica<?, ?>> action) {
    for (LogHandle<?, ?> handle : List.copyOf(groups.values())) {
      Replica<?, ?> replica = handle.running();
      if (replica != null) {
        action.accept(replica);
      }
    }
  }
}
