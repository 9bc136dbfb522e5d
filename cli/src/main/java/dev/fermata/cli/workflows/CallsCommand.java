package dev.fermata.cli.workflows;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.CallText;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "calls",
    description =
        "Lists the after-commit calls, confirms, releases and notices that are not delivered.",
    footer = {"%nExample:", "  fermata calls --state failed --service shipper"})
public final class CallsCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;

  private record Listed(String workflow, String key) {}

  @Option(names = "--state", description = "pending or failed.")
  private @Nullable String state;

  @Option(names = "--service", description = "Only those of this service.")
  private @Nullable String service;

  @Option(names = "--limit", description = "How many at most.")
  private int limit = 100;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var found = new LinkedHashMap<Listed, JsonNode>();
      try {
        if (state == null) {
          var _ = list(client, "failed", service, limit, found); // So that these come first.
        }
        requireComplete(list(client, state, service, limit, found));
      } finally {
        output.print(found.values().stream().limit(limit).toList(), CallText::list);
      }
      if (found.size() > limit) {
        Output.tell("There are more. Raise --limit, or give a --service.");
      }
    }
    return 0;
  }

  /**
   * Adds calls until there are more than the limit, and returns the shards that were missing. A
   * call may be on several pages.
   */
  private static Set<Integer> list(
      Client client,
      @Nullable String state,
      @Nullable String service,
      int limit,
      Map<Listed, JsonNode> found) {
    var silent = new TreeSet<Integer>();
    for (var after = ""; after != null && found.size() <= limit; ) {
      var page = client.partialCalls(state, service, after);
      page.path("silent").forEach(shard -> silent.add(shard.asInt()));
      for (var call : page.path("calls")) {
        found.put(new Listed(call.path("workflow").asText(), call.path("key").asText()), call);
      }
      after = page.path("next").textValue();
    }
    return silent;
  }

  private static void requireComplete(Set<Integer> silent) {
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          "Shards "
              + silent
              + " did not answer, so their calls are left out. 'fermata status' says why.");
    }
  }

  /** What resending and discarding have in common: the choice of calls. */
  abstract static class Resolving implements Callable<Integer> {
    @Parameters(
        paramLabel = "ID",
        arity = "0..*",
        showDefaultValue = Visibility.NEVER,
        description = "The workflows whose calls are meant.")
    private List<String> ids = new ArrayList<>();

    @Option(
        names = "--key",
        description = "Only the call with this key, as 'fermata calls' shows it.")
    private @Nullable String key;

    @Option(names = "--all", description = "In place of ids: all calls that have failed.")
    private boolean all;

    @Option(names = "--service", description = "With --all: only those of this service.")
    private @Nullable String service;

    @Mixin private ClusterUrls cluster = new ClusterUrls();

    abstract void resolve(Client client, String id, @Nullable String key);

    abstract String verb();

    String state() {
      return "failed";
    }

    @Override
    public Integer call() {
      if (all != ids.isEmpty() || (all && key != null) || (!all && service != null)) {
        throw new IllegalArgumentException(
            "Give either ids, perhaps with --key, or --all, perhaps with --service.");
      }
      if ("".equals(key) || "".equals(service)) {
        throw new IllegalArgumentException(
            "A filter is empty, and would match every call. Leave it out if that is meant.");
      }
      try (var client = cluster.connect()) {
        for (var id : ids) {
          resolve(client, id, key);
          System.out.printf(
              "%s the %scalls of %s.%n", verb(), state().equals("failed") ? "failed " : "", id);
        }
        if (all) {
          resolveAll(client);
        }
      }
      return 0;
    }

    /** Lists all calls first, since a resent call that fails again would be listed again. */
    private void resolveAll(Client client) {
      var calls = new LinkedHashMap<Listed, JsonNode>();
      requireComplete(list(client, state(), service, Integer.MAX_VALUE, calls));
      var byWorkflow = calls.keySet().stream().collect(groupingBy(Listed::workflow)).values();
      long resolved =
          byWorkflow.stream()
              .gather(Gatherers.mapConcurrent(AT_ONCE, some -> resolveInTurn(client, some)))
              .reduce(0L, Long::sum);
      System.out.printf("%s %,d calls.%n", verb(), resolved);
    }

    /**
     * Requests about one workflow must not overlap, since its home refuses one that is overtaken.
     */
    private long resolveInTurn(Client client, List<Listed> calls) {
      return calls.stream().filter(it -> resolveIfStillThere(client, it.workflow, it.key)).count();
    }

    private boolean resolveIfStillThere(Client client, String id, String callKey) {
      try {
        resolve(client, id, callKey);
        return true;
      } catch (RefusedException refused) {
        if (refused.status() != 404 && refused.status() != 410) {
          throw refused;
        }
        return false;
      }
    }
  }

  @Command(
      name = "resend",
      description = "Sends after-commit calls that have failed again, under the same keys.",
      footer = {
        "%nExamples:",
        "  fermata resend po-17",
        "  fermata resend --all --service shipper"
      })
  public static final class Resend extends Resolving {
    @Override
    void resolve(Client client, String id, @Nullable String key) {
      client.admin().resendCalls(id, key);
    }

    @Override
    String verb() {
      return "Resent";
    }
  }

  @Command(
      name = "discard",
      description = "Gives up after-commit calls for good. Each is logged by its home's leader.",
      footer = {
        "%nExamples:",
        "  fermata discard po-17",
        "  fermata discard --all --pending --service fax"
      })
  public static final class Discard extends Resolving {
    @Option(
        names = "--pending",
        description =
            "With ids: also those that are pending. With --all: those in place of the failed.")
    private boolean pending;

    @Override
    void resolve(Client client, String id, @Nullable String key) {
      if (pending) {
        client.admin().discardCalls(id, key);
      } else {
        client.admin().discardFailedCalls(id, key);
      }
    }

    @Override
    String verb() {
      return "Discarded";
    }

    @Override
    String state() {
      return pending ? "pending" : "failed";
    }
  }
}
