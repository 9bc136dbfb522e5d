package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoding;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Invoices.Invoice;
import dev.fermata.verification.known.Invoices.Payment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class KnownRewindBugsTest {
  @Test
  @KnownBug(number = 1, failsWith = "invoices that were paid")
  void anItemThatMovesInALoopKeepsItsRandomNumber() {
    paysEachInvoiceOnce("payAll");
  }

  @Test
  @KnownBug(number = 1, failsWith = "invoices that were paid")
  void itemsThatDifferOnlyFarInsideAreToldApart() {
    paysEachInvoiceOnce("payPadded");
  }

  @Test
  @KnownBug(number = 9, failsWith = "winners that the bank was told")
  void aWinnerThatMustFirstMakeANewCallWinsAgain() {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class);
    var reminders = cluster.stub(Invoices.REMIND, Invoice.class);
    var approvals = cluster.stub(Invoices.APPROVE, Invoice.class);
    cluster.start("race", new Invoice(0));
    reminders.next().answer(new Invoice(0));
    var signature = boss.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    approvals.answer(invoice -> invoice);
    signature.answer(new Invoice(0));
    cluster.skip(Duration.ofMinutes(1));

    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("winners that the bank was told")
        .containsExactly(Invoices.LATE);
  }

  private static void paysEachInvoiceOnce(String type) {
    var cluster = TestCluster.of(Invoices.class);
    var bank = cluster.stub(Invoices.PAY, Payment.class).answer(payment -> payment);
    var boss = cluster.stub(Invoices.SIGN, Invoice.class);
    cluster.put(Invoices.DUE, new Invoice(2));
    var run = cluster.start(type, new Invoice(0));
    var signature = boss.next();
    cluster.put(Invoices.DUE, new Invoice(1));
    signature.answer(new Invoice(0));

    assertThat(run.result(Integer.class)).isEqualTo(2);
    assertThat(bank.requests().stream().map(Payment::invoice))
        .as("invoices that were paid")
        .containsExactly(2, 1);
  }

  /** Versions before format 7 could store two answers in another order than the worker had them. */
  @Test
  @KnownBug(number = 9, failsWith = "calls that the rewind added")
  void aRaceWhoseAnswersWereStoredInTheWrongOrderKeepsItsWinner() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Race.class)));
    var start =
        Start.newBuilder()
            .setWorkflow("old")
            .setType("race")
            .setEncoding(Encoding.V1.number())
            .setInput(ByteString.copyFromUtf8("{\"text\":\"\"}"))
            .setSecret(ByteString.copyFromUtf8("sixteen bytes..."));
    var history = History.newBuilder().setStart(start);
    var before = Execution.resume(program, history.build());
    var answers = callsOf(before, history).stream().map(KnownRewindBugsTest::echo).toList();
    answers.forEach(before::answer);
    var verdict = callsOf(before, history).getFirst();

    history.addAllAnswers(answers.reversed()).addOpenCalls(verdict.getCall()).setTakesNotes(true);
    var resumed = Execution.resume(program, history.build());
    assertThat(callsOf(resumed, history)).as("calls that the replay added").isEmpty();

    var rewound = Objects.requireNonNull(resumed.rewind(0));
    assertThat(callsOf(rewound, history)).as("calls that the rewind added").isEmpty();
  }

  /** Runs until every branch waits, adds the events to the history, and returns the new calls. */
  private static List<Intent> callsOf(Execution execution, History.Builder history) {
    var _ = execution.run(0);
    var progress = execution.drain();
    var segment = progress.getSegment();
    if (segment.getCount() > 0) {
      history.addSegments(segment).setUntil(segment.getFrom() + segment.getCount());
    }
    return progress.getIntentsList().stream()
        .filter(it -> it.getKind() == Intent.Kind.ONCE)
        .toList();
  }

  private static Answer echo(Intent call) {
    return Answer.newBuilder().setCall(call.getCall()).setBody(call.getRequest()).build();
  }
}
