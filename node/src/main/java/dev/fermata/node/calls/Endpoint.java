package dev.fermata.node.calls;

import org.jspecify.annotations.Nullable;

/** All that decides how a connection is opened. Calls may share one only if theirs are equal. */
record Endpoint(Target origin, @Nullable Proxy proxy, @Nullable ServiceTls tls) {
  Endpoint(Target origin) {
    this(origin, null, null);
  }

  /** The proxy that is given each request. Only plain HTTP/1.1 goes so: the rest needs a tunnel. */
  @Nullable Proxy forwarder() {
    return origin.secure() || origin.multiplexed() ? null : proxy;
  }
}
