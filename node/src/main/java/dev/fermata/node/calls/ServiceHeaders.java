package dev.fermata.node.calls;

import dev.fermata.node.security.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The credentials for outside services. They are read from a file on each node and added as a call
 * is sent, so the core never journals, replicates or shows them. They are keyed by URL, not by
 * service name, so redeploying a name with another address does not leak them.
 */
public final class ServiceHeaders {
  public static final ServiceHeaders NONE = new ServiceHeaders(List.of(), List.of());

  private static final Pattern LINE =
      Pattern.compile("(\\S+)\\s+([A-Za-z0-9_-]+):\\s*([!-~][ -~]*)");
  private static final Pattern OAUTH = Pattern.compile("(\\S+)\\s+oauth\\s+(\\S+)\\s+(.+)");
  private static final Pattern OURS =
      Pattern.compile(
          "host|connection|transfer-encoding|content-(type|length)|idempotency-key|fermata-.*",
          Pattern.CASE_INSENSITIVE);

  record Header(Target under, String name, String value) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final List<Header> headers;
  private final List<OAuthClient> clients;

  private ServiceHeaders(List<Header> headers, List<OAuthClient> clients) {
    this.headers = headers;
    this.clients = clients;
  }

  /**
   * Reads lines of the forms {@code BASE_URL NAME: VALUE} and {@code BASE_URL oauth TOKEN_URL
   * NAME=VALUE…}. Error messages never quote a line, since it holds secrets.
   */
  public static ServiceHeaders read(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException("Cannot read " + file + ". Check --service-headers.");
    }
    var lines = TextFiles.uncommentedLines(file);
    var headers = new ArrayList<Header>();
    var clients = new ArrayList<OAuthClient>();
    for (int i = 0; i < lines.size(); i++) {
      var line = lines.get(i);
      var where = "Line %d of %s".formatted(i + 1, file);
      if (line.isEmpty()) {
        continue;
      }
      var oauth = OAUTH.matcher(line);
      if (oauth.matches()) {
        clients.add(parseClient(oauth, where));
      } else {
        headers.add(parse(line, where));
      }
    }
    return new ServiceHeaders(headers, clients);
  }

  private static OAuthClient parseClient(Matcher parts, String where) throws IOException {
    try {
      return OAuthClient.parse(Target.parse(parts.group(1)), parts.group(2), parts.group(3));
    } catch (IllegalArgumentException _) {
      throw new IOException(
          where
              + " is not of the form 'BASE_URL oauth TOKEN_URL client_id=ID client_secret=SECRET'.");
    }
  }

  private static Header parse(String line, String where) throws IOException {
    var parts = LINE.matcher(line);
    if (!parts.matches()) {
      throw new IOException(where + " is not of the form 'BASE_URL NAME: VALUE'.");
    }
    if (OURS.matcher(parts.group(2)).matches()) {
      throw new IOException(where + " names a header that Fermata sets itself.");
    }
    try {
      return new Header(Target.parse(parts.group(1)), parts.group(2), parts.group(3));
    } catch (IllegalArgumentException _) {
      throw new IOException(where + " does not begin with a base URL.");
    }
  }

  List<Header> of(Target service) {
    return headers.stream().filter(header -> service.liesUnder(header.under())).toList();
  }

  /** Returns the OAuth client with the longest matching base URL, or null if none matches. */
  @Nullable OAuthClient clientOf(Target service) {
    return clients.stream()
        .filter(client -> service.liesUnder(client.under()))
        .max(Comparator.comparingInt(client -> client.under().path().length()))
        .orElse(null);
  }
}
