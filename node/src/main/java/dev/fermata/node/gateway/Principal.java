package dev.fermata.node.gateway;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.security.Role;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who sends a request.
 *
 * @param holder the name in its token, if it has one
 * @param namespace the one that the request acts in
 * @param rulesCluster whether it may act in any other too
 * @param services those that a token of the role {@code work} names
 */
record Principal(
    @Nullable String holder,
    Role role,
    Namespace namespace,
    boolean rulesCluster,
    Set<String> services)
    implements Authorization {
  /** Uses a route that needs no token. */
  static final Principal STRANGER =
      new Principal(null, Role.ANYONE, Namespace.DEFAULT, false, Set.of());

  /** Anyone who can connect to a node without security. */
  static final Principal OF_AN_OPEN_NODE =
      new Principal(null, Role.ADMIN, Namespace.DEFAULT, true, Set.of());

  /** The higher roles can answer any call by hand, so they need not name a service. */
  boolean mayClaimCallsOf(String service) {
    return role == Role.WORK ? services.contains(service) : role.includes(Role.WORK);
  }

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
          ? new Principal(holder, role, chosen, rulesCluster, services)
          : new Problem(
              403,
              "This token acts only in the namespace '%s', and not in '%s'."
                  .formatted(namespace, chosen));
    } catch (IllegalArgumentException e) {
      return new Problem(400, "Fermata-Namespace is wrong. " + e.getMessage());
    }
  }
}
