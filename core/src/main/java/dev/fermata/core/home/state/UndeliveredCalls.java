package dev.fermata.core.home.state;

import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ListedCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** One page of a home's detached calls that are not delivered: failed ones first, then pending. */
public final class UndeliveredCalls {
  public static final int MAX_ROWS = 250;

  private static final List<Section> SECTIONS =
      List.of(
          Section.DETACHED_FAILED,
          Section.DETACHED_RETRY,
          Section.DETACHED_SENDING,
          Section.DETACHED_NEW);

  private UndeliveredCalls() {}

  public static ListedCalls page(
      WorkflowTable workflows, ListCalls asked, UnaryOperator<CallReport> explain) {
    int limit = Math.clamp(asked.getLimit(), 1, MAX_ROWS);
    var items = new ArrayList<CallQueue.Item>();
    for (var section : SECTIONS) {
      boolean wanted = section == Section.DETACHED_FAILED ? asked.getFailed() : asked.getPending();
      if (wanted && items.size() <= limit) {
        workflows
            .callQueue()
            .scanAfter(
                section,
                asked.getService(),
                asked.getAfter(),
                item -> items.add(item) && items.size() <= limit);
      }
    }
    var page = ListedCalls.newBuilder().setMore(items.size() > limit);
    for (var item : items.subList(0, Math.min(limit, items.size()))) {
      var calls = Objects.requireNonNull(workflows.find(item.workflow())).calls();
      var report = Objects.requireNonNull(CallReports.about(calls, item.call().getCall()));
      page.addRowsBuilder().setKey(item.key()).setCall(explain.apply(report));
    }
    return page.build();
  }
}
