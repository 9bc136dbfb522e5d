package dev.fermata.node.objects;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens object stores by their URLs, and runs the loops' work with them on threads of its own. */
public final class StoreClients {
  private static final String FORMS =
      "file:/ABSOLUTE/FOLDER or s3://BUCKET/PREFIX?region=REGION[&endpoint=URL]";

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
    var uri = URI.create(url);
    if ("file".equals(uri.getScheme()) && !uri.isOpaque() && uri.getAuthority() == null) {
      return new FolderStore(Path.of(uri));
    }
    if (!"s3".equals(uri.getScheme()) || uri.getHost() == null || uri.getUserInfo() != null) {
      throw new IllegalArgumentException("A store's URL is " + FORMS + ".");
    }
    var query = new QueryStringDecoder(uri).parameters();
    if (!query.containsKey("region") || !Set.of("region", "endpoint").containsAll(query.keySet())) {
      throw new IllegalArgumentException("A store's URL is " + FORMS + ".");
    }
    var path = uri.getPath().replaceAll("^/+|/+$", "");
    var endpoints = query.getOrDefault("endpoint", List.of());
    return new S3Store(
        uri.getHost(),
        path.isEmpty() ? "" : path + "/",
        query.get("region").getFirst(),
        endpoints.isEmpty() ? null : URI.create(endpoints.getFirst()));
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
