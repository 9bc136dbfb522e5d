package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.schema.HttpOptions;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.stream.Collectors;

/**
 * A client for the OAuth 2.0 client credentials grant (RFC 6749, section 4.4).
 *
 * @param tokenRequest holds the secret
 */
record OAuthClient(Post tokenRequest) implements ServiceCredentials.Credential {
  private static final long TIMEOUT_MILLIS = 10_000;

  /**
   * Reads {@code NAME=VALUE} words. The id and the secret go into a Basic header, or into the body
   * with {@code auth=body}. All others, such as {@code scope}, go into the body, where a {@code +}
   * in them stands for a space.
   */
  static OAuthClient parse(String tokenUrl, String words) {
    var form = new LinkedHashMap<String, String>();
    form.put("grant_type", "client_credentials");
    for (var word : words.split("\\s+", -1)) {
      var pair = word.split("=", 2);
      if (pair.length < 2) {
        throw new IllegalArgumentException("a word has no '='");
      }
      form.put(pair[0], pair[0].startsWith("client_") ? pair[1] : pair[1].replace('+', ' '));
    }
    var id = form.get("client_id");
    var secret = form.get("client_secret");
    var url = URI.create(tokenUrl);
    var origin = url.getScheme() + "://" + url.getRawAuthority();
    var _ = Target.parse(origin);
    if (id == null || secret == null) {
      throw new IllegalArgumentException("a part is missing");
    }
    var query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    var http = HttpOptions.newBuilder().setTarget(url.getRawPath().replaceFirst("^/", "") + query);
    http.addHeadersBuilder().setName("content-type").setValue("application/x-www-form-urlencoded");
    http.addHeadersBuilder().setName("accept").setValue("application/json");
    if (!"body".equals(form.remove("auth"))) {
      form.remove("client_id");
      form.remove("client_secret");
      var basic =
          Base64.getEncoder().encodeToString((encode(id) + ":" + encode(secret)).getBytes(UTF_8));
      http.addHeadersBuilder().setName("authorization").setValue("Basic " + basic);
    }
    var body =
        form.entrySet().stream()
            .map(it -> encode(it.getKey()) + "=" + encode(it.getValue()))
            .collect(Collectors.joining("&"));
    return new OAuthClient(
        new Post(
            "",
            origin,
            "",
            "",
            "",
            "",
            "",
            ByteString.copyFromUtf8(body),
            TIMEOUT_MILLIS,
            http.build()));
  }

  /** Its path decides which {@code tls} line counts. */
  Target server() {
    return Target.parse(toString());
  }

  @Override
  public Object slot() {
    return "authorization";
  }

  /** Leaves out the query, which may hold a key. */
  @Override
  public String toString() {
    return tokenRequest.baseUrl() + "/" + tokenRequest.target().replaceFirst("\\?.*", "");
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
