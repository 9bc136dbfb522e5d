package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Door;
import dev.fermata.core.frontend.Arrival;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client repeats the start of a workflow that has committed, and marks it as a repeat. */
class HeldBackRepeatTest {
  private final Surge surge = Surge.withBankRate("1/s");

  @BeforeEach
  void commitOne() {
    surge.offer(1, 1_000, "check", Surge.order(60));
    assertThat(surge.ended("w0").getEnding().getCommitted()).isTrue();
  }

  @Test
  void aRepeatGetsItsStatusAtOnce() {
    assertThatTheRepeatGetsItsStatusAtOnce();
  }

  @Test
  void alsoWhileNewStartsOfItsTypeAreHeldBack() {
    surge.offer(200, 2_000, "audit", Surge.order(3_600));
    surge.offer(1, 1_000, "check", Surge.order(60));

    assertThatTheRepeatGetsItsStatusAtOnce();
  }

  private void assertThatTheRepeatGetsItsStatusAtOnce() {
    var input = Surge.order(60);
    var repeat = new Arrival("w0", "check", input, "", true, Door.bytesOf(input.size()), _ -> {});
    long began = surge.scheduler.millis();

    Outcome<Status> outcome =
        surge.cluster.await(
            then -> surge.clients().admit(repeat, then, it -> it.start("check", input, "")));

    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    assertThat(surge.scheduler.millis() - began).isLessThan(2_000);
  }
}
