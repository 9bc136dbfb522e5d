package dev.fermata.node.gateway;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.security.Role;
import org.jspecify.annotations.Nullable;

/**
 * Who sends a request.
 *
 * @param holder the name in its token, if it has one
 * @param namespace the one that the request acts in
 * @param rulesCluster whether it may act in any other too
 */
record Principal(@Nullable String holder, Role role, Namespace namespace, boolean rulesCluster)
    implements Authorization {
  /** Uses a route that needs no token. */
  static final Principal STRANGER = new Principal(null, Role.ANYONE, Namespace.DEFAULT, false);

  /** Anyone who can connect to a node without security. */
  static final Principal OF_AN_OPEN_NODE = new Principal(null, Role.ADMIN, Namespace.DEFAULT, true);

  boolean seesAllMetrics() {
    return rulesCluster || role == Role.MONITOR;
  }

  /** Applies the header {@code Fermata-Namespace}. */
  Authorization choosing(@Nullable String name) {
    if (name == null) {
      return this;
    }
    try {
      var chosen = Namespace.named(name);
      return rulesCluster || chosen.equals(namespace)
          ? new Principal(holder, role, chosen, rulesCluster)
          : new Problem(
              403,
              "This token acts only in the namespace '%s', and not in '%s'."
                  .formatted(namespace, chosen));
    } catch (IllegalArgumentException e) {
      return new Problem(400, "Fermata-Namespace is wrong. " + e.getMessage());
    }
  }
}
