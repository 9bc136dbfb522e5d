package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ListedCalls;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** A home's detached calls that are not delivered, as operators list and resolve them. */
public final class UndeliveredCalls {
  public static final int MAX_ROWS = 250;

  private static final List<Section> SECTIONS =
      List.of(
          Section.DETACHED_FAILED,
          Section.DETACHED_RETRY,
          Section.DETACHED_SENDING,
          Section.DETACHED_NEW,
          Section.ENDING_NEW,
          Section.ENDING_RETRY);

  private UndeliveredCalls() {}

  /**
   * Lists by service and due time, whatever the section. An attempt never makes a call due sooner,
   * so none moves behind a cursor.
   */
  public static ListedCalls page(
      WorkflowTable workflows, ListCalls asked, UnaryOperator<CallReport> explain) {
    int limit = Math.clamp(asked.getLimit(), 1, MAX_ROWS);
    var namespace =
        asked.hasNamespace() ? Namespace.named(asked.getNamespace()) : Namespace.DEFAULT;
    var items = new ArrayList<CallQueue.Item>();
    for (var section : SECTIONS) {
      boolean wanted = section == Section.DETACHED_FAILED ? asked.getFailed() : asked.getPending();
      int most = items.size() + limit;
      if (wanted) {
        workflows
            .callQueue()
            .scanAfter(
                section,
                namespace,
                asked.getService(),
                asked.getAfter(),
                item -> items.add(item) && items.size() <= most);
      }
    }
    items.sort(
        Comparator.comparing(CallQueue.Item::key, ByteString.unsignedLexicographicalComparator()));
    var page = ListedCalls.newBuilder().setMore(items.size() > limit);
    for (var item : items.subList(0, Math.min(limit, items.size()))) {
      var calls = Objects.requireNonNull(workflows.find(item.workflow())).calls();
      var report = Objects.requireNonNull(CallReports.about(calls, item.call().getCall()));
      page.addRowsBuilder().setKey(item.key()).setCall(explain.apply(report));
    }
    return page.build();
  }

  /**
   * Resends or discards one or all undelivered calls, and returns whether there were any. A resend
   * ignores a pending call, so that a repeated request cannot cut a {@code Retry-After} short.
   */
  public static boolean resolve(CallTable table, ResolveCalls resolve, long time) {
    boolean found = false;
    for (var entry : table.detached) {
      var delivery = entry.delivery();
      var key = resolve.getIdempotencyKey();
      boolean failed =
          delivery.stage() == Stage.FAILED
              || (resolve.getDiscard() && delivery.isRetryingRefusal());
      boolean meant = resolve.getOnlyFailed() ? failed : delivery.isUndelivered();
      if (meant && (key.isEmpty() || key.equals(delivery.idempotencyKey()))) {
        found = true;
        table.changed(entry);
        if (resolve.getDiscard()) {
          delivery.discard();
        } else if (resolve.getOnlyFailed() && !delivery.isWithheld()) {
          delivery.resendRefused(time);
        } else if (delivery.stage() == Stage.FAILED) {
          delivery.resend(time);
        }
      }
    }
    return found;
  }
}
