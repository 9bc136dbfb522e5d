package dev.fermata.cli.options;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.node.security.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of the commands that talk to a cluster. */
public final class ClusterUrls {
  private static final String LOCAL = "http://127.0.0.1:7100";

  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "URL",
      showDefaultValue = Visibility.NEVER,
      description =
          "The HTTP address of a node, or of several to try in turn. Default: $FERMATA_CLUSTER, or "
              + LOCAL
              + ".")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to keep asking while no node gives an answer.")
  private int timeoutSeconds = 20;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "A secured cluster's authority.pem. Default: $FERMATA_AUTHORITY.")
  private @Nullable Path authority;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file with a token. Default: the token in $FERMATA_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "The namespace to act in. Default: $FERMATA_NAMESPACE, or the token's.")
  private @Nullable String namespace;

  /** For a command whose arguments name the namespace. */
  public Client connectIn(String named) {
    if (namespace != null && !namespace.equals(named)) {
      throw new IllegalArgumentException("This acts in '" + named + "', so leave out --namespace.");
    }
    namespace = named;
    return connect();
  }

  public Client connect() {
    var inherited = System.getenv().getOrDefault("FERMATA_CLUSTER", "").strip();
    var usual = inherited.isEmpty() ? LOCAL : inherited;
    return connectTo(urls.isEmpty() ? List.of(usual.split("\\s*,\\s*", 0)) : urls);
  }

  public Client connectTo(List<String> urls) {
    var client = Client.of(urls, Duration.ofSeconds(timeoutSeconds), credentials());
    client.onDelay(trouble -> Output.tell("%s Trying for up to %d s...", trouble, timeoutSeconds));
    return client;
  }

  /** No option takes the token itself, since any user of a machine can see a command line. */
  private Credentials credentials() {
    var inherited = Credentials.fromEnvironment();
    return new Credentials(
        authority == null ? inherited.authority() : authority,
        tokenFile == null ? inherited.token() : tokenIn(tokenFile),
        namespace == null ? inherited.namespace() : namespace);
  }

  private static String tokenIn(Path file) {
    try {
      var token = TextFiles.uncommented(TextFiles.read(file));
      if (!token.matches("[!-~]+")) {
        throw new IOException(file + " should hold one token, as 'fermata token' prints it.");
      }
      return token;
    } catch (IOException e) {
      throw new UncheckedIOException(TextFiles.explain(e), e);
    }
  }
}
