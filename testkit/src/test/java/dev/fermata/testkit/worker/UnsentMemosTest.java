package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.CrashSuspects;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.memory.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A sandbox drains before the check, and a lane after it. A rewind must keep the same of both. */
class UnsentMemosTest implements Sandbox.Session {
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");

  private final SandboxServer server = new SandboxServer(Guard.NONE, LoadResult::of, 10_000);

  @Test
  void aRewindCarriesNothingAboutCallsThatNeverLeft() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Reminder.class)));
    var history = withAFiredTimerAndAMessage(program);
    var isolation = new Isolation(Guard.NONE, _ -> this, Long.MAX_VALUE);
    var supervisor = new Supervisor(isolation, new CrashSuspects(), new Scheduler(1).newLoop());
    supervisor.suspect("w");
    var remote = supervisor.supervise("w").open(program, history);
    remote.prepare(0, () -> {});
    var local = Execution.resume(program, history);
    local.run(0);

    assertThat(remote.unsent()).isEqualTo(local.unsent());
    assertThat(remote.unsent().getIntentsList()).noneMatch(it -> it.getKind() != Intent.Kind.MEMO);
    assertThat(remote.unsent().getConversation().getSaid()).isZero();
    var appended = remote.drain();
    assertThat(appended.getConversation().getSaid()).isNotZero();
    var onTheLane = local.drain();
    assertThat(appended.getIntentsList()).isEqualTo(onTheLane.getIntentsList());
    assertThat(appended.getConversation()).isEqualTo(onTheLane.getConversation());
  }

  private static History withAFiredTimerAndAMessage(Program program) {
    var history = History.newBuilder();
    var start = history.getStartBuilder().setWorkflow("w").setType("remind").setInput(NOTHING);
    start.setEncoding(Encoder.VERSION).setSecret(ByteString.copyFromUtf8("sixteen bytes..."));
    var first = Execution.resume(program, history.build());
    first.run(0);
    var progress = first.drain();
    for (var intent : progress.getIntentsList()) {
      if (intent.getKind() == Intent.Kind.TIMER) {
        history.addAnswersBuilder().setCall(intent.getCall()).setKind(Answer.Kind.TIMED_OUT);
      }
    }
    var message = history.addAnswersBuilder().setCall(start.getSecret()).setBody(NOTHING);
    message.getEnvelopeBuilder().setMailbox("buyer").setId("1");
    return history.addAllFacts(progress.getFactsList()).build();
  }

  @Override
  public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
    then.accept(server.serve(request));
  }

  @Override
  public void close() {}
}
