package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.TokenStoreSetup;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Real replicas, each of whose machines is wrapped in a {@link WatchedMachine} and listed by group.
 */
record WatchedLogs(
    String node,
    int format,
    Logs real,
    SimulatedCluster fleet,
    Map<Integer, WatchedMachine<?, ?>> watchedMachines)
    implements Logs {
  @Override
  public void connect(Wire wire) {
    real.connect(wire);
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
          var appliedLog = fleet.appliedLog;
          var watchedMachine =
              new WatchedMachine<>(
                  node, format, group, appliedLog, log, store, limited(group, machines));
          var earlier = watchedMachines.put(group, watchedMachine);
          if (earlier != null && earlier.isReplacedBy(log, store)) {
            appliedLog.copied(node, group);
          }
          return watchedMachine;
        });
  }

  private <C, R> BiFunction<Log<C, R>, Store, StateMachine<C, R>> limited(
      int group, BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    return fleet.shape.theme() == ClusterShape.Theme.PURGING
        ? (log, store) -> machines.apply(fleet.purges.limiting(group, log), store)
        : machines;
  }

  @Override
  public void receive(String from, int group, ByteString message) {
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
  public long syncMillis() {
    return real.syncMillis();
  }

  @Override
  public void linkLost(String peer) {
    real.linkLost(peer);
  }
}
