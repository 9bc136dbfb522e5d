package dev.fermata.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;

/**
 * Resolves names through the system's own resolver, so the hosts file, the search domains and all
 * other settings count as they do for other programs. That resolver blocks, so each name that is
 * being looked up has a thread of its own. A name whose server is silent holds up no other.
 */
final class SystemResolver extends InetNameResolver {
  /** A lookup of a further name fails at once. */
  private static final int MAX_NAMES_AT_ONCE = 1_024;

  private static final long IDLE_THREAD_SECONDS = 10;

  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          MAX_NAMES_AT_ONCE,
          IDLE_THREAD_SECONDS,
          SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("resolver-", 0).factory());

  /** The lookups in progress, which all event loops share. */
  private static final Map<String, CompletableFuture<List<InetAddress>>> LOOKUPS =
      new ConcurrentHashMap<>();

  SystemResolver(EventExecutor loop) {
    super(loop);
  }

  @Override
  protected void doResolve(String name, Promise<InetAddress> promise) {
    resolve(name, promise, List::getFirst);
  }

  @Override
  protected void doResolveAll(String name, Promise<List<InetAddress>> promise) {
    resolve(name, promise, all -> all);
  }

  private static <T> void resolve(
      String name, Promise<T> promise, Function<List<InetAddress>, T> choice) {
    var literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      promise.setSuccess(choice.apply(List.of(literal)));
      return;
    }
    var _ =
        lookUp(name)
            .handle(
                (all, failure) ->
                    failure == null
                        ? promise.trySuccess(choice.apply(all))
                        : promise.tryFailure(failure));
  }

  private static CompletableFuture<List<InetAddress>> lookUp(String name) {
    var lookup = new CompletableFuture<List<InetAddress>>();
    var running = LOOKUPS.putIfAbsent(name, lookup);
    if (running != null) {
      return running;
    }
    try {
      THREADS.execute(() -> askTheSystem(name, lookup));
    } catch (RejectedExecutionException _) {
      LOOKUPS.remove(name);
      lookup.completeExceptionally(
          new UnknownHostException(name + ": too many other names are waiting for an answer"));
    }
    return lookup;
  }

  private static void askTheSystem(String name, CompletableFuture<List<InetAddress>> lookup) {
    try {
      var all = List.of(InetAddress.getAllByName(name));
      LOOKUPS.remove(name);
      lookup.complete(all);
    } catch (UnknownHostException | RuntimeException failure) {
      LOOKUPS.remove(name, lookup);
      lookup.completeExceptionally(failure);
    }
  }
}
