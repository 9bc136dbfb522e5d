package dev.fermata.cli.options;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that can use a channel of another namespace. */
public final class ChannelOwner {
  @Option(
      names = "--in",
      paramLabel = "NAMESPACE",
      description = "The channel's namespace, if that is another one, which has granted it.")
  public @Nullable String namespace;
}
