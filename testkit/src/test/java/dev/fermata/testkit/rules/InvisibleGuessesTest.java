package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.LAMPS;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.UNIT;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Shop.Text;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guess changes nothing that a workflow does. */
@ParameterizedClass
@EnumSource(Workers.class)
class InvisibleGuessesTest extends OnEachWorker {
  InvisibleGuessesTest(Workers workers) {
    super(workers, Guessed.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"posted", "message", "tuple"})
  void aWrongGuessCarriesNoYesOverToAnotherPrice(String reply) {
    if (!reply.equals("posted")) {
      told.answer(it -> it);
    }
    cluster.put(LAMPS, UNIT);
    var run = start("buy", reply);
    pass(40);
    cluster.take(LAMPS, UNIT, 1);

    switch (reply) {
      case "posted" -> told.next().answer(YES);
      case "message" -> run.send(INBOX, "m", YES);
      default -> cluster.put(APPROVALS, YES);
    }

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(cluster.readAll(ORDERS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "deadline"})
  void aTupleDoesNotOvertakeWhatCameBeforeIt(String rival) {
    var run = start("backOrder", rival);
    Workers.pause(run);
    run.send(INBOX, "m", new Text("cancel"));
    pass(5);
    cluster.put(Guessed.GOODS, UNIT);

    run.resume();

    assertThat(run.result(String.class)).isEqualTo("cancelled");
  }
}
