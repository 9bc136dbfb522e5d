package dev.fermata.node.gateway;

import dev.fermata.node.security.Security;
import java.util.List;

/** Who may use the HTTP port. */
public sealed interface AccessMode {
  /**
   * Anyone who can connect is allowed, except web pages of other sites.
   *
   * @param hosts this node's host names
   */
  record Open(List<String> hosts) implements AccessMode {}

  /** A client needs TLS and a token with the route's role. */
  record Locked(Security security) implements AccessMode {}
}
