package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Table;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Promotions;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.TriggerRun;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Knows which workflows come from a backup whose cluster may have gone on with them. The home keeps
 * the time of its latest such restore, and each workflow the latest one that it knows of. So a
 * restore marks them all with one write. It also marks the runs that a trigger of the backup starts
 * later, until an operator has resumed that trigger in the new cluster.
 *
 * <p>Invariant: no deed of a marked workflow is sent for what the backup takes as the first time,
 * until an operator has resumed it. Nor does it commit with the promise of a deed, which the other
 * cluster may have sent with another request, or with a tuple for a trigger.
 */
public final class Restores {
  /**
   * What another cluster may have done with one workflow.
   *
   * @param services those at which it may have made deeds unseen
   * @param unsentAtWallMillis it had sent no call that follows the workflow's end by then. It is 0
   *     after a restore by an earlier release, whose log has sent those calls regardless
   * @param holdsOpenCalls false after such a restore too, whose log has sent and released those
   */
  public record Mark(Predicate<String> services, long unsentAtWallMillis, boolean holdsOpenCalls) {
    static final Mark NONE = new Mark(_ -> false, 0, false);

    boolean covers(Intent deed) {
      return services.test(deed.getService());
    }
  }

  private final Store store;

  /** A wall time, or 0 if there has been no such restore. */
  private long latest;

  /** It is stored after that time. It waives no service unless the latest one was a promotion. */
  private Promotions since = Promotions.getDefaultInstance();

  Restores(Store store) {
    this.store = store;
    var stored = store.get(Table.RESTORE.first());
    if (stored != null) {
      latest = ByteBuffer.wrap(stored).getLong();
      since =
          Stored.parse(Promotions.parser(), Arrays.copyOfRange(stored, Long.BYTES, stored.length));
    }
  }

  /** Marks all workflows that the home has now, unless this piece ends a cluster's last state. */
  public void add(Piece last, long time) {
    var next = since.toBuilder();
    if (last.getRestoredWallMillis() != 0) {
      if (last.getWaivedCount() == 0) {
        next.clear();
      } else if (since.getWaivedCount() == 0) {
        next.setLastRestore(latest);
      }
      next.addAllWaived(last.getWaivedList()).clearClusters().clearRestoredAt();
      if (last.getJudgesOpenCalls()) {
        next.setRestoredAt(time);
      }
      latest = Math.max(latest + 1, last.getRestoredWallMillis());
    } else if (!knowsClusters()) {
      return;
    }
    if (!last.getRestoredInto().isEmpty()) {
      next.addClusters(last.getRestoredInto());
    }
    save(next.build());
  }

  /**
   * Whether a release that judged no open calls has made the restore. Its log must keep its results
   * when an archive replays it, so only a command of its own can {@link #beginJudging}.
   */
  public boolean lacksAJudge() {
    return latest != 0 && knowsClusters() && !since.hasRestoredAt();
  }

  /** The restore's shard time is not known, so each lease until now counts as the backup's. */
  public void beginJudging(long time) {
    if (lacksAJudge()) {
      save(since.toBuilder().setRestoredAt(time).build());
    }
  }

  /** The shard time of the restore whose open calls are to be judged. */
  public long restoredAt() {
    return lacksAJudge() ? latest : since.getRestoredAt();
  }

  private void save(Promotions next) {
    since = next;
    var rest = since.toByteArray();
    store.put(
        Table.RESTORE.first(),
        ByteBuffer.allocate(Long.BYTES + rest.length).putLong(latest).put(rest).array());
  }

  public boolean marks(WorkflowState workflow) {
    return workflow.filing.knownRestore < latest;
  }

  public Mark markOf(WorkflowState workflow) {
    return marks(workflow) ? markSince(workflow.filing.knownRestore, workflow) : Mark.NONE;
  }

  private Mark markSince(long known, WorkflowState workflow) {
    boolean anyService = since.getWaivedCount() == 0 || known < since.getLastRestore();
    return new Mark(
        anyService ? _ -> true : since.getWaivedList()::contains,
        knowsClusters() ? workflow.promisedWallMillis() : 0,
        knowsClusters());
  }

  /**
   * Puts the calls that a marked workflow had open in the backup before their judge. It must come
   * before each command's own effect, so that none of them leaves, times out or is given up unseen.
   * Returns whether there were any.
   */
  public boolean judgeOpenCalls(WorkflowState workflow, long time) {
    return since.hasRestoredAt() && marks(workflow) && openCallsOf(workflow, time).judge();
  }

  /** Whether {@link #judgeOpenCalls} would find any, once the judging has begun. */
  public boolean hasUnjudgedCalls(WorkflowState workflow) {
    return marks(workflow) && wantsJudging() && openCallsOf(workflow, restoredAt()).exist();
  }

  public boolean wantsJudging() {
    return since.hasRestoredAt() || lacksAJudge();
  }

  private CallsOfABackup openCallsOf(WorkflowState workflow, long time) {
    var nobody = new Grant(Owner.getDefaultInstance(), 0, time, latest, true, markOf(workflow));
    return new CallsOfABackup(workflow.calls(), restoredAt(), nobody);
  }

  /**
   * Passes a workflow's mark on to its prepares, even after the resume, since the other cluster may
   * have used their keys too.
   */
  public void markPrepares(WorkflowState workflow) {
    long known = workflow.filing.firstKnownRestore;
    if (sharesKeys(workflow) && knowsClusters()) {
      workflow.calls().participants.doubt(markSince(known, workflow), marks(workflow));
    }
  }

  /** Takes the mark from a workflow that is being resumed, if it is paused because of it. */
  public void clear(WorkflowState workflow) {
    if (workflow.status().getPaused().getReason().equals(Withholding.RESTORED)) {
      workflow.filing.knownRestore = latest;
    }
  }

  /** A new workflow is marked if its parent or its trigger is. */
  long knownTo(Start start) {
    return start.getRestored() || (start.hasRun() && marks(start.getRun())) ? 0 : latest;
  }

  /** Whether another cluster may have used its keys. No resume changes that. */
  public boolean sharesKeys(WorkflowState workflow) {
    return workflow.filing.firstKnownRestore < latest;
  }

  /** A restore by an earlier release has stored only its time. */
  private boolean marks(TriggerRun run) {
    return knowsClusters()
        ? !since.getClustersList().contains(run.getTrustedIn())
        : run.getDueWallMillis() <= latest;
  }

  public Promotions since() {
    return since;
  }

  boolean knowsClusters() {
    return since.getClustersCount() > 0;
  }
}
