package dev.fermata.node.calls;

import org.jspecify.annotations.Nullable;

/**
 * All that decides how a connection is opened. Calls may share one only if theirs are equal.
 *
 * @param forwarded whether the proxy is given each request, and not asked for a tunnel
 */
record Endpoint(Target origin, @Nullable Proxy proxy, boolean forwarded, @Nullable ServiceTls tls) {
  Endpoint(Target origin) {
    this(origin, null, false, null);
  }

  @Nullable Proxy forwarder() {
    return forwarded ? proxy : null;
  }
}
