package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.sandbox.CrashSuspects;
import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Envelope;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An overrun can cost a node its leads, and the workflow then comes back as a new run. */
class OverrunsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private int overruns;

  private final Guard stopsEverything =
      new Guard() {
        @Override
        public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
          overruns++;
          throw new Overrun(false, Overrun.NOWHERE, "its time");
        }
      };

  private final List<Consumer<SandboxResponse>> queued = new ArrayList<>();
  private final List<Optional<String>> verdicts = new ArrayList<>();

  private final Sandbox busy =
      _ ->
          new Sandbox.Session() {
            @Override
            public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
              assertThat(request.hasMessage()).as("nothing is run").isTrue();
              queued.add(then);
            }

            @Override
            public void close() {}
          };

  private final Supervisor supervisor =
      new Supervisor(
          new Isolation(stopsEverything, busy, Long.MAX_VALUE),
          new CrashSuspects(),
          scheduler.newLoop());

  private void openAnew(String workflow) {
    var _ = supervisor.supervise(workflow).open(Program.TRANSACTIONS, History.getDefaultInstance());
  }

  @Test
  void aWorkflowThatHasJustOverrunDoesNotBlockTheLaneAgain() {
    assertThatThrownBy(() -> openAnew("a")).isInstanceOf(ExecutionHandle.Lost.class);
    scheduler.runFor(10_000);
    openAnew("a");

    assertThat(overruns).isOne();
  }

  @Test
  void othersAreTriedOnTheLaneAndSoIsThatOneLater() {
    assertThatThrownBy(() -> openAnew("a")).isInstanceOf(ExecutionHandle.Lost.class);
    assertThatThrownBy(() -> openAnew("b")).isInstanceOf(ExecutionHandle.Lost.class);
    scheduler.runFor(60_000);
    assertThatThrownBy(() -> openAnew("a")).isInstanceOf(ExecutionHandle.Lost.class);
  }

  @Test
  void aMessageWhoseCheckOverrunsIsNotLetIn() {
    for (int i = 0; i < 100; i++) {
      checkAMessage();
    }
    queued.forEach(it -> it.accept(SandboxResponse.newBuilder().setRevoked(true).build()));

    assertThat(verdicts).hasSize(100).containsOnly(Optional.of(Mail.NOT_CHECKED));
    assertThat(overruns).isLessThan(10);
    assertThat(queued).hasSizeLessThan(100);
  }

  @Test
  void aSuspectsMessageIsCheckedButNotOnTheLane() {
    supervisor.suspect("a");
    checkAMessage();
    queued.forEach(it -> it.accept(SandboxResponse.newBuilder().setMisfit("no note").build()));

    assertThat(verdicts).containsExactly(Optional.of("no note"));
    assertThat(overruns).isZero();
  }

  private void checkAMessage() {
    var message = Answer.newBuilder().setEnvelope(Envelope.getDefaultInstance()).build();
    var start = Start.newBuilder().setWorkflow("a");
    supervisor.checkAnswer(Program.TRANSACTIONS, start, "", message, verdicts::add);
  }
}
