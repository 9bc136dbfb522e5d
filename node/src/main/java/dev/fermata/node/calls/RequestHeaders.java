package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.HttpRequests;
import dev.fermata.http.HeaderBlock;
import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the request line and headers for one service, for HTTP/1.1 and for HTTP/2. */
final class RequestHeaders {
  /** A header's name, as it is spelled and as each version of HTTP has it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  private record Name(String spelled, byte[] inHttp1, HeaderBlock.Name inHttp2) {
    Name(String spelled) {
      this(spelled, ascii(spelled + ": "), new HeaderBlock.Name(spelled));
    }
  }

  static final String AGENT_NAME = "Fermata";
  private static final byte[] OWN_AGENT = ascii(AGENT_NAME);

  private static final byte[] IDENTITY = ascii("identity");
  private static final byte[] JSON = ascii("application/json");
  private static final Name KEY = new Name("Idempotency-Key");
  private static final Name CALL = new Name("Fermata-Call");
  private static final Name WORKFLOW = new Name("Fermata-Workflow");
  private static final Name NAMESPACE = new Name("Fermata-Namespace");
  private static final Name TOKEN = new Name("Fermata-Reply-Token");
  private static final Name REPEAT = new Name("Fermata-Repeat");
  private static final Name OWN_HEADERS = new Name("Fermata-Headers");
  private static final Name TRACE = new Name("traceparent");
  private static final Name TYPE = new Name("Content-Type");
  private static final Name LENGTH = new Name("Content-Length");
  private static final Name AUTHORIZATION = new Name("Authorization");
  private static final Name AGENT = new Name("User-Agent");
  private static final Name CODINGS = new Name("Accept-Encoding");
  private static final Set<String> BODILESS = Set.of("GET", "HEAD", "DELETE");
  private static final int LINE_END = '\r' << 8 | '\n';

  final Target target;
  private final byte[] scheme;
  private final byte[] authority;
  private final List<ServiceCredentials.Header> credentials;
  private final List<Name> credentialNames;
  private final @Nullable Signer signer;

  /** What stands before and after the path in HTTP/1.1. */
  private final byte[] beforePath;

  private final byte[] afterPath;

  /** The headers of the request that is being built. */
  private final List<Name> names = new ArrayList<>();

  private final List<byte[]> values = new ArrayList<>();

  private final HeaderBlock block = new HeaderBlock();

  /** A workflow's calls come in a row. */
  private String lastWorkflow = "";

  private byte[] lastLocalName = {};
  private Namespace lastNamespace = Namespace.DEFAULT;

  /** Caches the last path, since most services have only one operation. */
  private String lastTarget = "";

  private byte[] lastPath;

  RequestHeaders(Target target, List<ServiceCredentials.Header> credentials) {
    this(target, credentials, null, null);
  }

  RequestHeaders(
      Target target,
      List<ServiceCredentials.Header> credentials,
      @Nullable Signer signer,
      @Nullable Proxy forwarder) {
    this.target = target;
    this.scheme = ascii(target.secure() ? "https" : "http");
    this.authority = ascii(target.authority());
    this.credentials = credentials;
    this.credentialNames = credentials.stream().map(header -> new Name(header.name())).toList();
    this.signer = signer;
    this.lastPath = ascii(target.pathOf(lastTarget));
    this.beforePath = ascii(forwarder == null ? "" : "http://" + target.authority());
    var password = forwarder == null ? null : forwarder.authorization();
    var forProxy = password == null ? "" : "Proxy-Authorization: " + password + "\r\n";
    this.afterPath = ascii(" HTTP/1.1\r\nHost: " + target.authority() + "\r\n" + forProxy);
  }

  /** An older version may have stored a call without checking its method. */
  static String methodOf(Post post) {
    HttpRequests.checkMethod(post.method());
    return post.method();
  }

  /** Writes all that follows the method and its space in HTTP/1.1, up to the body. */
  void writeAfterMethod(PendingCall pendingCall, ByteBuf out) {
    collect(pendingCall);
    out.writeBytes(beforePath).writeBytes(pathOf(pendingCall.post)).writeBytes(afterPath);
    for (int i = 0; i < names.size(); i++) {
      out.writeBytes(names.get(i).inHttp1).writeBytes(values.get(i)).writeShort(LINE_END);
    }
    out.writeShort(LINE_END);
  }

  /** Builds the headers for HTTP/2. They are valid until the next call. */
  HeaderBlock fields(PendingCall pendingCall) {
    collect(pendingCall);
    block.begin(methodOf(pendingCall.post), scheme, authority, pathOf(pendingCall.post));
    for (int i = 0; i < names.size(); i++) {
      block.add(names.get(i).inHttp2, values.get(i));
    }
    return block;
  }

  /** A configured credential replaces the call's own header of that name. */
  private void collect(PendingCall pendingCall) {
    var post = pendingCall.post;
    names.clear();
    values.clear();
    var signed =
        signer == null ? credentials : signer.fill(credentials, target, post, Instant.now());
    for (int i = 0; i < signed.size(); i++) {
      add(credentialNames.get(i), ascii(signed.get(i).value()));
    }
    if (pendingCall.accessToken != null) {
      add(AUTHORIZATION, ascii("Bearer " + pendingCall.accessToken));
    }
    int configured = names.size();
    if (post.http().getHeadersCount() > 0) {
      addOwnHeaders(post, configured);
    }
    int given = names.size();
    // Firewalls refuse a request that names no agent, and without the second any coding is allowed.
    if (!isAmongFirst(given, AGENT)) {
      add(AGENT, OWN_AGENT);
    }
    if (!isAmongFirst(given, CODINGS)) {
      add(CODINGS, IDENTITY);
    }
    // A request for an access token is no workflow's call.
    if (!post.call().isEmpty()) {
      identify(post);
    }
    if (pendingCall.repeat != null && pendingCall.repeat.getAttempts() > 0) {
      add(REPEAT, ascii(describe(pendingCall.repeat, System.currentTimeMillis())));
    }
    if (!post.body().isEmpty() && !isAmongFirst(given, TYPE)) {
      add(TYPE, JSON);
    }
    if (!post.body().isEmpty() || !BODILESS.contains(post.method())) {
      add(LENGTH, ascii(Integer.toString(post.body().size())));
    }
  }

  /** They are named too, since a service could not tell them from those that a proxy adds. */
  private void addOwnHeaders(Post post, int configured) {
    var own = new LinkedHashSet<String>();
    for (var header : post.http().getHeadersList()) {
      var name = new Name(header.getName());
      if (!isAmongFirst(configured, name)) {
        add(name, ascii(header.getValue()));
        own.add(header.getName());
      }
    }
    own.remove("content-type");
    // A confirm or a release only repeats those of its prepare.
    if (!own.isEmpty() && !post.call().isEmpty() && !post.http().getUnblocks()) {
      add(OWN_HEADERS, ascii(String.join(", ", own)));
    }
  }

  private void identify(Post post) {
    if (!post.trace().isEmpty()) {
      add(TRACE, ascii(Target.printable(post.trace())));
    }
    var call = ascii(post.call());
    // Go's HTTP client, and so many a proxy, repeats a request that has a key and no body.
    if (!post.once() || !post.body().isEmpty()) {
      add(KEY, post.idempotencyKey().equals(post.call()) ? call : ascii(post.idempotencyKey()));
    }
    add(CALL, call);
    if (!post.workflow().equals(lastWorkflow)) {
      lastLocalName =
          ascii(Target.printable(Namespace.localName(post.workflow()).replace("%", "%25")));
      lastNamespace = Namespace.of(post.workflow());
      lastWorkflow = post.workflow();
    }
    add(WORKFLOW, lastLocalName);
    if (!lastNamespace.isDefault()) {
      add(NAMESPACE, ascii(lastNamespace.name()));
    }
    add(TOKEN, ascii(post.replyToken()));
  }

  /** A dictionary in the syntax of RFC 9651. A time of failure that is not known is that of now. */
  private static String describe(Repeat repeat, long nowMillis) {
    return "attempt="
        + (repeat.getAttempts() + 1)
        + ", reason="
        + repeat.getReason().name().toLowerCase(Locale.ROOT).replace('_', '-')
        + ", failed="
        + (repeat.getFailedWallMillis() > 0 ? repeat.getFailedWallMillis() : nowMillis)
        + ", sent="
        + nowMillis
        + (repeat.getReason() == Repeat.Reason.SILENCE
            ? ", waited=" + repeat.getWaitedMillis()
            : "");
  }

  private void add(Name name, byte[] value) {
    names.add(name);
    values.add(value);
  }

  private boolean isAmongFirst(int count, Name name) {
    for (int i = 0; i < count; i++) {
      if (names.get(i).spelled.equalsIgnoreCase(name.spelled)) {
        return true;
      }
    }
    return false;
  }

  private byte[] pathOf(Post post) {
    if (!post.target().equals(lastTarget)) {
      lastTarget = post.target();
      lastPath = ascii(target.pathOf(lastTarget));
    }
    return lastPath;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
