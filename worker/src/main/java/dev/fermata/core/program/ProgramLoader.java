package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.view.Views;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads programs by hash for one lane, from the cache or else from the shards. */
public final class ProgramLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramLoader.class);

  /** One JAR on its way into the cache. A large one keeps the node's turn until it is there. */
  private final class Loading implements Download.Turn {
    final ByteString hash;
    final Download download;

    Loading(ByteString hash) {
      this.hash = hash;
      download = new Download(router, loop, hash, this, jar -> open(hash, jar, this));
    }

    @Override
    public boolean take() {
      var loadedMeanwhile = cache.find(hash);
      if (loadedMeanwhile == null && (!cache.hasBeenFull() || isAwaited(hash))) {
        return cache.takeTurn(this);
      }
      download.cancel();
      end();
      if (loadedMeanwhile == null) {
        waiting.remove(hash);
      } else {
        deliver(loadedMeanwhile);
      }
      return false;
    }

    @Override
    public void end() {
      cache.endTurn(this);
    }
  }

  private final Router router;
  private final Loop loop;
  private final ProgramCache cache;
  private final Map<ByteString, List<Consumer<Program>>> waiting = new HashMap<>();

  /** The program that this lane used last. It spares the lanes most turns at their cache's lock. */
  private @Nullable Program latest;

  public ProgramLoader(Router router, Loop loop, ProgramCache cache) {
    this.router = router;
    this.loop = loop;
    this.cache = cache;
  }

  /**
   * Calls back at once if the program is cached, and otherwise once it has been fetched and loaded.
   */
  public void load(ByteString hash, Consumer<Program> then) {
    var program = hash.isEmpty() ? Program.TRANSACTIONS : find(hash);
    if (program != null) {
      then.accept(program);
      return;
    }
    boolean first = !waiting.containsKey(hash);
    var callers = waiting.computeIfAbsent(hash, _ -> new ArrayList<>());
    callers.add(then);
    if (Callback.isTimeToSweep(callers.size())) {
      callers.removeIf(Callback::isCancelled);
    }
    if (first) {
      fetch(hash);
    }
  }

  /** Loads the deployed programs before a workflow has to wait for one. */
  public void prefetch(View view) {
    var deployed = DeployedPrograms.in(view);
    if (deployed.size() > ProgramCache.MAX_PROGRAMS || cache.hasBeenFull()) {
      return; // They would only push out those that are in use, at each new view.
    }
    for (var hash : deployed) {
      if (!hash.isEmpty()
          && find(hash) == null
          && waiting.putIfAbsent(hash, new ArrayList<>()) == null) {
        fetch(hash);
      }
    }
  }

  /** Fetches a program's JAR without caching it. Returns a task that cancels the download. */
  public Runnable download(ByteString hash, Consumer<ByteString> then) {
    var download = new Download(router, loop, hash, Download.Turn.ALWAYS, then);
    download.fetch();
    return download::cancel;
  }

  /** Null unless it is cached. */
  public @Nullable Program find(ByteString hash) {
    if (latest == null || !latest.hash().equals(hash)) {
      latest = cache.find(hash);
    }
    return latest;
  }

  private void fetch(ByteString hash) {
    if (Views.isBootstrapped(router.view())) {
      new Loading(hash).download.fetch();
    } else {
      loop.after(loop.timings().request().loadRetryMillis, () -> fetch(hash));
    }
  }

  private boolean isAwaited(ByteString hash) {
    return !waiting.getOrDefault(hash, List.of()).isEmpty();
  }

  private void open(ByteString hash, ByteString jar, Download.Turn turn) {
    var loadedMeanwhile = cache.find(hash);
    if (loadedMeanwhile != null) {
      turn.end();
      deliver(loadedMeanwhile);
      return;
    }
    loop.offloadProgram(
        () -> cache.open(jar),
        loadResult -> {
          turn.end();
          switch (loadResult) {
            case LoadResult.Accepted(var program) when program.hash().equals(hash) ->
                deliver(cache.keep(program));
            case LoadResult.Accepted _ -> retry(hash, "what was fetched has another hash");
            case LoadResult.Refused(var errors) -> retry(hash, String.join("; ", errors));
          }
        });
  }

  private void retry(ByteString hash, String why) {
    LOG.error("Cannot load program {}, so its workflows wait: {}", Jars.name(hash), why);
    loop.after(loop.timings().request().loadRetryMillis, () -> fetch(hash));
  }

  private void deliver(Program program) {
    var callers = waiting.remove(program.hash());
    if (callers != null) {
      callers.forEach(caller -> caller.accept(program));
    }
  }
}
