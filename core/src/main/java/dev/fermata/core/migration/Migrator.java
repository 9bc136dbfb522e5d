package dev.fermata.core.migration;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.view.ViewRefresher;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one lane's migrations. They come in batches, and a few workflows of a batch run at a time.
 */
public final class Migrator {
  public static final int MAX_BATCH = 250;

  private static final int MAX_BATCHES = 8;

  /** Each running migration holds a history in memory and has one request open. */
  private static final int MAX_CONCURRENT_IN_BATCH = 8;

  /**
   * @param dryRun only says what would happen
   * @param allowRepeats also moves a workflow whose calls the new code would make under other keys
   * @param stamp see {@link Stamps}
   * @param ifLabelled a workflow that lacks one of these is skipped
   * @param to the beginning of the target's hash, or empty for the default program of each type
   */
  public record Options(
      boolean dryRun, boolean allowRepeats, Stamp stamp, List<Label> ifLabelled, String to) {
    public Options(boolean dryRun, boolean allowRepeats) {
      this(dryRun, allowRepeats, Stamps.NONE, List.of(), "");
    }
  }

  final Router router;
  final Loop loop;
  final ProgramLoader programLoader;
  final Supervisor supervisor;
  final LaneScheduler scheduler;
  final Monitor monitor;
  final ViewRefresher refresher;
  @Nullable Migration senderOfPieces;
  private int batches;

  public Migrator(
      Router router,
      Loop loop,
      ProgramLoader programLoader,
      Supervisor supervisor,
      LaneScheduler scheduler,
      Monitor monitor) {
    this.scheduler = scheduler;
    this.router = router;
    this.loop = loop;
    this.programLoader = programLoader;
    this.supervisor = supervisor;
    this.monitor = monitor;
    refresher = new ViewRefresher(router);
  }

  /** Migrates these workflows, and returns a result for each distinct id, in their order. */
  public void migrate(
      List<String> ids, Options options, Consumer<Outcome<List<MigrationResult>>> then) {
    if (ids.isEmpty() || ids.size() > MAX_BATCH) {
      then.accept(new Outcome.Refused<>(Why.INVALID, "Give from 1 to " + MAX_BATCH + " ids."));
    } else if (!options.to().matches("|[0-9a-f]{6,64}")) {
      var why = "Name the program by at least the first 6 digits of the hash that its deploy gave.";
      then.accept(new Outcome.Refused<>(Why.INVALID, why));
    } else if (router.view().getGroupsCount() == 0 || router.view().getRestoring()) {
      then.accept(new Outcome.Unknown<>("This node is not serving a cluster yet."));
    } else if (batches >= MAX_BATCHES) {
      then.accept(new Outcome.Refused<>(Why.OVERLOADED, "Too many migrations are under way."));
    } else {
      batches++;
      new Batch(ids, options, then).begin();
    }
  }

  private final class Batch {
    private final Options options;
    private final Consumer<Outcome<List<MigrationResult>>> then;
    private final Queue<String> waiting;
    private final Map<String, Migration> running = new LinkedHashMap<>();
    private final Map<String, MigrationResult> results = new LinkedHashMap<>();
    private final Loop.Timer timeout;
    private boolean over;

    Batch(List<String> ids, Options options, Consumer<Outcome<List<MigrationResult>>> then) {
      this.options = options;
      this.then = then;
      waiting = new ArrayDeque<>(new LinkedHashSet<>(ids));
      for (var id : waiting) {
        results.put(id, new MigrationResult(id, MigrationResult.Kind.UNKNOWN, "Time ran out."));
      }
      timeout = loop.after(loop.timings().request().migrationBatchMillis, this::end);
    }

    void begin() {
      while (!over && !waiting.isEmpty() && running.size() < MAX_CONCURRENT_IN_BATCH) {
        var id = waiting.remove();
        var migration = new Migration(Migrator.this, id, options, this::finished);
        running.put(id, migration);
        loop.soon(migration::attempt);
      }
      if (running.isEmpty()) {
        end();
      }
    }

    private void finished(MigrationResult result) {
      running.remove(result.id());
      results.put(result.id(), result);
      begin();
    }

    private void end() {
      if (!over) {
        over = true;
        batches--;
        timeout.cancel();
        running.values().forEach(Migration::abandon);
        then.accept(new Outcome.Done<>(List.copyOf(results.values())));
      }
    }
  }
}
