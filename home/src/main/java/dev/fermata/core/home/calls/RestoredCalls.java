package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.schema.HomeCommand;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Visits the restored workflows whose calls are leased or wait in a queue, so that an operator
 * finds them paused at once. Safety does not depend on it, since any command judges those calls
 * first.
 */
public final class RestoredCalls implements LeaderTask {
  private static final int VISITS_AT_ONCE = 256;

  /** A retry that is due later than this after the restore is judged only when it is due. */
  private static final long MAX_BACKOFF_MILLIS = Duration.ofDays(1).toMillis();

  private record Line(Section section, String service) {}

  private final WorkflowTable workflows;
  private final HomeLog homeLog;
  private final Queue<Line> unread = new ArrayDeque<>();

  /** Active workflows, which the leader has in memory anyway, and one page of a queue. */
  private final Set<String> found = new LinkedHashSet<>();

  private final Set<String> visiting = new HashSet<>();
  private CallQueue.@Nullable Item lastRead;
  private boolean hasAskedForAJudge;

  public RestoredCalls(WorkflowTable workflows, HomeLog homeLog) {
    this.workflows = workflows;
    this.homeLog = homeLog;
    if (workflows.restores().wantsJudging()) {
      for (var service : workflows.callQueue().services()) {
        List.of(Section.HELD, Section.EARLY_RETRY, Section.RETRY)
            .forEach(section -> unread.add(new Line(section, service)));
      }
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {
    if (workflows.restores().hasUnjudgedCalls(workflow) && !visiting.contains(workflow.id())) {
      found.add(workflow.id());
    }
  }

  @Override
  public void tick() {
    if (workflows.restores().lacksAJudge() && !hasAskedForAJudge) {
      hasAskedForAJudge = true;
      homeLog.propose(HomeCommand.newBuilder().setJudgeRestoredCalls(true).build());
    }
    int room = VISITS_AT_ONCE;
    while (found.isEmpty() && !unread.isEmpty() && room > 0) {
      room -= readOn(unread.element());
    }
    for (var id : found.stream().limit(VISITS_AT_ONCE - visiting.size()).toList()) {
      found.remove(id);
      visiting.add(id);
      // Nothing is due by time 0, so the command does no more than any other.
      var visit = HomeCommand.newBuilder().setExpire(id).setExpireUntil(0).build();
      homeLog.propose(visit, _ -> visiting.remove(id));
    }
  }

  /** Returns how many calls it has read. */
  private int readOn(Line line) {
    long lastDue = workflows.restores().restoredAt() + MAX_BACKOFF_MILLIS;
    var page = new ArrayList<CallQueue.Item>();
    workflows
        .callQueue()
        .scanAfter(
            line.section,
            line.service,
            lastRead,
            item -> item.due() <= lastDue && page.add(item) && page.size() < VISITS_AT_ONCE);
    for (var item : page) {
      var workflow = workflows.find(item.workflow());
      if (workflow != null) {
        onChange(workflow);
      }
    }
    lastRead = page.size() == VISITS_AT_ONCE ? page.getLast() : null;
    if (lastRead == null) {
      unread.remove();
    }
    return page.size();
  }
}
