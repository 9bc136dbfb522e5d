package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.fermata.core.service.PulledServices;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A service's parsed base URL.
 *
 * @param multiplexed whether the service speaks HTTP/2
 * @param path the prefix of every request's path, without a trailing slash; may be empty
 * @param believed whether a request that the service refuses over HTTP/2 is known to be unprocessed
 */
public record Target(
    String host, int port, boolean secure, boolean multiplexed, String path, boolean believed) {
  /**
   * Marks a URL whose service may be offered a call again after it has refused it unread, so that
   * its restarts lose fewer once calls. How many fewer was not measured. It is off because a server
   * can act on a request and then disown it, as Vert.x does. Turn it on only for a server that is
   * known never to do that. See journal/http.md.
   */
  private static final String BELIEVED = "believe-refusals";

  /** {@link URI} knows no host with an underscore, which RFC 3986 allows. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(\\w[\\w-]*(?:\\.[\\w-]+)*\\.?|\\[[^]]+])(?::([0-9]{1,5})?)?");

  /** Throws an {@link IllegalArgumentException} unless a service can have this as its address. */
  public static void checkAddress(String address) {
    if (!address.equals(PulledServices.ADDRESS)) {
      var _ = parse(address);
    }
  }

  /**
   * Reads a base URL. {@code h2c} and {@code h2} are {@code http} and {@code https} over HTTP/2.
   */
  public static Target parse(String baseUrl) {
    try {
      var url = new URI(baseUrl);
      var scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
      var authority = AUTHORITY.matcher(requireNonNullElse(url.getRawAuthority(), ""));
      if (!scheme.matches("https?|h2c?") || !authority.matches() || url.getQuery() != null) {
        throw new URISyntaxException(baseUrl, "unusable");
      }
      boolean secure = scheme.equals("https") || scheme.equals("h2");
      int port = Integer.parseInt(requireNonNullElse(authority.group(2), secure ? "443" : "80"));
      if (port > 65_535) {
        throw new URISyntaxException(baseUrl, "no port");
      }
      var path = printable(url.getRawPath().replaceAll("/+$", ""));
      return new Target(
          authority.group(1),
          port,
          secure,
          scheme.startsWith("h2"),
          path,
          BELIEVED.equals(url.getFragment()));
    } catch (URISyntaxException _) {
      // The user info and the query are masked, since they may hold passwords and keys.
      throw new IllegalArgumentException(
          ("'%s' is not a base URL such as http://host:8080/path (or https, h2c, h2)."
                  + " Credentials go in each node's --service-headers.")
              .formatted(
                  baseUrl.replaceFirst("(?s)(?<=//).*@", "…@").replaceFirst("(?s)\\?.*", "?…")));
    }
  }

  /** Whether this URL equals {@code other} or is below it, whatever the version of HTTP. */
  boolean liesUnder(Target other) {
    return host.equalsIgnoreCase(other.host)
        && port == other.port
        && secure == other.secure
        && (path + "/").startsWith(other.path + "/");
  }

  Target origin() {
    return new Target(host, port, secure, multiplexed, "", false);
  }

  String authority() {
    return port == (secure ? 443 : 80) ? host : host + ":" + port;
  }

  String pathOf(String operation) {
    return path + "/" + printable(operation);
  }

  /** Percent-encodes what a request line or a header cannot carry, and leaves the rest alone. */
  static String printable(String text) {
    if (isPrintable(text)) {
      return text;
    }
    var encoded = new StringBuilder();
    for (byte b : text.getBytes(UTF_8)) {
      if (b > ' ' && b < 0x7f) {
        encoded.append((char) b);
      } else {
        encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits(b));
      }
    }
    return encoded.toString();
  }

  private static boolean isPrintable(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) <= ' ' || text.charAt(i) >= 0x7f) {
        return false;
      }
    }
    return true;
  }
}
