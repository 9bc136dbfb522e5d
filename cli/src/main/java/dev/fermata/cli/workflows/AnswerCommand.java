package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Client;
import dev.fermata.client.UnknownOutcomeException;
import dev.fermata.core.workflow.WorkflowSummary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "answer",
    description = {
      "Answers a workflow's open call in place of its service. The first answer stands for ever, so"
          + " one that the program could not read is refused.",
      "It fails if the call has another answer already."
    },
    footer = {
      "%nExamples:",
      "  fermata answer po-17 '{\"ref\": \"by-phone\", \"approved\": true}' --call approver/approve",
      "  fermata answer po-17 --status 503"
    })
public final class AnswerCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description = "The workflow.")
  private String id = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ANSWER",
      description = "The answer, as JSON.")
  private JsonNode answer = JsonNodeFactory.instance.objectNode();

  @Option(
      names = "--call",
      description = "SERVICE/OPERATION, the Fermata-Call or the key, if several calls are open.")
  private @Nullable String call;

  @Option(names = "--status", description = "The HTTP status. One that is not 2xx is a failure.")
  private int status = 200;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var chosen = choose(client.inspect(id));
      var key = chosen.path("call").asText();
      boolean first = send(client, key);
      var name = Table.text(chosen.path("subject"));
      output.print(
          Map.of("call", name, "key", key, "repeat", !first),
          _ -> first ? "Answered " + name + ".\n" : name + " had an answer already.\n");
      return first ? 0 : 1;
    }
  }

  private boolean send(Client client, String key) {
    try {
      return client.admin().answer(id, key, status, answer);
    } catch (UnknownOutcomeException e) {
      throw new IllegalStateException(
          ("No node confirmed the answer, which may or may not have been recorded. Run this again with --call %s,"
                  + " or it could answer a later call. If that call is no longer open, it needs no answer.")
              .formatted(key),
          e);
    }
  }

  /** No branch waits for a vote, or for a call that a rewind has cut off. */
  private static List<JsonNode> openCalls(JsonNode inspection) {
    if (!inspection.path("state").asText().equals("running")) {
      return List.of();
    }
    var open = new LinkedHashMap<String, ObjectNode>();
    for (var branch : inspection.path("portrait").path("branches")) {
      if (branch.path("waitingFor") instanceof ObjectNode need && need.hasNonNull("call")) {
        open.put(need.path("call").asText(), need.deepCopy());
      }
    }
    for (var listed : inspection.path("calls")) {
      var name = listed.path("call").asText();
      if (!name.isEmpty()) {
        var subject = listed.path("service").asText() + "/" + listed.path("operation").asText();
        open.computeIfAbsent(
                name.substring(0, WorkflowSummary.CALL_NAME_CHARS),
                brief ->
                    JsonNodeFactory.instance
                        .objectNode()
                        .put("call", brief)
                        .put("subject", subject))
            .put("key", listed.path("key").asText());
      }
    }
    return List.copyOf(open.values());
  }

  /** Whether so many branches wait that the inspection may have left some out. */
  private static boolean hidesBranches(JsonNode inspection) {
    var portrait = inspection.path("portrait");
    long waiting =
        portrait
            .path("branches")
            .valueStream()
            .filter(it -> it.path("state").asText().equals("waiting"))
            .count();
    return inspection.path("state").asText().equals("running")
        && waiting == WorkflowSummary.MAX_BRANCHES
        && portrait.path("forked").asInt() > waiting;
  }

  JsonNode choose(JsonNode inspection) {
    var open = openCalls(inspection);
    var matching = open.stream().filter(this::isNamed).toList();
    if (hidesBranches(inspection)) {
      if (call == null || call.contains("/")) {
        throw new IllegalStateException(
            Table.text(id)
                + " has too many waiting branches to list. Give --call the call's Fermata-Call.");
      }
      if (matching.isEmpty()) {
        return JsonNodeFactory.instance.objectNode().put("call", call).put("subject", call);
      }
    }
    if (matching.size() == 1) {
      return matching.getFirst();
    }
    if (open.isEmpty()) {
      throw new IllegalStateException(Table.text(id) + " has no open call.");
    }
    var table = new Table("CALL", "KEY", "REQUEST");
    open.forEach(it -> table.add(it.path("subject"), it.path("call"), it.path("request")));
    throw new IllegalStateException("Name exactly one of its open calls with --call:\n" + table);
  }

  private boolean isNamed(JsonNode need) {
    return call == null
        || call.equals(need.path("subject").asText())
        || call.equals(need.path("key").textValue())
        || call.startsWith(need.path("call").asText());
  }
}
