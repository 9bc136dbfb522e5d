package dev.fermata.node.gateway;

import dev.fermata.node.security.Security;

/** Who may use the HTTP port. */
public sealed interface AccessMode {
  /** Anyone who can connect is allowed. */
  record Open() implements AccessMode {}

  /**
   * Programs on this machine are allowed, except web pages of other sites.
   *
   * @param host this node's host name
   */
  record Loopback(String host) implements AccessMode {}

  /** A client needs TLS and a token with the route's role. */
  record Locked(Security security) implements AccessMode {}
}
