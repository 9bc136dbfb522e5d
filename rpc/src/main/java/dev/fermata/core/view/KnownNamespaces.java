package dev.fermata.core.view;

import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.Namespace;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says whose share an answer or a message uses. Anyone can make up the id in a reply token, so a
 * namespace gets queues of its own for those only if it has deployed a workflow type.
 */
public final class KnownNamespaces {
  private final Router router;
  private View listedIn = View.getDefaultInstance();
  private Set<Namespace> deployed = Set.of();

  public KnownNamespaces(Router router) {
    this.router = router;
  }

  /** The namespace of an id that nothing has checked, or else {@link Namespace#UNKNOWN}. */
  @SuppressWarnings("ReferenceEquality") // A view is replaced whole, and is costly to compare.
  public Namespace of(String workflow) {
    var namespace = Namespace.of(workflow);
    if (namespace.isDefault()) {
      return namespace;
    }
    if (listedIn != router.view()) {
      listedIn = router.view();
      deployed =
          listedIn.getTypesMap().keySet().stream().map(Namespace::of).collect(Collectors.toSet());
    }
    return deployed.contains(namespace) ? namespace : Namespace.UNKNOWN;
  }
}
