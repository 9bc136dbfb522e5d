package dev.fermata.core.shard;

import dev.fermata.core.rpc.RoutingKeys;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.ChangePage;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.SubscriptionState;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.schema.Verdict;
import java.util.List;
import java.util.function.Consumer;

/**
 * Refuses the requests that were routed by a shard map from before this shard's last split, and
 * hides the other half's data until it has been swept.
 *
 * <p>Invariant: after a split, neither half serves a read or a change of the other half's keys.
 */
record OwnershipFilter(OwnedKeys owned, Server server) implements Server {
  @Override
  public void serve(Request request, Consumer<Response> reply) {
    if (owned.shards() == 0) {
      server.serve(request, reply);
    } else if (!isForThisShard(request)) {
      var refusal = Response.newBuilder().setShards(owned.shards());
      reply.accept(refusal.setSpace(tryAgain(request.getSpace())).build());
    } else if (request.getShards() > 0) {
      server.serve(request, response -> reply.accept(withoutOtherHalf(response)));
    } else {
      server.serve(request, reply);
    }
  }

  @Override
  public boolean holdsOutput() {
    return server.holdsOutput();
  }

  private boolean isForThisShard(Request request) {
    var key = RoutingKeys.of(request);
    if (key != null) {
      return owned.owns(key);
    }
    var space = request.getSpace();
    return (request.getShards() == 0 || request.getShards() >= owned.shards())
        && ownsAll(space.getPrepare().getPart())
        && ownsAll(space.getTurn().getPart())
        && ownsAll(space.getCheck().getClaimsList())
        && space.getSubscribe().getWatchesList().stream()
            .allMatch(it -> ownsAll(it.getClaimsList()));
  }

  private boolean ownsAll(Part part) {
    return ownsAll(part.getClaimsList())
        && part.getDeltasList().stream().allMatch(it -> owned.owns(it.getChannel().getKey()));
  }

  private boolean ownsAll(List<Claim> claims) {
    return claims.stream().allMatch(it -> owned.owns(it.getPattern().getChannel().getKey()));
  }

  /**
   * Builds the response to a misrouted request. The router itself redirects a request that has one
   * key. For any other request, this response makes the sender divide its work among the shards
   * again.
   */
  private static SpaceResponse.Builder tryAgain(SpaceRequest request) {
    var response = SpaceResponse.newBuilder();
    return switch (request.getKindCase()) {
      case PREPARE -> response.setVerdict(Verdict.UNREACHABLE);
      case TURN -> response.setTurn(TurnOutcome.newBuilder().setGranted(true));
      case CHECK -> response.setChecked(Checked.newBuilder().setHeldUp(true));
      case READ -> response.setPage(Page.newBuilder().setHeldUp(true));
      case READ_CHANGES -> response.setChanges(ChangePage.newBuilder().setHeldUp(true));
      case AWAIT_CHANGE -> response.setChanged(true);
      case SUBSCRIBE -> response.setSubscription(SubscriptionState.getDefaultInstance());
      case FIND, SETTLE, TICKET, LIST_TICKETS, AWAIT_FIRED, LIST_CHANGED, KIND_NOT_SET -> response;
    };
  }

  /**
   * Removes the other half's rows from a response. A page at an old position may have such rows
   * even after the sweep, from deltas that are cached.
   */
  private Response withoutOtherHalf(Response response) {
    var filtered = response.toBuilder();
    if (response.getSpace().hasPage()) {
      var rows = response.getSpace().getPage().getRowsList().stream();
      filtered
          .getSpaceBuilder()
          .getPageBuilder()
          .clearRows()
          .addAllRows(rows.filter(row -> owned.owns(row.getKey())).toList());
    } else if (response.getSpace().hasChanges()) {
      filtered
          .getSpaceBuilder()
          .getChangesBuilder()
          .clearCommits()
          .addAllCommits(ownParts(response.getSpace().getChanges().getCommitsList()));
    } else if (response.getInspect().hasBrowsed()) {
      var statuses = response.getInspect().getBrowsed().getWorkflowsList().stream();
      filtered
          .getInspectBuilder()
          .getBrowsedBuilder()
          .clearWorkflows()
          .addAllWorkflows(statuses.filter(it -> owned.isHomeOf(it.getWorkflow())).toList());
    }
    return filtered.build();
  }

  /** Until the sweep, both halves have all earlier changes. Each reports only its own keys. */
  private List<AppliedCommit> ownParts(List<AppliedCommit> commits) {
    return commits.stream()
        .map(
            commit ->
                commit.toBuilder()
                    .clearDeltas()
                    .addAllDeltas(
                        commit.getDeltasList().stream()
                            .filter(delta -> owned.owns(delta.getChannel().getKey()))
                            .toList())
                    .build())
        .filter(commit -> commit.getDeltasCount() > 0)
        .toList();
  }
}
