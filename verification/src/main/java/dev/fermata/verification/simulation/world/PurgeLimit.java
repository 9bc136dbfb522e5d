package dev.fermata.verification.simulation.world;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeResponse;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps each outcome until its client is done with it, and no longer.
 *
 * <p>A client must learn its outcome, or the history could not be checked. A fixed retention that
 * long would outlast every fault. So the retention is a second, and each purge is cut short before
 * the first outcome that a client still needs. Delayed starts, holds, workers and inquiries get no
 * such protection.
 */
public final class PurgeLimit {
  private final Set<Long> endings = new HashSet<>();
  private final Set<String> released = new HashSet<>();

  /** For each group, the shard time before which each workflow that is needed has not ended. */
  private final Map<Integer, Map<String, Long>> needed = new HashMap<>();

  private final Map<Integer, Long> shardTimes = new HashMap<>();

  public void release(String id) {
    released.add(id);
    needed.values().forEach(workflows -> workflows.remove(id));
  }

  void onApplied(int group, Object applied, Object result) {
    if (!(applied instanceof Command command)) {
      return;
    }
    shardTimes.merge(group, command.getTime(), Math::max);
    if (command.getSplit().hasSplit()) {
      int child = Groups.ofShard(command.getSplit().getSplit().getShards() - 1);
      neededIn(group).forEach(neededIn(child)::putIfAbsent);
    }
    var home = command.getHome();
    if (result instanceof HomeResponse response) {
      if (home.hasCancel() && response.getStatus().hasEnding()) {
        neededIn(group).putIfAbsent(home.getCancel(), command.getTime());
      } else if (response.getAppended().getAccepted() && isNewEnding(home.getAppend())) {
        neededIn(group).put(home.getAppend().getWorkflow(), command.getTime());
      }
      neededIn(group).keySet().removeIf(released::contains);
    }
  }

  /** The repeat of an append is accepted too, though its workflow may have ended long before. */
  private boolean isNewEnding(Append append) {
    return append.hasEnding() && endings.add(append.getNonce());
  }

  private Map<String, Long> neededIn(int group) {
    return needed.computeIfAbsent(group, _ -> new HashMap<>());
  }

  /** The same log, but for the purges that are proposed to it. */
  @SuppressWarnings("unchecked") // A proxy of Log is a Log.
  <C, R> Log<C, R> limiting(int group, Log<C, R> log) {
    return (Log<C, R>)
        Proxy.newProxyInstance(
            Log.class.getClassLoader(),
            new Class<?>[] {Log.class},
            (_, method, arguments) -> {
              if (arguments != null && arguments[0] instanceof Command command) {
                arguments[0] = limited(group, command);
              }
              try {
                return method.invoke(log, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** Commands that are still on their way have a later time than the last one applied. */
  private Command limited(int group, Command command) {
    if (!command.getHome().hasPurge()) {
      return command;
    }
    long limit =
        neededIn(group).values().stream().reduce(shardTimes.getOrDefault(group, 0L), Math::min);
    var limited = command.toBuilder();
    var purge = limited.getHomeBuilder().getPurgeBuilder();
    purge.setOutcomesBefore(Math.min(limit, purge.getOutcomesBefore()));
    return limited.build();
  }
}
