package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;
import dev.fermata.core.journal.Workflows;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.HomeCommand;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Times out calls and timers: one alarm for each workflow, and one timer for them all. An alarm is
 * never moved later, since most workflows end before it rings; one that rings early is set again.
 */
final class Alarms implements Duty {
  private static final int MOST_AT_ONCE = 500;
  private static final long LONGEST_SLEEP_MILLIS = 60_000;

  private record Alarm(long deadline, String workflow) {}

  private final Workflows workflows;
  private final Office office;
  private final Loop loop;
  private final Map<String, Alarm> byWorkflow = new HashMap<>();
  private final NavigableSet<Alarm> byDeadline =
      new TreeSet<>(Comparator.comparingLong(Alarm::deadline).thenComparing(Alarm::workflow));
  private Loop.@Nullable Timer timer;
  private long timerAt = Long.MAX_VALUE;

  Alarms(Workflows workflows, Office office, Loop loop) {
    this.workflows = workflows;
    this.office = office;
    this.loop = loop;
  }

  boolean isEmpty() {
    return byWorkflow.isEmpty();
  }

  @Override
  public void attend(Workflow workflow) {
    if (workflow.hasEnded()) {
      clear(workflow.id());
    } else {
      set(workflow.id(), workflow.calls().deadline());
    }
  }

  void set(String workflow, long deadline) {
    var current = byWorkflow.get(workflow);
    if (deadline == 0 || (current != null && current.deadline <= deadline)) {
      return;
    }
    clear(workflow);
    var alarm = new Alarm(deadline, workflow);
    byWorkflow.put(workflow, alarm);
    byDeadline.add(alarm);
    ringBy(deadline);
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void clear(String workflow) {
    var alarm = byWorkflow.remove(workflow);
    if (alarm != null) {
      byDeadline.remove(alarm);
    }
  }

  private void ringBy(long deadline) {
    if (deadline < timerAt) {
      close();
      long sleep = Math.clamp(deadline - office.now(), 1, LONGEST_SLEEP_MILLIS);
      timerAt = Math.min(deadline, office.now() + sleep);
      timer = loop.after(sleep, this::ring);
    }
  }

  private void ring() {
    long now = office.now();
    for (int rung = 0; rung < MOST_AT_ONCE && isDue(now); rung++) {
      var id = byDeadline.first().workflow;
      clear(id);
      var workflow = workflows.find(id);
      long deadline = workflow == null ? 0 : workflow.calls().deadline();
      if (deadline > now) {
        set(id, deadline);
      } else if (deadline != 0) {
        office.propose(HomeCommand.newBuilder().setExpire(id).build());
      }
    }
    timerAt = Long.MAX_VALUE;
    if (!byDeadline.isEmpty()) {
      ringBy(byDeadline.first().deadline);
    }
  }

  private boolean isDue(long now) {
    return !byDeadline.isEmpty() && byDeadline.first().deadline <= now;
  }
}
