package dev.fermata.node.gateway;

import dev.fermata.node.security.Security;

/** Who gets in at the HTTP port. */
public sealed interface AccessMode {
  /** Whoever can connect. */
  record Open() implements AccessMode {}

  /**
   * Whatever runs on this machine, but for the pages of other sites.
   *
   * @param host the name that this node goes by
   */
  record Loopback(String host) implements AccessMode {}

  /** Whoever speaks TLS, and has a token for what they ask. */
  record Locked(Security security) implements AccessMode {}
}
