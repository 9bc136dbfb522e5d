package dev.fermata.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A real data folder with one replica, whose machine keeps each command as a key. */
final class SingleReplica implements StateMachine<BytesValue, Boolean>, AutoCloseable {
  private final String name;
  private final Map<String, SingleReplica> group;
  private final Storage storage;
  private final ThreadLoop loop = new ThreadLoop();
  private final Replicas replicas;
  private final Log<BytesValue, Boolean> log;
  private Store store;
  private boolean leads;

  SingleReplica(
      String name,
      Path folder,
      Map<String, SingleReplica> group,
      List<String> initialMembers,
      boolean bootstraps) {
    this.name = name;
    this.group = group;
    storage = Storage.open(folder);
    storage.claim(initialMembers + " " + name + " " + folder.getParent());
    replicas = new Replicas(name, loop, storage.diskFor(loop), Settings.TINY);
    log =
        loop.call(
            () -> {
              replicas.connect((to, _, message, _) -> send(to, message));
              return replicas.open(0, initialMembers, 0, bootstraps, BytesValue.parser(), this::on);
            });
    storage.scrub(1L << 30, Duration.ofMillis(100));
    group.put(name, this);
  }

  private SingleReplica on(Log<BytesValue, Boolean> unused, Store newStore) {
    store = newStore;
    return this;
  }

  private void send(String to, ByteString message) {
    SingleReplica receiver = group.get(to);
    if (receiver != null) {
      receiver.loop.execute(() -> receiver.replicas.receive(name, 0, message));
    }
  }

  /** The future never completes if this replica does not lead. */
  CompletableFuture<Boolean> add(String key) {
    var added = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          if (leads) {
            log.propose(BytesValue.of(ByteString.copyFromUtf8(key)), added::complete);
          }
        });
    return added;
  }

  int keys() {
    return loop.call(
        () -> {
          int[] count = {0};
          try {
            store.scan(new byte[0], new byte[] {-1}, (_, _) -> ++count[0] > 0);
          } catch (DamagedStoreException damage) {
            damage.stopMachine();
            return -1;
          }
          return count[0];
        });
  }

  boolean leads() {
    return loop.call(() -> leads);
  }

  boolean hasTrimmedItsLog() {
    return storage.diskFor(loop).log().get(Keys.of(0, StateStore.GENESIS + 1)) == null;
  }

  void retire() {
    loop.execute(log::retire);
  }

  Log.Report report() {
    return loop.call(log::report);
  }

  @Override
  public Boolean apply(BytesValue command) {
    byte[] key = command.getValue().toByteArray();
    boolean isNew = store.get(key) == null;
    store.put(key, key);
    return isNew;
  }

  @Override
  public void save() {}

  @Override
  public void lead(long term) {
    leads = true;
  }

  @Override
  public void follow() {
    leads = false;
  }

  @Override
  public void close() {
    group.remove(name);
    loop.close();
    storage.close();
  }
}
