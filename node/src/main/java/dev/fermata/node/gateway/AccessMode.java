package dev.fermata.node.gateway;

import dev.fermata.node.security.Security;
import java.util.List;

/** Who may use the HTTP port. */
public sealed interface AccessMode {
  /**
   * Anyone who can connect is allowed, except web pages of other sites.
   *
   * @param aliases its other names, such as a proxy's, each perhaps with a port
   */
  record Open(String host, List<String> aliases) implements AccessMode {
    boolean answersTo(String name) {
      return host.equalsIgnoreCase(name)
          || aliases.stream().anyMatch(alias -> alias.split(":", 2)[0].equalsIgnoreCase(name));
    }

    /** Another port of the same name is another site. */
    boolean isServedAt(String origin) {
      return aliases.stream().anyMatch(origin.replaceFirst("^https?://", "")::equalsIgnoreCase);
    }
  }

  /** A client needs TLS and a token with the route's role. */
  record Locked(Security security) implements AccessMode {}
}
