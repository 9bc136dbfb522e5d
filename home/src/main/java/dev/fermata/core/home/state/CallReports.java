package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Deadline;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.TicketCalls;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A workflow's calls, as operators and clients see them. */
public final class CallReports {
  private CallReports() {}

  /**
   * Reports the detached and open calls, and then the answered calls that are prepared or had
   * failed attempts, latest first.
   */
  public static List<CallReport> of(CallTable table, int most) {
    return Stream.of(table.detached, table.open, table.answers.all().reversed())
        .flatMap(List::stream)
        .flatMap(entry -> Stream.ofNullable(entry.delivery))
        .filter(
            it ->
                it.stage() != Stage.CLOSED
                    || it.hasFailedAttempts()
                    || it.isPrepare()
                    || it.isEnding())
        .filter(Delivery::hasIntent)
        .limit(most)
        .map(Delivery::report)
        .toList();
  }

  /** The deadlines of its open calls, given what must be added to shard time to get wall time. */
  public static List<Deadline> deadlines(CallTable table, long wallOffset) {
    return table.open.stream()
        .filter(entry -> entry.deadline != 0)
        .map(
            entry ->
                Deadline.newBuilder()
                    .setCall(entry.call)
                    .setWallMillis(entry.deadline + wallOffset)
                    .build())
        .toList();
  }

  static CallReport.Builder of(
      Delivery delivery, String workflow, ByteString call, PastSends past) {
    var intent = delivery.intent;
    boolean isOpen =
        !delivery.isDetached() && delivery.stage() != Stage.CLOSED && !TicketCalls.isOne(intent);
    return CallReport.newBuilder()
        .setWorkflow(workflow)
        .setIdempotencyKey(delivery.idempotencyKey())
        .setService(intent.getService())
        .setOperation(intent.getOperation())
        .setKind(delivery.kind())
        .setStage(delivery.stage())
        .setUsedUp(delivery.isUsedUp())
        .setOpenCall(isOpen ? IdempotencyKeys.of(call) : "")
        .setFailedAttempts(past.failures())
        .setLastError(past.state().getLastError());
  }

  static CallReport.Kind kindOf(Intent intent, boolean detached) {
    if (intent.getEnds() != Intent.Ends.NOTHING) {
      return intent.getEnds() == Intent.Ends.CONFIRM
          ? CallReport.Kind.CONFIRM
          : CallReport.Kind.RELEASE;
    } else if (intent.getTellsEnd()) {
      return CallReport.Kind.ON_END;
    } else if (intent.hasPrepares()) {
      return CallReport.Kind.PREPARE;
    } else if (detached) {
      return intent.getCancelledCall().isEmpty()
          ? CallReport.Kind.AFTER_COMMIT
          : CallReport.Kind.CANCELLATION;
    }
    return intent.getKind() == Intent.Kind.ONCE ? CallReport.Kind.ONCE : CallReport.Kind.KEYED;
  }

  static @Nullable CallReport about(CallTable table, ByteString call) {
    var entry = table.find(call);
    return entry == null || entry.delivery == null ? null : entry.delivery.report();
  }

  /**
   * Counts the after-commit calls, confirms, releases and {@code onEnd} that are neither delivered
   * nor discarded.
   */
  static void countAfterCommit(CallTable table, Status.Builder status) {
    for (var entry : table.detached) {
      var delivery = entry.delivery();
      if (delivery.isUndelivered()
          && (delivery.isEnding()
              || delivery.kind() == CallReport.Kind.AFTER_COMMIT
              || delivery.kind() == CallReport.Kind.ON_END)) {
        var counts = status.getAfterCommitBuilder();
        if (delivery.stage() == Stage.FAILED) {
          counts.setFailed(counts.getFailed() + 1);
        } else {
          counts.setPending(counts.getPending() + 1);
        }
      }
    }
  }
}
