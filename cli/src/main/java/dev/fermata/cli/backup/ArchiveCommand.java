package dev.fermata.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Admin.ArchiveMode;
import dev.fermata.client.Client;
import dev.fermata.core.archive.ArchiveModes;
import dev.fermata.node.process.Durations;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "archive",
    description = {
      "Starts archiving the cluster continuously, or changes how, and returns once the archive has",
      "all that was committed before. The archive is either a backup or a standby.",
      "Without a URL, it shows how the archive stands."
    },
    footer = {
      "%nExamples:",
      "  fermata archive 's3://tidewell/archive?region=eu-west-1' --retain 3d --standby",
      "  fermata archive file:/mnt/far/archive --verify"
    })
public final class ArchiveCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);

  record Verified(String url, String cluster, String from, String to) {}

  @Parameters(
      paramLabel = "URL",
      arity = "0..1",
      description =
          "file:/FOLDER, which every node must see, or s3://BUCKET/PREFIX?region=R[&endpoint=URL]."
              + " A parameter key=/FILE encrypts it.")
  private @Nullable String url;

  @Option(
      names = "--retain",
      converter = Durations.class,
      description = "How far back it can be restored. Default: as it is, or 7d.")
  private @Nullable Duration retention;

  @Option(
      names = "--every",
      converter = Durations.class,
      description =
          "The longest time between two recovery points, up to 5s. Default: as it is, or 500ms.")
  private @Nullable Duration every;

  @Option(
      names = "--backup",
      description =
          "The cluster never waits for it. It can be restored, but not promoted. The default for a new archive.")
  private boolean backup;

  @Option(
      names = "--standby",
      description =
          "Every answer and every call waits until the archive has it, so a promotion loses nothing.")
  private boolean standby;

  @Option(names = "--verify", description = "Only reads and checks all of it. It needs no cluster.")
  private boolean verify;

  @Option(names = "--stop", description = "Ends the archive. It can still be restored.")
  private boolean stop;

  @Option(
      names = "--force",
      description =
          "With --stop: goes on without the store. For a standby, a stop must first have waited"
              + " 15 minutes, and you must make sure that it has not been promoted.")
  private boolean force;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    if (backup && standby) {
      throw new IllegalArgumentException("An archive is either a --backup or a --standby.");
    }
    boolean sets = retention != null || every != null || backup || standby;
    if ((url == null ? verify || sets : stop) || (verify && sets) || (force && !stop)) {
      throw new IllegalArgumentException(
          "Give a URL with its settings, a URL with --verify, or --stop with no URL.");
    }
    if (url != null && verify) {
      verify(url);
      return 0;
    }
    try (var client = cluster.connect()) {
      var status =
          url != null ? start(client, url) : stop ? stop(client) : client.admin().archive();
      output.print(status, ArchiveCommand::describe);
      return url == null || status.path("state").asText().equals("running") ? 0 : 1;
    }
  }

  private void verify(String archive) {
    var restore = new ArchiveRestore(archive);
    var from = restore.verify();
    var id = restore.manifest().getOrigin().getCluster();
    var result = new Verified(archive, id, from, restore.point());
    output.print(
        result,
        _ ->
            "Cluster %s can be restored%n  from %s%n  to   %s%n"
                .formatted(id, result.from, result.to));
  }

  private JsonNode start(Client client, String archive) throws InterruptedException {
    var mode = standby ? ArchiveMode.STANDBY : backup ? ArchiveMode.BACKUP : null;
    client.admin().startArchive(archive, every, retention, mode);
    // A status has no cut while the store is away. The next cut may have been opened already, and
    // a standby that becomes a backup holds its answers for one more.
    long wanted =
        await(client, "running", status -> status.has("latest")).at("/latest/cut").asLong()
            + (backup ? 3 : 2);
    return await(
        client,
        "running",
        status ->
            status.at("/latest/cut").asLong() >= wanted
                && !status.has("problem")
                && hasItsMode(status));
  }

  /** A change of the mode takes effect a few cuts later. */
  private static boolean hasItsMode(JsonNode status) {
    return status.at("/latest/promotable").asBoolean()
        == status.path("mode").asText().equals("standby");
  }

  private JsonNode stop(Client client) throws InterruptedException {
    client.admin().stopArchive(force);
    var forceFrom = client.admin().archive().path("forceFrom");
    if (!forceFrom.isMissingNode()) {
      Output.tell("If the store stays away, add --force from %s on.", forceFrom.asText());
    }
    return await(client, "stopping", _ -> false);
  }

  private static JsonNode await(Client client, String whileState, Predicate<JsonNode> done)
      throws InterruptedException {
    for (var told = ""; ; Thread.sleep(POLL)) {
      var status = client.admin().archive();
      if (done.test(status) || !status.path("state").asText().equals(whileState)) {
        return status;
      }
      var problem = status.path("problem").asText(told);
      if (!problem.equals(told)) {
        Output.tell("Waiting: %s", problem);
        told = problem;
      }
    }
  }

  private static String describe(JsonNode status) {
    var state = status.path("state").asText();
    if (state.equals("off")) {
      return "The cluster has no archive.\n";
    }
    var text = new StringBuilder();
    text.append("The archive at %s is %s.%n".formatted(status.path("url").asText(), state));
    if (status.has("latest")) {
      text.append(
          "%s %s (%s).%n"
              .formatted(
                  status.has("problem")
                      ? "Its latest recovery point is at"
                      : "It can be restored up to",
                  status.at("/latest/position").asText(),
                  status.at("/latest/time").asText()));
      text.append(
          status.has("checked")
              ? "The check for damage last finished a round at %s.%n"
                  .formatted(status.path("checked").asText())
              : "The check for damage has not finished a round yet.\n");
    }
    text.append(
        switch (status.path("mode").asText()) {
          case "backup" -> "It is a backup: nothing waits for it, and it cannot be promoted.\n";
          case "standby" -> "It is a standby: every answer and every call waits for it.\n";
          default -> ArchiveModes.CHOOSE + "\n";
        });
    if (status.has("problem")) {
      text.append("It has a problem: %s%n".formatted(status.path("problem").asText()));
    }
    return text.toString();
  }
}
