package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.stream.IntStream;

/** Asks several voters at once, and goes on with the first few votes. */
public final class Canvassing {
  public record Poll(int voters, int wanted, int seconds) {}

  public record Ballot(int voter) {}

  private static final Operation<Ballot, Ballot> ASK = Operation.of("voters", "ask", Ballot.class);

  private Canvassing() {}

  @Workflow
  public static int canvass(Flow flow, Poll poll) {
    var voters = IntStream.range(0, poll.voters()).boxed().toList();
    var patience = Duration.ofSeconds(poll.seconds());
    return flow.forkEach(
            voters, (branch, voter) -> branch.call(ASK.within(patience), new Ballot(voter)))
        .first(poll.wanted())
        .size();
  }
}
