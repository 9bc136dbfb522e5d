package dev.fermata.client;

import dev.fermata.client.json.JsonValues;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the node to ask: a workflow's home if that is known and ready, and otherwise the node that
 * answered last. It learns in the background and only while the client is used, so no request ever
 * waits for a probe or for the map of homes.
 */
final class Endpoints {
  /** An old map costs only a hop. */
  private static final Duration BETWEEN_MAPS = Duration.ofSeconds(5);

  private static final Request MAP = Request.get("/v1/map", Duration.ofSeconds(5));

  /** More than a cluster has nodes. It bounds the addresses that come and go over the years. */
  private static final int MAX_ADVERTISED = 4_096;

  private final Transport transport;
  private final List<Endpoint> given;
  private final Map<String, Endpoint> advertised = new ConcurrentHashMap<>();
  private final Map<String, Endpoint> givenByUrl = new ConcurrentHashMap<>();

  /** The place in {@link #given} of the node that answered last, unless it is not ready. */
  private final AtomicInteger current = new AtomicInteger();

  private final Refresh readiness = new Refresh(Endpoint.BETWEEN_PROBES);
  private final Refresh map = new Refresh(BETWEEN_MAPS);
  private volatile Homes homes = Homes.UNKNOWN;
  private volatile boolean useAdvertised;

  Endpoints(List<String> urls, Transport transport) {
    this.transport = transport;
    this.given = urls.stream().map(url -> new Endpoint(url, transport)).toList();
    given.forEach(node -> givenByUrl.put(node.url, node));
  }

  void useAdvertisedAddresses() {
    useAdvertised = true;
  }

  int size() {
    return given.size();
  }

  Endpoint current() {
    return given.get(current.get());
  }

  /** Leaves a node that gave no answer. */
  void failed(Endpoint node) {
    node.markFailed();
    int place = current.get();
    if (given.get(place) == node) {
      current.compareAndSet(place, (place + 1) % given.size());
    }
  }

  /**
   * Is told of each new call. Returns a node to ask first, and to leave at once if it falls silent:
   * a workflow's home, or for a read the current node.
   */
  Optional<Endpoint> begin(Request request) {
    if (given.size() > 1 && readiness.begin()) {
      Futures.whenDone(findReady(current.get(), 0), readiness::end);
    }
    var workflow = request.workflow();
    if (workflow == null) {
      boolean mayLeave = request.onlyReads() && given.size() > 1;
      return Optional.of(current()).filter(node -> mayLeave && node.wasReady());
    }
    if (given.size() == 1 && !useAdvertised) {
      return Optional.empty();
    }
    if (map.begin()) {
      Futures.whenDone(fetchMap(), map::end);
    }
    return homes.replicaUrls(workflow).stream()
        .flatMap(url -> Stream.ofNullable(endpointAt(url)))
        .filter(Endpoint::isReady)
        .findFirst();
  }

  private @Nullable Endpoint endpointAt(String url) {
    var known = givenByUrl.get(url);
    // A client that was given https never goes on to plain http.
    if (known != null || !useAdvertised || Transport.isTls(url) != Transport.isTls(current().url)) {
      return known;
    }
    if (advertised.size() >= MAX_ADVERTISED) {
      advertised.clear();
    }
    return advertised.computeIfAbsent(url, any -> new Endpoint(url, transport));
  }

  private CompletableFuture<Void> fetchMap() {
    return current()
        .send(MAP)
        .thenAccept(
            response -> {
              if (response.statusCode() == 200) {
                homes = Homes.of(JsonValues.parse(response.body()));
              }
            });
  }

  /** Probes the given nodes in turn from the current one, and moves to the first that is ready. */
  private CompletableFuture<Boolean> findReady(int first, int tried) {
    int place = (first + tried) % given.size();
    return given
        .get(place)
        .probe()
        .thenCompose(
            ready -> {
              if (ready) {
                current.compareAndSet(first, place);
              }
              return ready || tried + 1 == given.size()
                  ? CompletableFuture.completedFuture(ready)
                  : findReady(first, tried + 1);
            });
  }

  /** Lets background work run one at a time, with a pause between. */
  private static final class Refresh {
    private final Duration pause;
    private final AtomicBoolean running = new AtomicBoolean();

    /** A client that makes one call and ends, as a command does, sends nothing else. */
    private volatile long dueNanos = System.nanoTime() + Endpoint.BETWEEN_PROBES.toNanos();

    Refresh(Duration pause) {
      this.pause = pause;
    }

    boolean begin() {
      return System.nanoTime() - dueNanos > 0 && running.compareAndSet(false, true);
    }

    void end() {
      dueNanos = System.nanoTime() + pause.toNanos();
      running.set(false);
    }
  }
}
