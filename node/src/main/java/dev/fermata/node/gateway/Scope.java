package dev.fermata.node.gateway;

/** Whose data a route shows or changes. Every route says so, and there is no default. */
enum Scope {
  /** Nobody's, or only that of the call which a reply token names. Any namespace may use it. */
  NEUTRAL,

  /** That of the request's namespace. Only such a route gets a {@link Tenant}. */
  NAMESPACE,

  /** The whole cluster's. It is closed to a token that is confined to a namespace. */
  CLUSTER
}
