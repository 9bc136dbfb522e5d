package dev.fermata.cli.cluster;

import dev.fermata.node.local.TokenStores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;

@Command(
    name = "mark-token-store",
    description = {
      "Makes a bucket or a folder the token store of an existing cluster. 'init' does so for a new one.",
      "Nodes take a place for their store only if it has this mark, so that one which is not"
          + " mounted does not pass for an empty store. Run it once, by hand, where the URL works.",
      "The store may not know which nodes have left. So it vouches for a shard's disks only"
          + " once all nodes run with it, and that shard has had a leader since."
    },
    footer = {"%nExample:", "  fermata mark-token-store 's3://tidewell/tokens?region=eu-west-1'"})
public final class MarkTokenStoreCommand implements Runnable {
  @Parameters(
      paramLabel = "URL",
      showDefaultValue = Visibility.NEVER,
      description = "The s3: or file: URL that the nodes get as --token-store.")
  private String url = "";

  @Override
  public void run() {
    TokenStores.mark(url);
    System.out.println("It is marked as a token store. Start every node with it as --token-store.");
  }
}
