package dev.fermata.node.gateway;

/** What the {@link RequestAuthorizer} makes of a request: who sends it, or why it is refused. */
sealed interface Authorization permits Principal, Problem {}
