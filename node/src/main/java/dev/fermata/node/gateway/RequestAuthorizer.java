package dev.fermata.node.gateway;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.http.Request;
import dev.fermata.node.security.Role;
import dev.fermata.node.security.Tokens;
import dev.fermata.node.security.Tokens.Verdict;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.time.Instant;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a request's origin, token and namespace, before any of its body is buffered. */
final class RequestAuthorizer {
  private static final String BEARER = "Bearer ";
  private static final AsciiString NAMESPACE = AsciiString.cached("fermata-namespace");
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  /** A name, an IPv4 address or an IPv6 address in brackets, and perhaps a port. */
  private static final Pattern AUTHORITY =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?");

  private final AccessMode accessMode;

  /** The last host that was found to be this node's. Nearly all requests name the same. */
  private @Nullable String ownAuthority;

  RequestAuthorizer(AccessMode accessMode) {
    this.accessMode = accessMode;
  }

  Authorization authorize(Request request, Route route) {
    if (isCrossSite(request)) {
      return new Problem(
          403,
          "Pages of other sites may not use this cluster. Give a proxy's name as --allow-host.");
    }
    return switch (accessMode) {
      case AccessMode.Open open ->
          isRebound(request, open)
              ? new Problem(
                  403,
                  "A node without --security answers only to its address, its --host and the names of --allow-host.")
              : Principal.OF_AN_OPEN_NODE.choosing(request.header(NAMESPACE));
      case AccessMode.Locked(var security) ->
          route.role() == Role.ANYONE
              ? Principal.STRANGER
              : byToken(request, security.tokens(), route);
    };
  }

  /** Says at any later time whether the request's token is still valid. */
  BooleanSupplier validityOf(Request request) {
    var token = tokenOf(request);
    return token != null && accessMode instanceof AccessMode.Locked(var security)
        ? () -> security.tokens().check(token, Instant.now()) instanceof Verdict.Valid
        : () -> true;
  }

  /** Detects cross-site requests. A browser sends Origin with any request that can change state. */
  private boolean isCrossSite(Request request) {
    var origin = request.header(HttpHeaderNames.ORIGIN);
    if (origin == null || origin.endsWith("://" + request.authority())) {
      return false;
    }
    // A proxy may have replaced the host. Browsers then say how it was, but not over plain HTTP.
    var site = request.header(FETCH_SITE);
    return site != null
        ? !site.equals("same-origin")
        : !(accessMode instanceof AccessMode.Open open && open.isServedAt(origin));
  }

  /** Detects DNS rebinding: a site that points its name at the node shares the node's origin. */
  private boolean isRebound(Request request, AccessMode.Open open) {
    var named = request.authority();
    if (named == null || named.equals(ownAuthority)) {
      return false;
    }
    var authority = AUTHORITY.matcher(named);
    if (!authority.matches()) {
      // Browsers accept some names that do not parse here, such as those with a comma.
      return true;
    }
    var host = authority.group(1);
    if (couldBePublicDomain(host) && !open.answersTo(host)) {
      return true;
    }
    ownAuthority = named;
    return false;
  }

  private static boolean couldBePublicDomain(String host) {
    return host.contains(".")
        && !host.toLowerCase(Locale.ROOT).endsWith(".localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host);
  }

  /**
   * Returns the name that the request's token was issued to, or null if it has no token of this
   * cluster.
   */
  static @Nullable String holder(AccessMode accessMode, Request request) {
    var token = tokenOf(request);
    return token != null && accessMode instanceof AccessMode.Locked(var security)
        ? security.tokens().holderOf(token)
        : null;
  }

  private static @Nullable String tokenOf(Request request) {
    var header = request.header(HttpHeaderNames.AUTHORIZATION);
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : null;
  }

  private static Authorization byToken(Request request, Tokens tokens, Route route) {
    var needed = route.role();
    var token = tokenOf(request);
    if (token == null) {
      return new Problem(
          401, "This needs a token of the role " + needed + ", which 'fermata token' makes.");
    }
    return switch (tokens.check(token, Instant.now())) {
      case Verdict.Invalid(var why) -> new Problem(401, why);
      case Verdict.Valid(var role, _, _, _) when !role.includes(needed) ->
          new Problem(403, "This needs the role %s, not %s.".formatted(needed, role));
      case Verdict.Valid(_, _, var confinedTo, _)
          when confinedTo != null && route.scope() == Scope.CLUSTER ->
          new Problem(
              403,
              "This concerns the whole cluster, and the token acts only in the namespace '%s'."
                  .formatted(confinedTo));
      case Verdict.Valid(var role, var holder, var confinedTo, var services) -> {
        var namespace = confinedTo == null ? Namespace.DEFAULT : confinedTo;
        yield new Principal(
                holder, role, namespace, confinedTo == null && role == Role.ADMIN, services)
            .choosing(request.header(NAMESPACE));
      }
    };
  }
}
