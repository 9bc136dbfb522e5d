package dev.fermata.cli.workflows;

import dev.fermata.client.Client;
import dev.fermata.client.Condition;
import dev.fermata.client.Filter;
import dev.fermata.client.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workflows that a command acts on: some ids, or all running ones that match a filter. */
final class Selection {
  /**
   * @param pausedAs the reason of the pause for which it was chosen, if it was. The workflow may
   *     have moved on since the list was read, so a command passes this on as its condition
   * @param pause the id of the pause in which it was listed, or empty
   */
  record Chosen(String id, @Nullable String pausedAs, String pause, List<Label> labels) {
    Condition condition() {
      return new Condition(pausedAs, labels);
    }
  }

  static final class Bulk {
    @Option(names = "--all", description = "All that are running, or as many as match.")
    boolean all;

    @Option(
        names = "--label",
        paramLabel = "NAME=VALUE",
        converter = LabelConverter.class,
        showDefaultValue = Visibility.NEVER,
        description = "Only those that have this label. It may be repeated, and needs no --all.")
    List<Label> labels = new ArrayList<>();

    @Option(names = "--type", description = "Only those of this type.")
    @Nullable String type;

    @Option(names = "--prefix", description = "Only those whose id begins like this.")
    @Nullable String prefix;

    @Option(
        names = {"--program", "--from"},
        paramLabel = "HASH",
        description =
            "Only those that run this version: the start of the hash that deploy printed.")
    @Nullable String program;

    @Option(names = "--paused", description = "Only those that are paused.")
    boolean paused;

    @Option(names = "--reason", description = "Only those that are paused for this reason.")
    @Nullable String reason;
  }

  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      showDefaultValue = Visibility.NEVER,
      description = "The workflows.")
  private List<String> ids = new ArrayList<>();

  @ArgGroup(exclusive = false)
  private @Nullable Bulk bulk;

  private @Nullable Listing listing;

  boolean isBulk() {
    return bulk != null;
  }

  boolean namesOne() {
    return ids.size() == 1;
  }

  /** The ids that were given, or else those that match, fetched a page at a time. */
  Stream<String> ids(Client client, boolean onlyPaused) {
    return chosen(client, onlyPaused).map(Chosen::id);
  }

  /** A workflow may lose one of these after the list was read, so each step asks for them again. */
  List<Label> labels() {
    return bulk == null ? List.of() : bulk.labels;
  }

  boolean namesReason() {
    return bulk != null && bulk.reason != null;
  }

  /** Like {@link #ids}, with the pause for which each was chosen. */
  Stream<Chosen> chosen(Client client, boolean onlyPaused) {
    if (bulk == null) {
      return ids.stream().distinct().map(id -> new Chosen(id, null, "", labels()));
    }
    if (!bulk.all && bulk.labels.isEmpty()) {
      throw new IllegalArgumentException("Add --all, to say that all which match are meant.");
    }
    if (Stream.of(bulk.type, bulk.prefix, bulk.program, bulk.reason).anyMatch(""::equals)) {
      throw new IllegalArgumentException(
          "A filter is empty, and would match every workflow. Leave it out if that is meant.");
    }
    var filter =
        new Filter("running", bulk.type, bulk.prefix)
            .withProgram(bulk.program)
            .withReason(bulk.reason);
    for (var label : bulk.labels) {
      filter = filter.withLabel(label.name(), label.value());
    }
    var pages =
        new Listing(client, onlyPaused || bulk.paused ? filter.onlyPaused() : filter).withRetries();
    listing = pages;
    boolean byPause = onlyPaused || bulk.paused || namesReason();
    return Stream.generate(() -> pages)
        .takeWhile(Listing::hasMore)
        .flatMap(more -> more.nextPage().stream())
        .map(
            status ->
                new Chosen(
                    status.path("id").asText(),
                    byPause ? status.at("/paused/reason").asText() : null,
                    status.at("/paused/id").asText(),
                    labels()));
  }

  /** Throws if a shard did not answer, so that its workflows were left out. */
  void requireComplete() {
    if (listing != null) {
      listing.requireComplete();
    }
  }
}
