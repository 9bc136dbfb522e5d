package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.TokenStoreSetup;
import dev.fermata.memory.MemoryLoop;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One lane's replicas, whose machines each get a {@link MeteredStore}. */
record MeteredLogs(Logs real, MemoryLoop loop, World world, Bounds bounds) implements Logs {
  /** Each command, and each save, is a unit of work of its own within the task that runs it. */
  private record MeteredMachine<C, R>(StateMachine<C, R> real, MeteredStore store)
      implements StateMachine<C, R> {
    @Override
    public R apply(C command) {
      return store.apart(() -> real.apply(command));
    }

    @Override
    public void save() {
      var _ =
          store.apart(
              () -> {
                real.save();
                return true;
              });
    }

    @Override
    public boolean savesAlike() {
      return real.savesAlike();
    }

    @Override
    public void lead(long term) {
      real.lead(term);
    }

    @Override
    public void follow() {
      real.follow();
    }
  }

  @Override
  public void create(int group, long bootstrapVersion, Runnable durable) {
    real.create(group, bootstrapVersion, durable);
  }

  @Override
  public void createLate(int group, long bootstrapVersion, long boot, Runnable durable) {
    real.createLate(group, bootstrapVersion, boot, durable);
  }

  @Override
  public long boot(long start) {
    return real.boot(start);
  }

  @Override
  public <C extends MessageLite, R> Log<C, R> open(
      int group,
      List<String> founders,
      long bootstrapVersion,
      boolean founding,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    return real.open(
        group,
        founders,
        bootstrapVersion,
        founding,
        commands,
        (log, store) -> {
          var metered = new MeteredStore(store, loop, world, bounds);
          return new MeteredMachine<>(machines.apply(log, metered), metered);
        });
  }

  @Override
  public void connect(Wire wire) {
    real.connect(wire);
  }

  @Override
  public void receive(String from, int group, ByteString message) {
    loop.charge(0, message.size());
    real.receive(from, group, message);
  }

  @Override
  public boolean hasAcknowledgedNothing(int group) {
    return real.hasAcknowledgedNothing(group);
  }

  @Override
  public @Nullable TokenStoreSetup tokenStore() {
    return real.tokenStore();
  }

  @Override
  public void prepareToStop(Runnable done) {
    real.prepareToStop(done);
  }

  @Override
  public void linkLost(String peer) {
    real.linkLost(peer);
  }
}
