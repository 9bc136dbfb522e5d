package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Condition;
import dev.fermata.client.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "pause",
    description = {
      "Keeps workflows from running until they are resumed or migrated, such as while a fix is made."
          + " Their calls are still sent, answered and timed out.",
      "It fails if one that was named has ended, is committing, or has another pause."
    },
    footer = {"%nExample:", "  fermata pause --all --type purchase --program 3f2a9c"})
public final class PauseCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;

  record Report(
      long paused, List<String> tooLate, List<String> movedOn, Map<String, String> otherPauses) {}

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long paused;
  private final List<String> tooLate = new ArrayList<>();
  private final List<String> movedOn = new ArrayList<>();
  private final Map<String, String> otherPauses = new LinkedHashMap<>();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      selection
          .ids(client, false)
          .gather(
              Gatherers.mapConcurrent(AT_ONCE, id -> client.admin().pause(id, selection.labels())))
          .forEachOrdered(this::count);
      var text = new StringBuilder("Paused %,d.%n".formatted(paused));
      tooLate.forEach(id -> text.append(Table.text(id)).append(" has ended or is committing.\n"));
      movedOn.forEach(id -> text.append(Table.text(id)).append(" had left that list.\n"));
      otherPauses.forEach(
          (id, reason) ->
              text.append(
                  "%s was paused as %s, and stays so.\n"
                      .formatted(Table.text(id), Table.text(reason))));
      output.print(new Report(paused, tooLate, movedOn, otherPauses), _ -> text.toString());
      selection.requireComplete();
      return (tooLate.isEmpty() && otherPauses.isEmpty()) || selection.isBulk() ? 0 : 1;
    }
  }

  private void count(Status status) {
    var pause = status.paused();
    if (status.tookEffect()) {
      paused++;
    } else if (status.running() && !new Condition(null, selection.labels()).isTrueOf(status)) {
      movedOn.add(status.id());
    } else if (pause == null) {
      tooLate.add(status.id());
    } else if (!pause.reason().equals("operator")) {
      otherPauses.put(status.id(), pause.reason());
    } else {
      paused++;
    }
  }
}
