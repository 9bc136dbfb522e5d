package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A forward proxy that speaks HTTP.
 *
 * @param authorization the value of {@code Proxy-Authorization}
 */
public record Proxy(String host, int port, @Nullable String authorization) {
  private static final Pattern URL =
      Pattern.compile("(?i)(?:http://)?(?!\\w+://)(?:(.*)@)?([^@/]+)/?");

  /** Reads {@code [http://][USER:PASSWORD@]HOST[:PORT]}. An error does not quote the password. */
  static Proxy parse(String url, String setting) {
    var parts = URL.matcher(url);
    try {
      var address = Target.parse("http://" + (parts.matches() ? parts.group(2) : ""));
      return new Proxy(address.host(), address.port(), basic(parts.group(1)));
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException(
          "the node's " + setting + " names no proxy such as http://USER:PASSWORD@HOST:PORT");
    }
  }

  private static @Nullable String basic(@Nullable String userInfo) {
    if (userInfo == null) {
      return null;
    }
    var pair = URLDecoder.decode(userInfo.replace("+", "%2B"), UTF_8);
    var bytes = (userInfo.contains(":") ? pair : pair + ":").getBytes(UTF_8);
    return "Basic " + Base64.getEncoder().encodeToString(bytes);
  }

  public URI url() {
    return URI.create("http://" + NetUtil.toSocketAddressString(host, port));
  }

  /** Passes on its user and password, if it has any. */
  public void withCredentials(BiConsumer<String, String> use) {
    if (authorization != null) {
      var bytes = Base64.getDecoder().decode(authorization.substring("Basic ".length()));
      var pair = new String(bytes, UTF_8).split(":", 2);
      use.accept(pair[0], pair[1]);
    }
  }

  /** Makes a handler that asks the proxy at this address for a tunnel. */
  HttpProxyHandler tunnel(InetSocketAddress address) {
    var headers = new DefaultHttpHeaders().add("User-Agent", RequestHeaders.AGENT_NAME);
    if (authorization != null) {
      headers.add("Proxy-Authorization", authorization);
    }
    return new HttpProxyHandler(address, headers);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
