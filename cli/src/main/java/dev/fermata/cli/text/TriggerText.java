package dev.fermata.cli.text;

import com.fasterxml.jackson.databind.JsonNode;

/** Formats schedules, standing consumers and expiries, with their progress. */
public final class TriggerText {
  private TriggerText() {}

  public static String list(JsonNode triggers) {
    var table =
        new Table(
            "NAME",
            "KIND",
            "STATE",
            "RUNNING",
            "SET ASIDE",
            "COMMITTED",
            "FAILED",
            "REFUSED",
            "SKIPPED",
            "REMOVED",
            "NEXT",
            "LAST ERROR");
    for (var it : triggers) {
      table.add(
          it.path("name"),
          it.path("spec").path("kind"),
          it.path("paused").asBoolean() ? "paused" : "active",
          it.path("running"),
          it.path("setAside"),
          it.path("committed"),
          it.path("failed"),
          it.path("refused"),
          it.path("skipped"),
          it.path("removed"),
          it.path("next"),
          it.path("lastError"));
    }
    return table.toString();
  }
}
