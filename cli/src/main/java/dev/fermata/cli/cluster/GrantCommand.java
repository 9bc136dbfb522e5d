package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Grant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "grant",
    description = {
      "Opens a namespace's channel to another, or with --revoke closes it again.",
      "Rights add up. It returns once every node that is up obeys it."
    },
    footer = {
      "%nExamples:",
      "  fermata grant warehouse stock --to buying --take",
      "  fermata grant warehouse stock --to buying --revoke"
    })
public final class GrantCommand implements Runnable {
  @Command(
      name = "grants",
      description =
          "Lists the grants that a namespace has given or got. An admin of the cluster sees all.",
      footer = {"%nExample:", "  fermata grants"})
  public static final class Listing implements Runnable {
    record Result(List<Grant> grants) {}

    @Mixin private ClusterUrls cluster = new ClusterUrls();
    @Mixin private Output output = new Output();

    @Override
    public void run() {
      try (var client = cluster.connect()) {
        var grants = client.admin().grants();
        var table = new Table("NAMESPACE", "CHANNEL", "TO", "RIGHTS");
        grants.forEach(it -> table.add(it.namespace(), it.channel(), it.to(), rightsOf(it)));
        output.print(new Result(grants), _ -> table.toString());
      }
    }
  }

  @Parameters(
      index = "0",
      paramLabel = "NAMESPACE",
      showDefaultValue = Visibility.NEVER,
      description = "The one that owns the channel.")
  private String namespace = "";

  @Parameters(
      index = "1",
      paramLabel = "CHANNEL",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's name. The grant is for all its keys.")
  private String channel = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "NAMESPACE",
      showDefaultValue = Visibility.NEVER,
      description = "The one that may use it.")
  private String to = "";

  @Option(names = "--read", description = "To read and count tuples, and to follow their changes.")
  private boolean read;

  @Option(names = "--put", description = "To put tuples.")
  private boolean put;

  @Option(names = "--take", description = "To take and reserve tuples. It includes reading.")
  private boolean take;

  @Option(names = "--revoke", description = "Takes these rights away, or all if none is named.")
  private boolean revoke;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    var rights = rights();
    try (var client = cluster.connectIn(namespace)) {
      var admin = client.admin();
      var grant = revoke ? admin.revoke(channel, to, rights) : admin.grant(channel, to, rights);
      output.print(
          grant,
          _ ->
              "The rights of %s on %s of %s: %s.%n"
                  .formatted(to, channel, namespace, rightsOf(grant)));
    }
  }

  private String[] rights() {
    boolean all = !read && !put && !take;
    if (all && !revoke) {
      throw new IllegalArgumentException("Give at least one of --read, --put and --take.");
    }
    var rights = new ArrayList<String>();
    if (read || all) {
      rights.add("read");
    }
    if (put || all) {
      rights.add("put");
    }
    if (take || all) {
      rights.add("take");
    }
    return rights.toArray(String[]::new);
  }

  private static String rightsOf(Grant grant) {
    return grant.rights().isEmpty() ? "none" : String.join(", ", grant.rights());
  }
}
