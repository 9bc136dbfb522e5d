package dev.fermata.cli.text;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Formats workflows' statuses, inspections and summaries. */
public final class WorkflowText {
  private static final int MAX_JSON_CHARS = 600;
  private static final int BAR_COLUMNS = 24;

  private WorkflowText() {}

  /** Formats a workflow's id, its state, and its result or else why it has none. */
  public static String outcome(JsonNode status) {
    var more = status.path(status.hasNonNull("result") ? "result" : "detail");
    return Table.text(status.path("id"))
        + ": "
        + state(status)
        + (more.isNull() ? "" : " " + Table.text(more))
        + "\n";
  }

  public static String list(List<JsonNode> statuses) {
    boolean labelled = statuses.stream().anyMatch(status -> status.has("labels"));
    var table =
        new Table(
            "ID",
            "TYPE",
            "STATE",
            "STARTED",
            "PROGRAM",
            "WORKER",
            "EVENTS",
            labelled ? "LABELS" : "");
    for (var status : statuses) {
      table.add(
          status.path("id"),
          status.path("type"),
          state(status),
          status.path("started"),
          shortHash(status.path("program")),
          status.path("worker"),
          status.path("events"),
          labels(status));
    }
    return table.toString();
  }

  public static String inspection(JsonNode workflow) {
    var facts = new Table().add("id", workflow.path("id")).add("state", state(workflow));
    for (var name :
        List.of(
            "type",
            "detail",
            "warning",
            "started",
            "ended",
            "position",
            "worker",
            "program",
            "trace",
            "input",
            "progress",
            "result")) {
      if (workflow.hasNonNull(name)) {
        var text = Table.text(workflow.path(name));
        facts.add(
            name,
            text.length() > MAX_JSON_CHARS ? text.substring(0, MAX_JSON_CHARS) + "..." : text);
      }
    }
    if (workflow.has("labels")) {
      facts.add("labels", labels(workflow));
    }
    for (var line : workflow.path("log")) {
      facts.add("log", line.path("level").asText() + " " + line.path("text").asText());
    }
    if (workflow.has("paused")) {
      facts.addLines("paused", workflow.at("/paused/detail").asText());
      facts.add("", "It waits for 'fermata migrate', 'fermata resume' or 'fermata cancel'.");
      if (workflow.at("/paused/reason").asText().equals("conflict")) {
        var pause = workflow.at("/paused/id").asText();
        facts.add("", "To accept or waive this pause, add --pause " + pause);
      }
      if (workflow.path("calls").findValuesAsText("state").contains("used-up")) {
        facts.add("", "'fermata retry' sends a call again that has used up its attempts.");
      }
    }
    if (workflow.has("failedBranches")) {
      var failed = workflow.path("failedBranches");
      long others = failed.path("count").asLong() - 1;
      facts.add(
          "failed",
          "branch %s%s at %s"
              .formatted(
                  failed.path("branch"),
                  others == 0 ? "" : " (and %,d more)".formatted(others),
                  failed.path("detail").asText()));
    }
    if (workflow.hasNonNull("starving")) {
      var starving = workflow.path("starving");
      facts.add(
          "starving",
          "%s rewinds in a row have brought it no further, since %s/%s keeps changing"
              .formatted(
                  starving.path("rewinds"), channelOf(starving), starving.path("key").asText()));
    }
    if (workflow.has("malformed")) {
      var last = workflow.path("malformed");
      facts.add(
          "malformed",
          "passed over %s tuple(s), last %s on %s/%s: %s"
              .formatted(
                  last.path("count"),
                  last.path("tuple").asText(),
                  channelOf(last),
                  last.path("key").asText(),
                  last.path("problem").asText()));
    }
    var summary = workflow.path("portrait");
    if (workflow.hasNonNull("replayStopped")) {
      return facts + "\nIt was not replayed. " + workflow.path("replayStopped").asText() + "\n";
    }
    if (!summary.isObject()) {
      return facts + "\nIts journal has been purged.\n";
    }
    boolean running = workflow.path("state").asText().equals("running");
    var part =
        summary.path("from").asLong() == 0 && summary.path("until").equals(workflow.path("events"))
            ? ""
            : "\nThis is events %s to %s, of %s. 'fermata replay' runs them all.\n"
                .formatted(summary.path("from"), summary.path("until"), workflow.path("events"));
    return facts
        + part
        + "\n"
        + CallText.section(workflow.path("calls"))
        + messages(workflow)
        + summary(summary, workflow.path("incidents"), running);
  }

  public static String summary(JsonNode summary, JsonNode incidents, boolean running) {
    return Stream.of(branches(summary, running), effects(summary), journal(summary, incidents))
        .filter(section -> !section.isEmpty())
        .collect(joining("\n"));
  }

  private static String labels(JsonNode status) {
    return status
        .path("labels")
        .propertyStream()
        .flatMap(it -> it.getValue().valueStream().map(value -> it.getKey() + "=" + value.asText()))
        .collect(joining(", "));
  }

  private static String messages(JsonNode workflow) {
    var table = new Table("MAILBOX", "MESSAGE", "STATE", "BODY", "REPLY");
    for (var it : workflow.path("messages")) {
      table.add(
          it.path("mailbox"), it.path("id"), it.path("state"), it.path("body"), it.path("reply"));
    }
    long omitted = workflow.path("messagesOmitted").asLong();
    var more = omitted == 0 ? "" : omitted + " earlier messages are not shown.\n";
    return workflow.path("messages").isEmpty() ? "" : table + more + "\n";
  }

  private static String state(JsonNode status) {
    var reason = status.path("reason");
    return status.path("state").asText()
        + (reason.isTextual() ? " (" + Table.text(reason) + ")" : "")
        + (status.hasNonNull("afterCommit")
            ? ", after-commit calls: %s pending, %s failed"
                .formatted(status.at("/afterCommit/pending"), status.at("/afterCommit/failed"))
            : "")
        + (status.hasNonNull("paused")
            ? ", paused (" + Table.text(status.at("/paused/reason")) + ")"
            : "")
        + (status.has("failedBranches") && status.path("state").asText().equals("running")
            ? ", a branch has failed"
            : "")
        + (status.path("committing").asBoolean() ? ", committing" : "");
  }

  private static String branches(JsonNode summary, boolean running) {
    var table = new Table("BRANCH", "OF", "LIFE", "STATE", "AT", "WAITS FOR", "UNTIL");
    for (var branch : summary.path("branches")) {
      var need = branch.path("waitingFor");
      var state = need.isObject() && !running ? "stopped" : branch.path("state");
      table.add(
          branch.path("number"),
          branch.path("parent"),
          bar(branch, summary),
          state,
          need.path("at"),
          need(need),
          need.path("deadline").asText(""));
    }
    int hidden = summary.path("forked").asInt() - summary.path("branches").size();
    return table + notShown(hidden, "more branches");
  }

  private static String notShown(long count, String what) {
    return count > 0 ? "(%d %s are not shown)\n".formatted(count, what) : "";
  }

  private static String bar(JsonNode branch, JsonNode summary) {
    long origin = summary.path("from").asLong();
    double scale = (BAR_COLUMNS - 1.0) / Math.max(1, summary.path("until").asLong() - origin);
    int from = (int) ((branch.path("from").asLong() - origin) * scale);
    int until = (int) ((branch.path("until").asLong() - origin) * scale);
    return ".".repeat(from) + "=".repeat(until - from + 1) + ".".repeat(BAR_COLUMNS - 1 - until);
  }

  private static String channelOf(JsonNode place) {
    var owner = place.hasNonNull("namespace") ? place.path("namespace").asText() + "/" : "";
    return owner + place.path("channel").asText();
  }

  private static String effects(JsonNode summary) {
    var table = new Table();
    for (var effect : summary.path("staged")) {
      table.add(
          "staged",
          "%+d × %s on %s/%s"
              .formatted(
                  effect.path("change").asLong(),
                  effect.path("tuple").asText(),
                  channelOf(effect),
                  effect.path("key").asText()));
    }
    for (var reservation : summary.path("reservations")) {
      table.add(
          "reserved",
          "%d × %s on %s/%s, for %d ms from event %d"
              .formatted(
                  reservation.path("count").asLong(),
                  reservation.path("tuple").asText(),
                  channelOf(reservation),
                  reservation.path("key").asText(),
                  reservation.path("millis").asLong(),
                  reservation.path("event").asLong()));
    }
    summary.path("claims").forEach(claim -> table.add("claims", claim));
    return table
        + notShown(summary.at("/omitted/staged").asLong(), "more staged effects")
        + notShown(summary.at("/omitted/claims").asLong(), "more read conditions");
  }

  private static String journal(JsonNode summary, JsonNode incidents) {
    var table = new Table("EVENT", "TIME", "BRANCH", "AT", "WHAT");
    var byEvent = Comparator.<JsonNode>comparingLong(row -> row.path("event").asLong());
    for (var row :
        Stream.concat(incidents.valueStream(), summary.path("journal").valueStream())
            .sorted(byEvent)
            .toList()) {
      if (row.has("need")) {
        var outcome = row.path("outcome").asText();
        var what = need(row.path("need")) + (outcome.isEmpty() ? "" : " -> " + outcome);
        table.add(
            row.path("event"),
            row.path("time"),
            row.path("branch"),
            row.path("need").path("at"),
            what);
      } else {
        table.add("", "", "", "", incident(row));
      }
    }
    return summary.path("journal").isEmpty() && incidents.isEmpty()
        ? ""
        : notShown(summary.at("/omitted/events").asLong(), "earlier events") + table;
  }

  private static String incident(JsonNode incident) {
    var parts = new ArrayList<String>();
    if (incident.has("migratedTo")) {
      parts.add("migrated to program " + shortHash(incident.path("migratedTo")));
    }
    if (incident.has("retried")) {
      parts.add("a call was retried by hand, undoing %s events".formatted(incident.path("undone")));
    }
    if (incident.path("resumes").asInt() > 0) {
      parts.add("resumed on " + incident.path("worker").asText());
    }
    if (incident.path("rewinds").asInt() > 0) {
      parts.add(
          "rewound %s time(s), undoing %s events"
              .formatted(incident.path("rewinds"), incident.path("undone")));
    }
    return "** " + String.join("; ", parts);
  }

  private static String shortHash(JsonNode hash) {
    return "%.12s".formatted(hash.asText());
  }

  private static String need(JsonNode need) {
    return need.isObject() ? need.path("verb").asText() + " " + need.path("subject").asText() : "";
  }
}
