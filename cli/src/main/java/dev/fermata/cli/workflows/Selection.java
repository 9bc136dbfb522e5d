package dev.fermata.cli.workflows;

import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workflows that a command acts on: some ids, or all running ones that match a filter. */
final class Selection {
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

  /** The ids that were given, or else those that match, fetched a page at a time. */
  Stream<String> ids(Client client, boolean onlyPaused) {
    return ids(client, onlyPaused, _ -> false);
  }

  /**
   * @param isLeftOut is asked about the reason of each match's pause, unless a reason was given
   */
  Stream<String> ids(Client client, boolean onlyPaused, Predicate<String> isLeftOut) {
    if (bulk == null) {
      return ids.stream().distinct();
    }
    if (Stream.of(bulk.type, bulk.prefix, bulk.program, bulk.reason).anyMatch(""::equals)) {
      throw new IllegalArgumentException(
          "A filter is empty, and would match every workflow. Leave it out if that is meant.");
    }
    var filter =
        new Filter("running", bulk.type, bulk.prefix)
            .withProgram(bulk.program)
            .withReason(bulk.reason);
    var pages =
        new Listing(client, onlyPaused || bulk.paused ? filter.onlyPaused() : filter).withRetries();
    listing = pages;
    boolean byReason = bulk.reason != null;
    return Stream.generate(() -> pages)
        .takeWhile(Listing::hasMore)
        .flatMap(more -> more.nextPage().stream())
        .filter(it -> byReason || !isLeftOut.test(it.path("paused").path("reason").asText()))
        .map(status -> status.path("id").asText());
  }

  /** Throws if a shard did not answer, so that its workflows were left out. */
  void requireComplete() {
    if (listing != null) {
      listing.requireComplete();
    }
  }
}
