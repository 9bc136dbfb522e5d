package dev.fermata.verification.chaos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.client.Credentials;
import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Query;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * One reader for each node. It keeps asking that node when it is cut off, frozen or just restarted,
 * since a stale read would come from such a node. The readers also record evidence that a fault had
 * an effect.
 */
final class NodeReaders implements AutoCloseable {
  private static final long READ_EVERY_MILLIS = 100;
  private static final long SURVEY_EVERY_MILLIS = 500;
  private static final int MAX_OPEN_READS = 10;

  private final Driver driver;
  private final Credentials credentials;
  private final Supplier<List<Query>> queriesToRun;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("lookouts").factory());
  private final List<Driver> readers = new CopyOnWriteArrayList<>();
  private final Queue<Long> unanswered = new ConcurrentLinkedQueue<>();
  private final Queue<Long> successions = new ConcurrentLinkedQueue<>();
  private final Map<Integer, String> leaders = new HashMap<>();

  /** When reads went unanswered, and when groups were seen under a new leader. */
  record Signs(List<Long> unanswered, List<Long> successions) {}

  NodeReaders(Rig rig, Supplier<List<Query>> queriesToRun) {
    this.driver = rig.driver();
    this.credentials = rig.credentials();
    this.queriesToRun = queriesToRun;
    var open = new Semaphore(1);
    every(SURVEY_EVERY_MILLIS, () -> survey(open));
  }

  void post(URI node) {
    var reader =
        new Driver(List.of(node), ApiPaths.FERMATA, credentials, 1, driver.clock(), driver::record);
    readers.add(reader);
    var open = new Semaphore(MAX_OPEN_READS);
    every(READ_EVERY_MILLIS, () -> read(reader, open));
  }

  Signs signs() {
    return new Signs(List.copyOf(unanswered), List.copyOf(successions));
  }

  @Override
  public void close() {
    timer.close();
    readers.forEach(Driver::close);
  }

  private void every(long millis, Runnable task) {
    var _ = timer.scheduleWithFixedDelay(task, 0, millis, MILLISECONDS);
  }

  private void read(Driver reader, Semaphore open) {
    long now = driver.clock().now();
    if (!open.tryAcquire()) {
      unanswered.add(now);
      return;
    }
    var _ =
        reader
            .readOn(0, queriesToRun.get())
            .whenComplete(
                (_, failure) -> {
                  open.release();
                  if (failure != null) {
                    unanswered.add(now);
                  }
                });
  }

  private void survey(Semaphore open) {
    if (open.tryAcquire()) {
      var layout = driver.get("/v1/cluster").thenApply(Layout::of);
      var _ = layout.thenAccept(this::noteLeaders).whenComplete((_, _) -> open.release());
    }
  }

  private void noteLeaders(Layout layout) {
    for (var group : layout.groups()) {
      var leader = group.leader().orElse(null);
      var earlier = leader == null ? null : leaders.put(group.id(), leader);
      if (earlier != null && !earlier.equals(leader)) {
        successions.add(driver.clock().now());
      }
    }
  }
}
