package dev.fermata.core.home.children;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.AnnouncedChildren;
import dev.fermata.core.home.tables.AnnouncedChildren.Announcement;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.TriggerRuns.Listed;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.AnnounceChildren;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Starter;
import dev.fermata.core.schema.WorkflowIds;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Records {@link AnnouncedChildren}, and sweeps out those that no start will remove: their parent
 * has aborted, or was rewound and chose others, or a split has given them another home.
 *
 * <p>A backlog can have millions that are all true, and each question makes a home load a parent.
 * So a round asks one parent, and more only for as long as it finds parents that are done.
 *
 * <p>Invariant: an announcement is retracted only by an answer that is newer than its last repeat.
 */
public final class Announcements implements LeaderTask {
  private static final int PAGE = 256;

  private final WorkflowTable workflows;
  private final Starters starters;
  private final HomeLog homeLog;
  private final Loop loop;

  /** This round's page, less those that were announced again since it was read. */
  private final Set<Announcement> underReview = new LinkedHashSet<>();

  private String cursor = "";
  private int parentsToAsk = 1;
  private boolean mayHaveAny = true;

  /** Never, while a round is under way. */
  private long nextRoundAt;

  public Announcements(WorkflowTable workflows, Starters starters, HomeLog homeLog, Loop loop) {
    this.workflows = workflows;
    this.starters = starters;
    this.homeLog = homeLog;
    this.loop = loop;
  }

  public void record(AnnounceChildren children, Consumer<HomeResponse> reply) {
    children
        .getIdsList()
        .forEach(id -> underReview.remove(new Announcement(id, children.getParent())));
    homeLog.propose(
        HomeCommand.newBuilder().setAnnounce(children).build(),
        reply.andThen(_ -> mayHaveAny = true));
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    if (mayHaveAny && loop.millis() >= nextRoundAt) {
      review();
    }
  }

  private void review() {
    nextRoundAt = Long.MAX_VALUE;
    var page = workflows.announced().after(cursor, PAGE);
    mayHaveAny = !page.isEmpty() || !cursor.isEmpty();
    underReview.addAll(page);
    var parents = new LinkedHashSet<String>();
    cursor = "";
    for (var announcement : page) {
      if (workflows.isOwn(announcement.child())) {
        if (parents.size() == parentsToAsk && !parents.contains(announcement.parent())) {
          break;
        }
        parents.add(announcement.parent());
      }
      cursor = announcement.name();
    }
    var lists = new HashMap<String, Listed>();
    int[] unanswered = {parents.size()};
    for (var parent : parents) {
      starters.ask(
          Starter.newBuilder().setParent(parent).build(),
          listed -> {
            listed.filter(it -> !it.open()).ifPresent(it -> lists.put(parent, it));
            if (--unanswered[0] == 0) {
              retractUnlisted(lists);
            }
          });
    }
    if (parents.isEmpty()) {
      retractUnlisted(lists);
    }
  }

  private void retractUnlisted(Map<String, Listed> listsOfEndedParents) {
    var dead =
        underReview.stream()
            .filter(
                it -> {
                  var list = listsOfEndedParents.get(it.parent());
                  return !workflows.isOwn(it.child())
                      || (list != null && !list.ids().contains(it.child()));
                })
            .toList();
    underReview.clear();
    long parentsDone =
        dead.stream()
            .map(Announcement::parent)
            .distinct()
            .filter(listsOfEndedParents::containsKey)
            .count();
    parentsToAsk = Math.clamp(2 * parentsDone, 1, PAGE);
    if (dead.isEmpty()) {
      nextRoundAt = loop.millis() + loop.timings().workflow().triggerPollMillis;
      return;
    }
    var names = WorkflowIds.newBuilder().addAllIds(dead.stream().map(Announcement::name).toList());
    homeLog.propose(
        HomeCommand.newBuilder().setRetract(names).build(), _ -> nextRoundAt = loop.millis());
  }
}
