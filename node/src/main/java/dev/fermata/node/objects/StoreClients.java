package dev.fermata.node.objects;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Opens object stores by their URLs, and runs the loops' work with them on threads of its own. */
public final class StoreClients {
  private static final String FORMS =
      "file:/ABSOLUTE/FOLDER or s3://BUCKET/PREFIX?region=REGION[&endpoint=URL], and may have a parameter key=/FILE";

  private final Map<String, ObjectStore> opened = new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("objects-", 0).daemon().factory());

  /**
   * Opens a store, without asking it anything. S3's credentials come from where its SDK looks for
   * them, and are never part of a URL.
   *
   * @throws IllegalArgumentException if the URL names no store
   */
  public static ObjectStore open(String url) {
    return parse(url).get();
  }

  /** Refuses a URL as {@link #open} does, and touches nothing. */
  public static void check(String url) {
    var _ = parse(url);
  }

  private static Supplier<ObjectStore> parse(String url) {
    var uri = URI.create(url);
    var query = new HashMap<String, String>();
    if (!uri.isOpaque()) {
      new QueryStringDecoder(uri)
          .parameters()
          .forEach((name, all) -> query.put(name, all.getLast()));
    }
    var key = query.remove("key");
    var plain = parse(uri, query);
    return key == null ? plain : () -> new EncryptedStore(plain.get(), Path.of(key));
  }

  private static Supplier<ObjectStore> parse(URI uri, Map<String, String> query) {
    if ("file".equals(uri.getScheme())
        && !uri.isOpaque()
        && uri.getAuthority() == null
        && query.isEmpty()) {
      return () -> new FolderStore(Path.of(uri.getPath()));
    }
    var region = query.remove("region");
    var endpoint = query.remove("endpoint");
    if (!"s3".equals(uri.getScheme())
        || uri.getHost() == null
        || uri.getUserInfo() != null
        || region == null
        || !query.isEmpty()) {
      throw new IllegalArgumentException("A store's URL is " + FORMS + ".");
    }
    var path = uri.getPath().replaceAll("^/+|/+$", "");
    var server = endpoint == null ? null : URI.create(endpoint);
    return () -> new S3Store(uri.getHost(), path.isEmpty() ? "" : path + "/", region, server);
  }

  /** The port for one loop, given a way to run a task on it. */
  public ObjectStores on(Executor loop) {
    return new ObjectStores() {
      @Override
      public <T> void use(
          String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
        threads.execute(() -> loop.execute(attempt(url, work, then, failed)));
      }
    };
  }

  private <T> Runnable attempt(
      String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
    try {
      T result = work.apply(opened.computeIfAbsent(url, StoreClients::open));
      return () -> then.accept(result);
    } catch (RuntimeException e) {
      return () -> failed.accept(e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }
}
