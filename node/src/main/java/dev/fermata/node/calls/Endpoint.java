package dev.fermata.node.calls;

import org.jspecify.annotations.Nullable;

/**
 * All that decides how a connection is opened. Calls may share one only if theirs are equal.
 *
 * @param forwarded whether the proxy is given each request, and not asked for a tunnel
 * @param exclusive whether a connection carries only one call, also over HTTP/2
 */
record Endpoint(
    Target origin,
    @Nullable Proxy proxy,
    boolean forwarded,
    @Nullable ServiceTls tls,
    boolean exclusive) {
  Endpoint(Target origin) {
    this(origin, null, false, null, false);
  }

  Endpoint forOneCall() {
    return new Endpoint(origin, proxy, forwarded, tls, true);
  }

  @Nullable Proxy forwarder() {
    return forwarded ? proxy : null;
  }
}
