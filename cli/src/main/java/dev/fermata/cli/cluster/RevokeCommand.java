package dev.fermata.cli.cluster;

import dev.fermata.node.security.Authority;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = {
      "Revokes a holder's tokens, or a node's certificate.",
      "A node obeys within seconds of getting the file 'revoked', without a restart."
    },
    footer = {"%nExample:", "  fermata revoke --dir secrets --holder shop"})
public final class RevokeCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The folder that 'fermata certify' made.")
  private Path dir = Path.of("");

  @Option(names = "--holder", description = "Whose tokens to revoke, also those made later.")
  private @Nullable String holder;

  @Option(names = "--certificate", paramLabel = "FILE", description = "The node.pem to revoke.")
  private @Nullable Path certificate;

  @Override
  public void run() {
    if (holder == null && certificate == null) {
      throw new IllegalArgumentException("Say what to revoke: --holder or --certificate.");
    }
    var authority = new Authority(dir);
    if (holder != null) {
      authority.revokeHolder(holder);
    }
    if (certificate != null) {
      authority.revokeCertificate(certificate);
    }
    System.out.printf(
        "Revoked in %s and its hosts' folders. Copy that file to every node's --security folder.%n",
        dir.resolve("revoked"));
  }
}
