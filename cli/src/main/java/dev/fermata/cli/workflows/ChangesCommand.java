package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.cli.options.ChannelOwner;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.ChangePage.Change;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "changes",
    description = "Prints a channel's committed changes in the serial order, one on each line.",
    footer = {
      "%nExamples:",
      "  fermata changes orders",
      "  fermata changes stock --after 0000000100000004-0000000000000120 --follow --json"
    })
public final class ChangesCommand implements Callable<Integer> {
  private static final Duration LONG_POLL = Duration.ofSeconds(20);

  @Parameters(
      paramLabel = "CHANNEL",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's name.")
  private String channel = "";

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description = "Begins after this position, and not with the cluster's first commit.")
  private @Nullable String after;

  @Option(names = "--follow", description = "Waits for further changes, until it is interrupted.")
  private boolean follow;

  @Option(names = "--json", description = "Prints a JSON object on each line in place of text.")
  private boolean json;

  @Mixin private ChannelOwner owner = new ChannelOwner();
  @Mixin private ClusterUrls cluster = new ClusterUrls();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      // A busy channel has no last page, so stop at the position at which the command began.
      var end = follow ? null : client.read().position();
      while (true) {
        var page =
            client.changes(owner.namespace, channel, after, follow ? LONG_POLL : Duration.ZERO);
        page.changes().forEach(change -> System.out.println(line(change)));
        if (System.out.checkError()) {
          throw new IllegalStateException(
              "The output could not be written, so changes are missing from it.");
        }
        after = page.next();
        if (end != null && page.next().compareTo(end) >= 0) {
          Output.tell("Go on with --after %s", after);
          break;
        }
      }
    }
    return 0;
  }

  private String line(Change change) {
    return json
        ? JsonNodeFactory.instance
            .objectNode()
            .put("position", change.position())
            .put("workflow", change.workflow())
            .put("key", change.key())
            .<ObjectNode>set("tuple", change.tuple())
            .put("count", change.count())
            .toString()
        : "%s  %s  %s  %+d  %s"
            .formatted(
                change.position(),
                change.workflow().isEmpty() ? "-" : change.workflow(),
                change.key(),
                change.count(),
                change.tuple());
  }
}
