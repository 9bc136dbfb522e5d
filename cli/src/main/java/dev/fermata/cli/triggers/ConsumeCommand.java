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
    name = "consume",
    description = "Starts a workflow for each tuple on a channel, which it takes when it commits.",
    footer = {"%nExample:", "  fermata consume shipping ship orders --limit 32"})
public final class ConsumeCommand extends DefiningCommand {
  @Parameters(
      index = "1",
      paramLabel = "TYPE",
      description = "The workflow type. Its input is the tuple.")
  private @Nullable String type;

  @Parameters(index = "2", paramLabel = "CHANNEL", description = "The channel's name.")
  private @Nullable String channel;

  @Option(names = "--key", description = "Only this key of the channel. Default: every key.")
  private @Nullable String key;

  @Option(names = "--match", description = "Only tuples with these fields, as JSON.")
  private @Nullable JsonNode match;

  @Option(names = "--limit", description = "How many run at once, up to 256. Default: 16.")
  private @Nullable Integer limit;

  @Option(names = "--attempts", description = "How often a tuple is tried. Default: 5.")
  private @Nullable Integer attempts;

  @Option(
      names = "--dead-letters",
      description = "The channel for tuples that keep failing. Default: CHANNEL.dead.")
  private @Nullable String deadLetters;

  @Option(
      names = "--key-field",
      description = "The field of the input that is given the tuple's key.")
  private @Nullable String keyField;

  @Mixin private ChannelOwner owner = new ChannelOwner();

  @Override
  ObjectNode fill(ObjectNode spec) {
    return spec.put("kind", "consumer")
        .put("type", type)
        .put("channel", channel)
        .put("namespace", owner.namespace)
        .put("key", key)
        .put("limit", limit)
        .put("attempts", attempts)
        .put("deadLetters", deadLetters)
        .put("keyField", keyField)
        .set("match", match);
  }
}
