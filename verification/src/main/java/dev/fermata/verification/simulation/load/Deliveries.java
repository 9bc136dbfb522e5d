package dev.fermata.verification.simulation.load;

import dev.fermata.core.inspect.CallList;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import dev.fermata.verification.simulation.world.Clients;

/**
 * An operator who watches one workflow until its status says that its after-commit calls are
 * delivered, and resends those that are listed as failed. The checker then asks the services.
 */
record Deliveries(Clients clients, String workflow) {
  private static final long POLL_MILLIS = 500;
  private static final ListCalls FAILED =
      ListCalls.newBuilder().setFailed(true).setLimit(250).build();

  void watch() {
    clients.<Status>retryUntilKnown(
        what(),
        (lane, then) -> lane.clientService().status(workflow, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status) && status.hasAfterCommit()) {
            if (status.getAfterCommit().getFailed() > 0) {
              clients.<CallList>ask(
                  (lane, then) -> lane.inspector().calls(FAILED, then), this::resend);
            }
            clients.later(what(), POLL_MILLIS, this::watch);
          }
        });
  }

  private void resend(Outcome<CallList> listed) {
    if (listed instanceof Outcome.Done<CallList>(var page)) {
      for (var call : page.calls()) {
        if (call.getWorkflow().equals(workflow)) {
          var resolve =
              ResolveCalls.newBuilder()
                  .setWorkflow(workflow)
                  .setIdempotencyKey(call.getIdempotencyKey())
                  .build();
          clients.<Status>ask(
              (lane, then) -> lane.clientService().resolveCalls(resolve, then), _ -> {});
        }
      }
    }
  }

  private String what() {
    return "the calls that %s promised".formatted(workflow);
  }
}
