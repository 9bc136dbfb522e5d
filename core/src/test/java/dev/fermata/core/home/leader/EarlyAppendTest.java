package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Start;
import org.junit.jupiter.api.Test;

/** The first append of a worker that got its start ahead of the log. */
class EarlyAppendTest {
  private static final long TIME = 7;
  private static final long FIRST_PROPOSAL = 1;
  private static final long SECOND_PROPOSAL = 2;

  private final MeasuredHome replica = new MeasuredHome();

  @Test
  void theNextLeaderAcceptsItIfThatProposalWasLogged() {
    start(FIRST_PROPOSAL);
    replica.restart();
    assertThat(isAccepted()).isTrue();
  }

  /**
   * The first proposal is lost with its leader, and the next leader logs the same start at the same
   * shard time. Accepting a duplicate would assign calls to a worker that no longer listens.
   */
  @Test
  void itsRefusalIsFinalEvenIfTheSameStartFollows() {
    assertThat(isAccepted()).isFalse();
    start(SECOND_PROPOSAL);
    assertThat(isAccepted()).isFalse();
  }

  private void start(long nonce) {
    var start = HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w"));
    replica.home.apply(start.setStartNonce(nonce).build(), TIME);
  }

  private boolean isAccepted() {
    var append =
        Append.newBuilder()
            .setWorkflow("w")
            .setNonce(9)
            .setRevision(Revisions.first(TIME))
            .setStartNonce(FIRST_PROPOSAL);
    var command = HomeCommand.newBuilder().setAppend(append).build();
    return replica.home.apply(command, TIME).getAppended().getAccepted();
  }
}
