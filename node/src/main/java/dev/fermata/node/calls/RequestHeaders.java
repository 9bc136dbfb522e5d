package dev.fermata.node.calls;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.workflow.binding.HttpRequests;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the request line and headers for one service, for HTTP/1.1 and for HTTP/2. */
final class RequestHeaders {
  /** A header's name, in the usual HTTP/1.1 spelling and in the lower case that HTTP/2 requires. */
  private record Name(String spelled, AsciiString lowerCase) {
    Name(String spelled) {
      this(spelled, AsciiString.of(spelled.toLowerCase(Locale.ROOT)));
    }
  }

  static final String AGENT_NAME = "Fermata";

  private static final Name KEY = new Name("Idempotency-Key");
  private static final Name CALL = new Name("Fermata-Call");
  private static final Name WORKFLOW = new Name("Fermata-Workflow");
  private static final Name TOKEN = new Name("Fermata-Reply-Token");
  private static final Name TRACE = new Name("traceparent");
  private static final Name TYPE = new Name("Content-Type");
  private static final Name LENGTH = new Name("Content-Length");
  private static final Name AUTHORIZATION = new Name("Authorization");
  private static final Name AGENT = new Name("User-Agent");
  private static final Name CODINGS = new Name("Accept-Encoding");
  private static final Set<String> BODILESS = Set.of("GET", "HEAD", "DELETE");

  final Target target;
  private final @Nullable Signer signer;
  private final @Nullable Proxy forwarder;
  private final AsciiString scheme;
  private final AsciiString authority;
  private final List<ServiceCredentials.Header> credentials;

  /** Caches the last path, since most services have only one operation. */
  private String lastTarget = "";

  private AsciiString lastPath;

  RequestHeaders(Target target, List<ServiceCredentials.Header> credentials) {
    this(target, credentials, null, null);
  }

  RequestHeaders(
      Target target,
      List<ServiceCredentials.Header> credentials,
      @Nullable Signer signer,
      @Nullable Proxy forwarder) {
    this.signer = signer;
    this.forwarder = forwarder;
    this.target = target;
    this.scheme = (target.secure() ? HttpScheme.HTTPS : HttpScheme.HTTP).name();
    this.authority = AsciiString.of(target.authority());
    this.credentials = credentials;
    this.lastPath = AsciiString.of(target.pathOf(lastTarget));
  }

  /**
   * Whether a header stays out of HPACK's dynamic table. Credentials stay out for secrecy, and
   * per-call values because they would evict useful entries.
   */
  static boolean isUnindexed(CharSequence name, CharSequence value) {
    return !PseudoHeaderName.hasPseudoHeaderFormat(name)
        && !AsciiString.contentEquals(CONTENT_TYPE, name)
        && !AsciiString.contentEquals(AGENT.lowerCase, name)
        && !AsciiString.contentEquals(CODINGS.lowerCase, name);
  }

  /** Encodes the request line and headers for HTTP/1.1. */
  byte[] text(PendingCall pendingCall) {
    var text = new StringBuilder(320).append(methodOf(pendingCall.post)).append(' ');
    text.append(forwarder == null ? "" : "http://" + authority)
        .append(pathOf(pendingCall.post).toString())
        .append(" HTTP/1.1\r\nHost: ")
        .append(authority.toString());
    if (forwarder != null && forwarder.authorization() != null) {
      text.append("\r\nProxy-Authorization: ").append(forwarder.authorization());
    }
    forEachHeader(
        pendingCall,
        (name, value) -> text.append("\r\n").append(name.spelled).append(": ").append(value));
    return text.append("\r\n\r\n").toString().getBytes(US_ASCII);
  }

  /** Builds the headers for HTTP/2. */
  Http2Headers fields(PendingCall pendingCall) {
    var fields = new ArrayList<AsciiString>(16);
    forEachHeader(
        pendingCall,
        (name, value) -> {
          fields.add(name.lowerCase);
          fields.add(new AsciiString(value.getBytes(US_ASCII), false));
        });
    return ReadOnlyHttp2Headers.clientHeaders(
        false,
        HttpMethod.valueOf(methodOf(pendingCall.post)).asciiName(),
        pathOf(pendingCall.post),
        scheme,
        authority,
        fields.toArray(AsciiString[]::new));
  }

  /** Visits the headers. A configured credential replaces the call's own header of that name. */
  private void forEachHeader(PendingCall pendingCall, BiConsumer<Name, String> add) {
    var post = pendingCall.post;
    boolean typed = false;
    for (var header : post.http().getHeadersList()) {
      typed |= CONTENT_TYPE.contentEquals(header.getName());
      if (!isCredential(header.getName(), pendingCall)) {
        add.accept(new Name(header.getName()), header.getValue());
      }
    }
    var signed =
        signer == null ? credentials : signer.fill(credentials, target, post, Instant.now());
    signed.forEach(header -> add.accept(new Name(header.name()), header.value()));
    if (pendingCall.accessToken != null) {
      add.accept(AUTHORIZATION, "Bearer " + pendingCall.accessToken);
    }
    // Firewalls refuse a request that names no agent, and without the second any coding is allowed.
    if (!isGiven(AGENT, pendingCall)) {
      add.accept(AGENT, AGENT_NAME);
    }
    if (!isGiven(CODINGS, pendingCall)) {
      add.accept(CODINGS, "identity");
    }
    if (!post.trace().isEmpty()) {
      add.accept(TRACE, Target.printable(post.trace()));
    }
    // A request for an access token is no workflow's call, and gets none of these headers.
    if (!post.call().isEmpty()) {
      // Go's HTTP client, and so many a proxy, repeats a request that has a key and no body.
      if (!post.once() || !post.body().isEmpty()) {
        add.accept(KEY, post.idempotencyKey());
      }
      add.accept(CALL, post.call());
      add.accept(WORKFLOW, Target.printable(post.workflow().replace("%", "%25")));
      add.accept(TOKEN, post.replyToken());
    }
    if (!typed && !post.body().isEmpty()) {
      add.accept(TYPE, "application/json");
    }
    if (!post.body().isEmpty() || !BODILESS.contains(post.method())) {
      add.accept(LENGTH, Integer.toString(post.body().size()));
    }
  }

  private boolean isGiven(Name name, PendingCall pendingCall) {
    for (var header : pendingCall.post.http().getHeadersList()) {
      if (name.lowerCase.contentEquals(header.getName())) {
        return true;
      }
    }
    return !credentials.isEmpty() && isCredential(name.spelled, pendingCall);
  }

  private boolean isCredential(String name, PendingCall pendingCall) {
    return (pendingCall.accessToken != null && name.equals("authorization"))
        || credentials.stream().anyMatch(header -> header.name().equalsIgnoreCase(name));
  }

  /** An older version may have stored a call without checking its method. */
  static String methodOf(Post post) {
    HttpRequests.checkMethod(post.method());
    return post.method();
  }

  private AsciiString pathOf(Post post) {
    if (!post.target().equals(lastTarget)) {
      lastTarget = post.target();
      lastPath = AsciiString.of(target.pathOf(lastTarget));
    }
    return lastPath;
  }
}
