package dev.fermata.cli.triggers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.cli.options.ChannelOwner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "expire",
    description = "Takes a channel's tuples once the time in one of their fields has passed.",
    footer = {"%nExample:", "  fermata expire old-offers offers validUntil --after PT1H"})
public final class ExpireCommand extends DefiningCommand {
  @Parameters(index = "1", paramLabel = "CHANNEL", description = "The channel's name.")
  private @Nullable String channel;

  @Parameters(
      index = "2",
      paramLabel = "FIELD",
      description = "The field with an ISO 8601 time, or a number since 1970.")
  private @Nullable String field;

  @Option(names = "--key", description = "Only this key of the channel. Default: every key.")
  private @Nullable String key;

  @Option(names = "--match", description = "Only tuples with these fields, as JSON.")
  private @Nullable JsonNode match;

  @Option(
      names = "--after",
      description = "How long a tuple outlives that time, as in PT15M or P30D.")
  private @Nullable String after;

  @Option(
      names = "--unit",
      description = "Of a number: seconds or milliseconds. Default: milliseconds, from 1973 on.")
  private @Nullable String unit;

  @Option(names = "--zone", description = "The time zone of a date or time that has no offset.")
  private @Nullable String zone;

  @Option(names = "--move-to", description = "A channel that gets the expired tuples.")
  private @Nullable String moveTo;

  @Mixin private ChannelOwner owner = new ChannelOwner();

  @Override
  ObjectNode fill(ObjectNode spec) {
    return spec.put("kind", "expiry")
        .put("channel", channel)
        .put("namespace", owner.namespace)
        .put("field", field)
        .put("key", key)
        .put("unit", unit)
        .put("zone", zone)
        .put("after", after)
        .put("moveTo", moveTo)
        .set("match", match);
  }
}
