package dev.fermata.verification.known;

import dev.fermata.core.rpc.Outcome;
import org.junit.jupiter.api.Test;

/** Before it responds, a bank with a limit of 4 starts a workflow that makes no call. */
class StartsByAServiceTest {
  private final Surge surge = Surge.withBankLimit(4);

  @Test
  void itsCallersCommit() {
    assertThatCallersCommit("audit");
  }

  @Test
  @KnownBug(number = 3657, failsWith = "those that timed out")
  void alsoIfThatWorkflowHasTheirType() {
    assertThatCallersCommit("check");
  }

  private void assertThatCallersCommit(String type) {
    surge.services =
        (post, respond) ->
            surge.scheduler.after(
                300, () -> insist("after-" + post.workflow(), type, () -> respond.accept(200)));

    surge.offer(400, 400, "check", Surge.order(40));

    surge.assertThatFewTimeOut(surge.offersSince(0));
  }

  private void insist(String id, String type, Runnable accepted) {
    surge
        .clients()
        .start(
            id,
            type,
            Surge.order(0),
            "",
            outcome -> {
              if (outcome instanceof Outcome.Done) {
                accepted.run();
              } else {
                surge.scheduler.after(1_000, () -> insist(id, type, accepted));
              }
            });
  }
}
