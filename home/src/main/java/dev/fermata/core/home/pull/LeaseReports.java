package dev.fermata.core.home.pull;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LeaseRenewal;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.service.CallResults;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes what a worker says under its lease: heartbeats, and responses that are no answer. Anyone
 * can make up a token, so a lease that is not in force costs no log entry.
 */
public record LeaseReports(WorkflowTable workflows, HomeLog homeLog, Loop loop) {
  private static final int ACCEPTED = 202;
  private static final HomeResponse ENDED =
      HomeResponse.newBuilder().setReceipt(Receipt.TOO_LATE).build();

  public void heartbeat(LeaseRenewal beat, Consumer<HomeResponse> reply) {
    var command = HomeCommand.newBuilder().setHeartbeat(beat).build();
    ifLeased(
        beat.getWorkflow(),
        beat.getCall(),
        beat.getLease(),
        _ -> homeLog.proposeBatched(command, reply),
        () -> reply.accept(ENDED));
  }

  /** Records a worker's status as the sender of a pushed call would report that response. */
  public void respond(
      Input input, Consumer<HomeResponse> reply, BiConsumer<Input, Consumer<HomeResponse>> intake) {
    var said = input.getAnswers(0);
    var unleased = input.toBuilder().clearLease();
    var response =
        new CallTransport.Responded(said.getStatus(), said.getBody(), said.getHeadersList());
    ifLeased(
        input.getWorkflow(),
        said.getCall(),
        input.getLease(),
        intent -> {
          var answer = new CallResults(intent, input.getLease(), loop).answerOf(response);
          intake.accept(unleased.setAnswers(0, answer).build(), reply);
        },
        () -> {
          if (said.getStatus() == ACCEPTED && isGivenUp(input.getWorkflow(), said.getCall())) {
            // The service has an open request that nobody waits for, and may be owed a notice.
            var accepted = Answer.newBuilder().setCall(said.getCall());
            unleased.setAnswers(0, accepted.setKind(Answer.Kind.ACCEPTED));
            intake.accept(unleased.build(), reply);
          } else {
            reply.accept(ENDED);
          }
        });
  }

  private void ifLeased(
      String id, ByteString call, long lease, Consumer<Intent> then, Runnable otherwise) {
    var intent = intentOf(id, call, lease);
    if (intent != null) {
      then.accept(intent);
      return;
    }
    // A deposed leader may not know of the lease, or of its renewal.
    homeLog.confirm(
        () -> {
          var confirmed = intentOf(id, call, lease);
          if (confirmed == null) {
            otherwise.run();
          } else {
            then.accept(confirmed);
          }
        });
  }

  private boolean isGivenUp(String id, ByteString call) {
    var workflow = workflows.find(id);
    return workflow != null && new Leases(workflow.calls()).isGivenUp(call);
  }

  /** It goes by the time that is applied, since a renewal may still be on its way. */
  private @Nullable Intent intentOf(String id, ByteString call, long lease) {
    var workflow = workflows.find(id);
    return workflow == null
        ? null
        : new Leases(workflow.calls()).intentOf(call, lease, homeLog.lastAppliedStamp());
  }
}
