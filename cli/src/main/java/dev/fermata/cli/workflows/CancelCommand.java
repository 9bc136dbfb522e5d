package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "cancel",
    description = {
      "Aborts workflows. This runs none of their code, so it works whatever they are doing.",
      "It fails if one that was named has committed."
    },
    footer = {
      "%nExamples:",
      "  fermata cancel po-17 po-18",
      "  fermata cancel --label supplier=s9",
      "  fermata cancel --all --type purchase --prefix po-",
      "  fermata cancel --all --reason conflict"
    })
public final class CancelCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;
  private static final int BETWEEN_REPORTS = 1_000;

  /**
   * A workflow may end, or lose the pause or label for which it was chosen, before its cancel
   * arrives.
   */
  record Result(
      long cancelled, List<String> committed, List<String> aborted, List<String> movedOn) {}

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long cancelled;
  private final List<String> committed = new ArrayList<>();
  private final List<String> aborted = new ArrayList<>();
  private final List<String> movedOn = new ArrayList<>();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      if (!selection.isBulk()) {
        // Check that every id exists before anything is cancelled.
        selection.ids(client, false).forEach(client::status);
      }
      selection
          .chosen(client, false)
          .gather(Gatherers.mapConcurrent(AT_ONCE, it -> client.cancel(it.id(), it.condition())))
          .forEachOrdered(this::count);
      report();
      selection.requireComplete();
      return committed.isEmpty() || selection.isBulk() ? 0 : 1;
    }
  }

  private void count(Status status) {
    if (status.running()) {
      movedOn.add(status.id());
    } else if (!"cancelled".equals(status.reason())) {
      (status.committed() ? committed : aborted).add(status.id());
    } else if (++cancelled % BETWEEN_REPORTS == 0) {
      Output.tell("%,d cancelled so far...", cancelled);
    }
  }

  private void report() {
    var text = new StringBuilder("Cancelled %,d.%n".formatted(cancelled));
    committed.forEach(id -> text.append(id).append(" had committed.\n"));
    aborted.forEach(id -> text.append(id).append(" had aborted.\n"));
    var left = selection.labels().isEmpty() ? "pause" : "list";
    movedOn.forEach(
        id -> text.append("%s had left that %s, and is not cancelled.\n".formatted(id, left)));
    output.print(new Result(cancelled, committed, aborted, movedOn), _ -> text.toString());
  }
}
