package dev.fermata.core.home.children;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.Pins.Pin;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse.Refusal;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.WorkflowIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a child or a trigger's run start once, however late a repeat of its start comes. A starter
 * lists such a workflow before its first start, and never again once it has struck it off.
 *
 * <ol>
 *   <li>A start is let in only if its starter still lists it, when asked after the start arrived.
 *   <li>The start pins the workflow, so that its outcome is not purged.
 *   <li>The pin is removed once the starter neither lists it nor has set it aside, and no start of
 *       it is being let in.
 * </ol>
 *
 * <p>Invariant: a start that is let in finds the workflow, if an earlier one has created it.
 */
public final class StartGuard implements LeaderTask {
  private static final int PAGE = 256;

  private final WorkflowTable workflows;
  private final Starters starters;
  private final TriggerRuns triggers;
  private final HomeLog homeLog;
  private final Loop loop;

  /** How many starts of each workflow have arrived, and are not answered yet. */
  private final Map<String, Integer> arriving = new HashMap<>();

  private boolean mayHavePins = true;
  private boolean closed;

  /** When the next pass over the pins may begin. Never, while one is under way. */
  private long nextPassAt;

  public StartGuard(
      WorkflowTable workflows,
      Starters starters,
      TriggerRuns triggers,
      HomeLog homeLog,
      Loop loop) {
    this.workflows = workflows;
    this.starters = starters;
    this.triggers = triggers;
    this.homeLog = homeLog;
    this.loop = loop;
  }

  /** Passes a request on, unless it is a start that its starter has struck off. */
  public void serve(Request request, Consumer<Response> reply, Server next) {
    var home = request.getHome();
    var start = home.hasChild() ? home.getChild() : home.getStart();
    if (!start.hasStarter()) {
      next.serve(request, reply);
      return;
    }
    var id = start.getWorkflow();
    arriving.merge(id, 1, Integer::sum);
    Consumer<Response> answer =
        response -> {
          arriving.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
          mayHavePins = true;
          reply.accept(response);
        };
    starters.ask(
        start.getStarter(),
        listed -> {
          if (listed.isPresent() && listed.get().ids().contains(id)) {
            next.serve(withCause(request, listed.get().at()), answer);
          } else {
            var why = listed.isPresent() ? Refusal.NO_SUCH_WORKFLOW : Refusal.OVERLOADED;
            answer.accept(Response.newBuilder().setHome(Home.refusal(why)).build());
          }
        });
  }

  /** A cut must not have a run without the commit that listed it, so the start names a position. */
  private static Request withCause(Request start, @Nullable Position listedAt) {
    return listedAt == null
        ? start
        : start.toBuilder().setHome(start.getHome().toBuilder().setListedAt(listedAt)).build();
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    if (mayHavePins && loop.millis() >= nextPassAt) {
      mayHavePins = false;
      nextPassAt = Long.MAX_VALUE;
      review(workflows.pins().after("", PAGE));
    }
  }

  @Override
  public void close() {
    closed = true;
    starters.close();
  }

  private void review(List<Pin> page) {
    var asked = page.stream().filter(this::mayBeStruckOff).toList();
    mayHavePins |= !page.isEmpty();
    var struckOff = new ArrayList<Pin>();
    int[] unanswered = {asked.size()};
    for (var pin : asked) {
      starters.ask(
          pin.starter(),
          listed -> {
            if (listed.isPresent() && !listed.get().ids().contains(pin.workflow())) {
              struckOff.add(pin);
            }
            if (--unanswered[0] == 0) {
              keepThoseSetAside(struckOff, () -> unpin(struckOff, page));
            }
          });
    }
    if (asked.isEmpty()) {
      goOnAfter(page);
    }
  }

  /** A trigger lists a run until it has ended, so there is no need to ask before that. */
  private boolean mayBeStruckOff(Pin pin) {
    if (!pin.starter().hasTrigger()) {
      return workflows.isOwn(pin.workflow());
    }
    var workflow = workflows.find(pin.workflow());
    return workflow == null ? workflows.usedIds().has(pin.workflow()) : workflow.hasEnded();
  }

  /** A run never returns to its trigger's list, so it cannot slip between the two reads. */
  private void keepThoseSetAside(List<Pin> struckOff, Runnable then) {
    var byTrigger =
        struckOff.stream()
            .filter(pin -> pin.starter().hasTrigger())
            .collect(groupingBy(pin -> pin.starter().getTrigger(), TreeMap::new, toList()));
    int[] unanswered = {byTrigger.size()};
    byTrigger.forEach(
        (trigger, pins) ->
            triggers.readSetAside(
                trigger,
                pins.stream().map(Pin::workflow).toList(),
                aside -> {
                  pins.removeIf(pin -> aside.isPresent() && !aside.get().contains(pin.workflow()));
                  struckOff.removeAll(pins);
                  if (--unanswered[0] == 0 && !closed) {
                    then.run();
                  }
                }));
    if (byTrigger.isEmpty()) {
      then.run();
    }
  }

  private void unpin(List<Pin> struckOff, List<Pin> page) {
    struckOff.removeIf(pin -> arriving.containsKey(pin.workflow()));
    if (struckOff.isEmpty()) {
      goOnAfter(page);
    } else {
      var names = struckOff.stream().map(Pin::name).toList();
      var unpin = HomeCommand.newBuilder().setUnpin(WorkflowIds.newBuilder().addAllIds(names));
      homeLog.propose(unpin.build(), _ -> goOnAfter(page));
    }
  }

  private void goOnAfter(List<Pin> page) {
    if (page.size() == PAGE) {
      review(workflows.pins().after(page.getLast().name(), PAGE));
    } else {
      nextPassAt = loop.millis() + loop.timings().workflow().triggerPollMillis;
    }
  }
}
