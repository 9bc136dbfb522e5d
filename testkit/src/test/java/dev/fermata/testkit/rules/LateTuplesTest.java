package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Workers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * What a wait gets if its timeout passes while its workflow is paused, and its input comes later.
 */
@ParameterizedClass
@EnumSource(Workers.class)
class LateTuplesTest extends OnEachWorker {
  LateTuplesTest(Workers workers) {
    super(workers, Waiters.class);
  }

  @Test
  void aLateMessageLoses() {
    var run = pausedPastItsTimeout("message");
    run.send(INBOX, "m", YES);

    run.resume();

    assertThat(run.result(Boolean.class)).isFalse();
  }

  /** No commit could say that the tuple is not there. */
  @Test
  void aLateTupleIsTakenWithoutAWordAboutTheTimeout() {
    var run = pausedPastItsTimeout("tuple");
    cluster.put(APPROVALS, YES);

    run.resume();

    assertThat(run.result(Boolean.class)).isTrue();
    assertThat(told.requests()).isEmpty();
  }

  private Run pausedPastItsTimeout(String input) {
    told.answer(it -> it);
    var run = start("expire", input);
    Workers.pause(run);
    pass(10);
    return run;
  }
}
