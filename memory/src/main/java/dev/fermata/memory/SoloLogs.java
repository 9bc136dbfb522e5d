package dev.fermata.memory;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Groups of one replica each, which lead at once and commit without a disk. */
public final class SoloLogs implements Logs {
  private final String node;
  private final Loop loop;
  private Consumer<Object> observer = _ -> {};
  private final Map<Integer, SoloLog<?, ?>> groups = new TreeMap<>();

  public SoloLogs(String node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void onProposal(Consumer<Object> newObserver) {
    observer = newObserver;
  }

  /**
   * Simulates a failover: every state machine is rebuilt from its store, and open proposals are
   * lost.
   */
  public void failOver() {
    groups.values().forEach(SoloLog::failOver);
  }

  @Override
  public void connect(Wire wire) {}

  @Override
  public void create(int group, long bootstrapVersion, Runnable durable) {
    loop.soon(durable);
  }

  @Override
  public void createLate(int group, long bootstrapVersion, long boot, Runnable durable) {
    loop.soon(durable);
  }

  @Override
  public long boot(long start) {
    return start;
  }

  @Override
  public <C extends MessageLite, R> Log<C, R> open(
      int group,
      List<String> initialMembers,
      long bootstrapVersion,
      boolean bootstrap,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    var log = new SoloLog<>(node, loop, machines, command -> observer.accept(command));
    groups.put(group, log);
    return log;
  }

  @Override
  public void linkLost(String node) {}

  @Override
  public void receive(String from, int group, ByteString message) {}
}
