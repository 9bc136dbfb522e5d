package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.sandbox.CrashSuspects;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.Scheduler;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A sandbox drains before the check, so a rewind can come between a drain and its append. */
class UnsentMemosTest implements Sandbox.Session {
  private static final Intent MEMO = Intent.newBuilder().setKind(Intent.Kind.MEMO).build();

  @Test
  void aRewindCarriesNoMemoAboutCallsThatNeverLeft() {
    var isolation = new Isolation(Guard.NONE, _ -> this, Long.MAX_VALUE);
    var supervisor = new Supervisor(isolation, new CrashSuspects(), new Scheduler(1).newLoop());
    supervisor.suspect("w");
    var execution =
        supervisor.supervise("w").open(Program.TRANSACTIONS, History.getDefaultInstance());
    execution.prepare(0, () -> {});

    assertThat(execution.undrainedMemos()).containsExactly(MEMO);
  }

  @Override
  public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
    var response = SandboxResponse.newBuilder();
    response
        .getProgressBuilder()
        .addIntents(MEMO)
        .addIntents(MEMO.toBuilder().setWithItsCalls(true));
    then.accept(response.build());
  }

  @Override
  public void close() {}
}
