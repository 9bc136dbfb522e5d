package dev.fermata.cli.backup;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.timing.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store as a command uses it: it repeats what fails, and fetches ahead what it is told of. A
 * repeated write may lose to its own first try, so a writer must read who has won.
 */
final class DistantStore implements ObjectStore {
  private static final Backoff PAUSES = new Backoff(50, 5);

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A store that has never answered is probably misspelt. */
  private static final Duration PATIENCE_AT_FIRST = Duration.ofSeconds(3);

  private static final int MAX_PREFETCHED = 128;

  /** What nobody has asked for by then makes room. */
  private static final Duration KEPT = Duration.ofMinutes(1);

  private record Fetch(CompletableFuture<Optional<byte[]>> content, long atNanos) {}

  private final ObjectStore store;
  private final Map<String, Fetch> prefetched = new ConcurrentHashMap<>();
  private volatile boolean hasAnswered;

  DistantStore(ObjectStore store) {
    this.store = store;
  }

  /** Begins to fetch an object that never changes, if there is room. */
  void prefetch(String name) {
    long now = System.nanoTime();
    prefetched.values().removeIf(it -> now - it.atNanos > KEPT.toNanos());
    if (prefetched.size() < MAX_PREFETCHED) {
      prefetched.computeIfAbsent(name, _ -> new Fetch(Steps.begin(() -> fetch(name)), now));
    }
  }

  @Override
  public byte @Nullable [] get(String name) {
    var begun = prefetched.get(name);
    var content =
        begun == null
            ? Optional.<byte[]>empty()
            : begun.content.exceptionally(_ -> Optional.empty()).join();
    prefetched.remove(name);
    return content.or(() -> fetch(name)).orElse(null);
  }

  private Optional<byte[]> fetch(String name) {
    return insist(() -> Optional.ofNullable(store.get(name)));
  }

  @Override
  public @Nullable Stat stat(String name) {
    return insist(() -> Optional.ofNullable(store.stat(name))).orElse(null);
  }

  @Override
  public boolean create(String name, byte[] content) {
    return insist(() -> store.create(name, content));
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    return insist(() -> store.compareAndSet(name, expected, content));
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    return insist(() -> store.list(folder, after, limit));
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  private <T> T insist(Supplier<T> request) {
    long firstFailureNanos = 0;
    for (int failures = 0; ; failures++) {
      try {
        T result = request.get();
        hasAnswered = true;
        return result;
      } catch (Unavailable e) {
        firstFailureNanos = failures == 0 ? System.nanoTime() : firstFailureNanos;
        if (System.nanoTime() - firstFailureNanos
            > (hasAnswered ? PATIENCE : PATIENCE_AT_FIRST).toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(Duration.ofMillis(PAUSES.millisAfter(failures)).toNanos());
      }
    }
  }
}
