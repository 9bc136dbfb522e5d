package dev.fermata.core.rpc;

import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.Namespace;
import org.jspecify.annotations.Nullable;

/** Finds the one local workflow id or channel key that decides which shard a request is for. */
public final class RoutingKeys {
  private RoutingKeys() {}

  /** The key, or null if the request concerns several keys or a shard as a whole. */
  public static @Nullable String of(Request request) {
    if (request.hasSpace()) {
      return of(request.getSpace());
    }
    var workflow = workflowOf(request);
    return workflow == null ? null : Namespace.localName(workflow);
  }

  public static @Nullable String workflowOf(Request request) {
    return switch (request.getKindCase()) {
      case HOME -> of(request.getHome());
      case INSPECT ->
          request.getInspect().hasExtract()
              ? request.getInspect().getExtract().getWorkflow()
              : null;
      case ARCHIVE ->
          request.getArchive().hasAwait() ? request.getArchive().getAwait().getWorkflow() : null;
      default -> null;
    };
  }

  private static @Nullable String of(HomeRequest request) {
    return switch (request.getKindCase()) {
      case START -> request.getStart().getWorkflow();
      case CHILD -> request.getChild().getWorkflow();
      case ANNOUNCE -> request.getAnnounce().getIdsList().stream().findFirst().orElse(null);
      case CHILDREN_OF -> request.getChildrenOf();
      case LOOK_UP -> request.getLookUp().getWorkflow();
      case APPEND -> request.getAppend().getWorkflow();
      case LOAD -> request.getLoad().getWorkflow();
      case SEND -> request.getSend().getWorkflow();
      case INPUT -> request.getInput().getWorkflow();
      case RECLAIM -> request.getReclaim().getWorkflow();
      case AWAIT -> request.getAwait().getWorkflow();
      case CANCEL -> request.getCancel();
      case RESOLVE_CALLS -> request.getResolveCalls().getWorkflow();
      case PAUSE -> request.getPause().getWorkflow();
      case RESUME -> request.getResume();
      case MIGRATE -> request.getMigrate().getWorkflow();
      case HEARTBEAT -> request.getHeartbeat().getWorkflow();
      // A service's broker is where a workflow of that name would have its home.
      case CLAIM -> request.getClaim().getService();
      case POLL, KIND_NOT_SET -> null;
    };
  }

  private static @Nullable String of(SpaceRequest request) {
    if (request.hasFind()) {
      return request.getFind().getPattern().getChannel().getKey();
    }
    if (request.hasTicket()) {
      return request.getTicket().getId().getChannel().getKey();
    }
    if (request.hasListTickets()) {
      return request.getListTickets().getChannel().getKey();
    }
    var query = request.getRead().getQuery();
    return request.hasRead() && !query.getEveryKey()
        ? query.getPattern().getChannel().getKey()
        : null;
  }
}
