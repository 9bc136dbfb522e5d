package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.space.KeptTurns;
import dev.fermata.core.space.leader.SpaceHarness;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConflictRetryTest {
  private static final int GROUP_OF_FIRST_SHARD = 1;

  /** The shard grants after this many refusals, so that a busy loop fails and does not hang. */
  private static final int MAX_REFUSALS = 1000;

  private final SpaceHarness harness = new SpaceHarness(1, 1);
  private final ConflictRetry retry =
      new ConflictRetry(
          "w", harness.loop, harness.router, new Chains(harness.loop, harness.router));
  private int asked;
  private int givenUp;

  @BeforeEach
  void refuseAtOnce() {
    harness.router.host(
        GROUP_OF_FIRST_SHARD,
        (request, reply) -> {
          givenUp += request.getSpace().getTurn().getDone() ? 1 : 0;
          asked += request.getSpace().getTurn().getDone() ? 0 : 1;
          var turn = TurnOutcome.newBuilder().setGranted(asked > MAX_REFUSALS);
          reply.accept(
              Response.newBuilder().setSpace(SpaceResponse.newBuilder().setTurn(turn)).build());
        });
    retry.queue(Part.getDefaultInstance(), _ -> {});
  }

  @Test
  void aRunThatIsRefusedWaitsBeforeItAsksAgain() {
    harness.loop.runFor(1000);
    assertThat(asked).isBetween(2, 20);
  }

  @Test
  void aRunGivesUpTheTurnThatItsShardHasKeptAfterAFailedAttempt() {
    asked = MAX_REFUSALS;
    var part = Part.getDefaultInstance();
    while (!KeptTurns.outlastAFailureOf(retry.attempt(List.of(part), 1))) {
      retry.queue(part, _ -> {});
      harness.loop.runFor(1);
    }

    retry.leave();
    harness.loop.runFor(1);

    assertThat(givenUp).isOne();
  }

  @Test
  void aRunThatLeavesWhileItWaitsAsksNoMore() {
    harness.loop.runFor(1);
    retry.leave();
    harness.loop.runFor(1000);
    assertThat(asked).isEqualTo(1);
  }
}
