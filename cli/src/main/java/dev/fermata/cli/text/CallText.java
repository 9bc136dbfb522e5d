package dev.fermata.cli.text;

import com.fasterxml.jackson.databind.JsonNode;

/** Formats outside calls as tables. */
public final class CallText {
  private CallText() {}

  /** Formats the calls of several workflows. */
  public static String list(JsonNode calls) {
    var table = new Table("WORKFLOW", "CALL", "KEY", "STATE", "FAILED", "NEXT TRY", "LAST ERROR");
    calls.forEach(call -> add(table, call.path("workflow"), name(call), call));
    return table.toString();
  }

  /** Formats the calls of one workflow, followed by an empty line. Returns "" if there are none. */
  static String section(JsonNode calls) {
    var table = new Table("CALL", "KIND", "KEY", "STATE", "FAILED", "NEXT TRY", "LAST ERROR");
    calls.forEach(call -> add(table, name(call), call.path("kind"), call));
    return calls.isEmpty() ? "" : table + "\n";
  }

  private static void add(Table table, Object first, Object second, JsonNode call) {
    table.add(
        first,
        second,
        call.path("key"),
        call.path("state"),
        call.path("failedAttempts"),
        call.path("nextTry"),
        call.path("lastError"));
  }

  private static String name(JsonNode call) {
    return call.path("service").asText() + "/" + call.path("operation").asText();
  }
}
