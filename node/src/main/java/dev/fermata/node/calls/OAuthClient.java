package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.node.calls.Words.Word;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A client for the OAuth 2.0 client credentials grant (RFC 6749, section 4.4).
 *
 * @param tokenRequest holds the secret
 * @param bearerType the {@code token_type} that its server gives to bearer tokens
 */
record OAuthClient(Post tokenRequest, Sharing sharing, String bearerType)
    implements ServiceCredentials.Credential {
  /**
   * Whether the nodes use one token. Some servers end a client's token when they issue another, and
   * some accept a token only from the machine that asked for it. A node could tell them apart only
   * by having a call refused, so the operator says which it is.
   */
  enum Sharing {
    SHARED,
    PER_NODE,
    /** Allowed only in a cluster of one node, where the other two are the same. */
    UNSAID
  }

  static final String SAY_SHARING =
      "must say tokens=shared or tokens=per-node, since this cluster has several nodes. Write"
          + " tokens=per-node if the server accepts a token only from the address or certificate"
          + " that asked for it, and otherwise tokens=shared.";

  private static final long TIMEOUT_MILLIS = 10_000;

  /** RFC 6749, section 3.2, forbids repeating a parameter. RFCs 8707 and 8693 allow these. */
  private static final Set<String> REPEATABLE = Set.of("resource", "audience");

  /** The words that instruct the node, and are not sent. */
  private static final Set<String> OPTIONS = Set.of("auth", "tokens", "bearer_type");

  /**
   * Reads what follows the word {@code oauth} in a line.
   *
   * @throws IllegalArgumentException with a message that can follow "Line 3", and holds no secret
   */
  static OAuthClient parse(String tokenUrl, String text) {
    var words = Words.of(text);
    requireNoRepeats(words);
    var id = valueOf("client_id", words).filter(it -> !it.isEmpty());
    var secret = valueOf("client_secret", words);
    if (id.isEmpty() || secret.isEmpty()) {
      throw new IllegalArgumentException("needs both client_id=ID and client_secret=SECRET.");
    }
    var url = parseUrl(tokenUrl);
    var query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    var http = HttpOptions.newBuilder().setTarget(url.getRawPath().replaceFirst("^/", "") + query);
    http.addHeadersBuilder().setName("content-type").setValue("application/x-www-form-urlencoded");
    http.addHeadersBuilder().setName("accept").setValue("application/json");

    var form = new ArrayList<>(words);
    form.removeIf(word -> OPTIONS.contains(word.name()));
    if (valueOf("grant_type", words).isEmpty()) {
      form.addFirst(new Word("grant_type", "client_credentials"));
    }
    if (usesBasic(words)) {
      form.removeIf(word -> word.name().equals("client_id") || word.name().equals("client_secret"));
      var pair = encode(id.get()) + ":" + encode(secret.get());
      var basic = Base64.getEncoder().encodeToString(pair.getBytes(UTF_8));
      http.addHeadersBuilder().setName("authorization").setValue("Basic " + basic);
    }
    var body =
        ByteString.copyFromUtf8(form.stream().map(OAuthClient::encode).collect(joining("&")));
    return new OAuthClient(
        new Post("", originOf(url), "", "", "", "", "", body, TIMEOUT_MILLIS, http.build()),
        sharingOf(words),
        valueOf("bearer_type", words).orElse("Bearer"));
  }

  private static void requireNoRepeats(List<Word> words) {
    var names = new HashSet<String>();
    for (var word : words) {
      if (!names.add(word.name()) && !REPEATABLE.contains(word.name())) {
        throw new IllegalArgumentException(
            "has '%s' twice. Only resource and audience may be repeated. Join scopes with +."
                .formatted(word.name()));
      }
    }
  }

  private static URI parseUrl(String text) {
    try {
      var url = URI.create(text);
      var _ = Target.parse(originOf(url));
      if (url.getRawFragment() == null) {
        return url;
      }
    } catch (IllegalArgumentException _) {
      // Its message may quote a key in the URL.
    }
    throw new IllegalArgumentException(
        "has no usable TOKEN_URL after 'oauth'. It must have neither a password nor a fragment.");
  }

  private static String originOf(URI url) {
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  /** The longer names are those that servers publish (RFC 7591, section 2). */
  private static boolean usesBasic(List<Word> words) {
    return switch (valueOf("auth", words).orElse("basic")) {
      case "basic", "client_secret_basic" -> true;
      case "body", "post", "client_secret_post" -> false;
      default ->
          throw new IllegalArgumentException("must say auth=basic or auth=body, or neither.");
    };
  }

  private static Sharing sharingOf(List<Word> words) {
    return switch (valueOf("tokens", words).orElse(null)) {
      case null -> Sharing.UNSAID;
      case "shared" -> Sharing.SHARED;
      case "per-node" -> Sharing.PER_NODE;
      default -> throw new IllegalArgumentException("must say tokens=shared or tokens=per-node.");
    };
  }

  private static Optional<String> valueOf(String name, List<Word> words) {
    return words.stream().filter(word -> word.name().equals(name)).map(Word::value).findFirst();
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

  /** A {@code +} separates scopes that are not in quotes, and stands for itself anywhere else. */
  private static String encode(Word word) {
    boolean joinsScopes = word.name().equals("scope") && !word.isQuoted();
    var value = joinsScopes ? word.value().replace('+', ' ') : word.value();
    return encode(word.name()) + "=" + encode(value);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
