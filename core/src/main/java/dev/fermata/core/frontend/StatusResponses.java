package dev.fermata.core.frontend;

import dev.fermata.core.home.tables.PauseIds;
import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.TimedIds;
import dev.fermata.core.view.Stamps;
import java.util.function.Consumer;

/** Turns a home's response about a workflow into its status, or into the client's refusal. */
record StatusResponses(Router router, Party party) {
  private static final int FIRST_FORMAT_WITH_PAUSE_IDS = 12;

  /**
   * A home of an earlier release would ignore the id of a pause, so that is compared here first.
   */
  void intervene(ClientRequest<Status> request, Intervention asked) {
    Runnable send =
        () -> request.ask(asked.request, it -> onStatus(request, asked.id, it, request::done));
    var pause = asked.request.getIfInPause();
    if (pause.isEmpty() || Formats.isOn(FIRST_FORMAT_WITH_PAUSE_IDS, router.view())) {
      send.run();
      return;
    }
    Consumer<Status> sendIfMeant =
        status -> {
          if (pause.equals(PauseIds.of(status))) {
            send.run();
          } else {
            request.done(status.toBuilder().setTookEffect(false).build());
          }
        };
    request.ask(
        ClientService.await(asked.id, 0), it -> onStatus(request, asked.id, it, sendIfMeant));
  }

  void onStatus(
      ClientRequest<Status> clientRequest,
      String id,
      HomeResponse response,
      Consumer<Status> found) {
    switch (response.getRefusal()) {
      case NO_SUCH_WORKFLOW ->
          clientRequest.refuse(Why.NOT_FOUND, "There is no workflow '" + id + "'.");
      case ID_TAKEN ->
          clientRequest.refuse(
              Why.CONFLICT, "The id '" + id + "' was used for another request. Choose a new one.");
      case ID_USED ->
          clientRequest.refuse(Why.FORGOTTEN, whyForgotten(id) + " A new request needs a new id.");
      case OVERLOADED ->
          clientRequest.refuseForOverload(
              response.getBacklog().isEmpty() ? ClientRequest.OVERLOADED : response.getBacklog());
      case OVERTAKEN -> clientRequest.end(Stamps.overtaken());
      case READ_ONLY -> clientRequest.deferForReadOnly();
      case NOTHING_TO_RETRY ->
          clientRequest.refuse(Why.CONFLICT, Intervention.NOTHING_TO_RETRY.formatted(id));
      case NO_UNDELIVERED_CALL ->
          clientRequest.refuse(
              Why.NOT_FOUND,
              "'"
                  + id
                  + "' has no such call. A resend, or a discard without --pending, needs one that has failed.");
      case REFUSAL_UNSPECIFIED, UNRECOGNIZED -> {
        if (response.getStartsChildren() && party == Party.CLIENTS && canChildrenStart()) {
          awaitChildren(clientRequest, id, _ -> found.accept(response.getStatus()));
        } else {
          found.accept(response.getStatus());
        }
      }
    }
  }

  private static String whyForgotten(String id) {
    return TimedIds.uuidOf(id) == null
        ? "A request with the id '"
            + id
            + "' has committed or aborted, and its outcome is no longer kept."
        : "The id '"
            + id
            + "' is too old. If a request had it, that has committed or aborted, and its outcome is no longer kept.";
  }

  /** If not, a request about a child still waits for it, and a list names the silent shards. */
  private boolean canChildrenStart() {
    return !router.view().getWriteMode().getReadOnly()
        && Outages.shardGroups(router).findAny().isEmpty();
  }

  /** A client that hears of a commit may list its children at once, so they must be there. */
  private void awaitChildren(
      ClientRequest<Status> clientRequest, String id, Consumer<Status> found) {
    clientRequest.releaseBody();
    var poll = ClientService.await(id, router.timings().request().adminRoundMillis);
    poll.getAwaitBuilder().setUntilChildrenStart(true);
    clientRequest.ask(poll, response -> onStatus(clientRequest, id, response, found));
  }
}
