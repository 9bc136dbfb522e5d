package dev.fermata.cli.triggers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "schedule",
    description = "Starts a workflow at the times of a cron expression.",
    footer = {"%nExample:", "  fermata schedule nightly report '30 2 * * *' --zone Europe/Oslo"})
public final class ScheduleCommand extends DefiningCommand {
  @Parameters(index = "1", paramLabel = "TYPE", description = "The workflow type.")
  private @Nullable String type;

  @Parameters(
      index = "2",
      paramLabel = "CRON",
      description = "Five fields, or six with the seconds first.")
  private @Nullable String cron;

  @Option(names = "--input", description = "The input of each run, as JSON. Default: {}.")
  private @Nullable JsonNode input;

  @Option(names = "--zone", description = "The time zone. Default: UTC.")
  private @Nullable String zone;

  @Option(
      names = "--overlap",
      description = "For a time that falls due during a run: skip (the default), wait or allow.")
  private @Nullable String overlap;

  @Option(
      names = "--missed",
      description =
          "Which times are started over a minute late: latest (the default), none or all.")
  private @Nullable String missed;

  @Option(
      names = "--time-field",
      description = "The field of the input that is given the scheduled time.")
  private @Nullable String timeField;

  @Override
  ObjectNode fill(ObjectNode spec) {
    return spec.put("kind", "schedule")
        .put("type", type)
        .put("cron", cron)
        .put("zone", zone)
        .put("overlap", overlap)
        .put("missed", missed)
        .put("timeField", timeField)
        .set("input", input);
  }
}
