package dev.fermata.core.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProgramLinterTest {
  private static final Set<String> NONE = Set.of();

  @Test
  void aRecordThatJsonCannotHoldIsNamedWithItsLineAndField() throws Program.Refused {
    assertThat(lint(Unfit.class, Set.of("scales"), NONE).errors())
        .allMatch(
            error -> error.matches("ProgramLinterTest.java:\\d+: .* cannot travel as JSON. Use .*"))
        .satisfiesExactlyInAnyOrder(
            error ->
                assertThat(error)
                    .contains("channel's tuples", "Crate.parcels.kilos, java.lang.Object"),
            error -> assertThat(error).contains("channel's tuples", "Label.codes, int[]"),
            error ->
                assertThat(error).contains("operation's answer", "Parcel.kilos, java.lang.Object"));
  }

  @Test
  void soIsAnInputAResultOrARequest() throws Program.Refused {
    assertThat(lint(Vague.class, Set.of("bank"), NONE).errors())
        .satisfiesExactly(
            error -> assertThat(error).contains("Vague.guess: in its input", "Object cannot"),
            error -> assertThat(error).contains("Vague.guess: in its result", "long[] cannot"),
            error -> assertThat(error).contains("Vague.SCAN: in this operation's request"));
  }

  @Test
  void aMisspeltServiceIsAnError() throws Program.Refused {
    assertThat(lint(Payer.class, Set.of("bnak"), NONE).errors())
        .satisfiesExactly(
            error -> assertThat(error).contains("never calls 'bnak'", "[bank]"),
            error -> assertThat(error).contains("--service bank=URL"));
  }

  @Test
  void aMissingOrAnUnusedAddressAloneIsAWarning() throws Program.Refused {
    assertOnlyWarns(lint(Payer.class, NONE, NONE), "--service bank=URL");
    assertOnlyWarns(lint(Payer.class, Set.of("bnak"), Set.of("bank")), "never calls 'bnak'");
  }

  @Test
  void theAddressesOfEarlierDeploysCount() throws Program.Refused {
    var linter = lint(Payer.class, Set.of("post"), Set.of("bank", "post"));

    assertThat(linter.errors()).isEmpty();
    assertThat(linter.warnings()).isEmpty();
  }

  @Test
  void aProgramThatChoosesItsServiceMayCallAny() throws Program.Refused {
    var linter = lint(Chooser.class, Set.of("bank"), NONE);

    assertThat(linter.errors()).isEmpty();
    assertThat(linter.warnings()).isEmpty();
  }

  private static void assertOnlyWarns(ProgramLinter linter, String warning) {
    assertThat(linter.errors()).isEmpty();
    assertThat(linter.warnings()).singleElement().asString().contains(warning);
  }

  private static ProgramLinter lint(Class<?> workflows, Set<String> given, Set<String> known)
      throws Program.Refused {
    return new ProgramLinter(Program.load(Program.pack(List.of(workflows))), given, known);
  }
}

record Bill(long cents) {}

final class Payer {
  static final Operation<Bill, Bill> PAY = Operation.of("bank", "pay", Bill.class);

  @Workflow
  static Bill pay(Flow flow, Bill bill) {
    return flow.call(PAY, bill);
  }
}

final class Chooser {
  @Workflow
  static Bill pay(Flow flow, Bill bill) {
    return flow.call(Operation.of(bill.cents() > 100 ? "bank" : "till", "pay", Bill.class), bill);
  }
}

final class Vague {
  record Anything(Object value) {}

  record Scan(StringBuilder text) {}

  static final Operation<Scan, Bill> SCAN = Operation.of("bank", "scan", Bill.class);

  @Workflow
  static long[] guess(Flow flow, Anything input) {
    return new long[0];
  }
}

final class Unfit {
  record Parcel(Object kilos) {}

  record Crate(List<Parcel> parcels) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Label(int[] codes) {}

  static final Channels<Crate> CRATES = Channels.named("crates", Crate.class);

  @Workflow
  static Parcel weigh(Flow flow, Bill bill) {
    flow.take(flow.privateChannel(Label.class));
    return flow.call(Operation.of("scales", "weigh", Parcel.class), bill);
  }
}
