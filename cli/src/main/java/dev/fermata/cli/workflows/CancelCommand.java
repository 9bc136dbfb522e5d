package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import dev.fermata.client.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = {
      "Aborts workflows. Their homes do that alone, so it works whatever their programs are doing.",
      "It fails if one that was named has committed."
    },
    footer = {
      "%nExamples:",
      "  fermata cancel po-17 po-18",
      "  fermata cancel --all --type purchase --prefix po-"
    })
public final class CancelCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;
  private static final int BETWEEN_REPORTS = 1_000;

  /** Either ids, or a filter. */
  static final class Which {
    @Parameters(
        paramLabel = "ID",
        arity = "1..*",
        showDefaultValue = Visibility.NEVER,
        description = "The workflows.")
    List<String> ids = new ArrayList<>();

    @ArgGroup(exclusive = false)
    @Nullable Bulk bulk;
  }

  static final class Bulk {
    @Option(
        names = "--all",
        required = true,
        description = "All that are running, or as many as match.")
    boolean all;

    @Option(names = "--type", description = "Only those of this type.")
    @Nullable String type;

    @Option(names = "--prefix", description = "Only those whose id begins like this.")
    @Nullable String prefix;
  }

  /** A workflow may end by itself before its cancel arrives. */
  record Result(long cancelled, List<String> committed, List<String> aborted) {}

  @ArgGroup(multiplicity = "1")
  private Which which = new Which();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long cancelled;
  private final List<String> committed = new ArrayList<>();
  private final List<String> aborted = new ArrayList<>();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      if (which.bulk == null) {
        // A misspelt id is better found before anything is done.
        which.ids.forEach(client::status);
        cancel(client, which.ids);
        report();
        return committed.isEmpty() ? 0 : 1;
      }
      var running = new Listing(client, new Filter("running", which.bulk.type, which.bulk.prefix));
      while (running.hasMore()) {
        cancel(
            client, running.nextPage().stream().map(status -> status.path("id").asText()).toList());
      }
      report();
      running.requireComplete();
      return 0;
    }
  }

  private void cancel(Client client, List<String> ids) {
    ids.stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, client::cancel))
        .forEachOrdered(this::count);
  }

  private void count(Status status) {
    if (!"cancelled".equals(status.reason())) {
      (status.committed() ? committed : aborted).add(status.id());
    } else if (++cancelled % BETWEEN_REPORTS == 0) {
      Output.tell("%,d cancelled so far...", cancelled);
    }
  }

  private void report() {
    var text = new StringBuilder("Cancelled %,d.%n".formatted(cancelled));
    committed.forEach(id -> text.append(id).append(" had committed.\n"));
    aborted.forEach(id -> text.append(id).append(" had aborted.\n"));
    output.print(new Result(cancelled, committed, aborted), _ -> text.toString());
  }
}
