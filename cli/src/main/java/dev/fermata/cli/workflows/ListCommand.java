package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.WorkflowText;
import dev.fermata.client.Filter;
import dev.fermata.client.Label;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "list",
    description = "Lists workflows, newest first. With --prefix, in the order of their ids.",
    footer = {
      "%nExamples:",
      "  fermata list --state running --label approver=dana",
      "  fermata list --state running --label approver=dana --order label.due",
      "  fermata list --state running --label approver=dana --count",
      "  fermata list --paused --type purchase",
      "  fermata list --reason sold-out --since 2h"
    })
public final class ListCommand implements Callable<Integer> {
  /** Parses an instant, or a duration before now. */
  static final class Time implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        if (!text.matches("[0-9]{1,9}[smhd]")) {
          return Instant.parse(text);
        }
        return Instant.now().minus(Duration.parse((text.endsWith("d") ? "P" : "PT") + text));
      } catch (DateTimeException _) {
        throw new TypeConversionException("write it like 2027-01-05T12:00:00Z, or like 15m.");
      }
    }
  }

  @Option(names = "--state", description = "running, committed or aborted.")
  private @Nullable String state;

  @Option(
      names = "--label",
      paramLabel = "NAME=VALUE",
      converter = LabelConverter.class,
      showDefaultValue = Visibility.NEVER,
      description = "Only those that have this label. It may be repeated.")
  private List<Label> labels = new ArrayList<>();

  @Option(names = "--type", description = "Only those of this type.")
  private @Nullable String type;

  @Option(names = "--prefix", description = "Only those whose id begins like this.")
  private @Nullable String prefix;

  @Option(names = "--paused", description = "Only those that are paused.")
  private boolean paused;

  @Option(
      names = "--reason",
      description = "Only those that aborted or are paused for this reason.")
  private @Nullable String reason;

  @Option(
      names = "--program",
      paramLabel = "HASH",
      description = "Only those that are running this version: the start of its hash.")
  private @Nullable String program;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Time.class,
      description = "Started then or later: 2027-01-05T12:00:00Z, or 90s, 15m, 2h or 3d ago.")
  private @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Time.class,
      description = "Started before then.")
  private @Nullable Instant until;

  @Option(
      names = "--order",
      description = "newest, id, label.NAME, or -label.NAME for the highest value first.")
  private @Nullable String order;

  @Option(names = "--count", description = "Only print how many there are.")
  private boolean count;

  @Option(names = "--limit", description = "How many at most.")
  private int limit = 100;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var filter =
          new Filter(state, type, prefix, paused, reason, program, since, until, labels, order);
      if (count) {
        output.print(client.count(filter), String::valueOf);
        return 0;
      }
      var workflows = new Listing(client, filter);
      var found = new ArrayList<JsonNode>();
      while (workflows.hasMore() && found.size() <= limit) {
        found.addAll(workflows.nextPage());
      }
      var shown = found.stream().limit(limit).toList();
      output.print(shown, _ -> WorkflowText.list(shown));
      if (shown.size() < found.size()) {
        Output.tell("There are more. Raise --limit, or narrow the list.");
      }
      workflows.requireComplete();
    }
    return 0;
  }
}
