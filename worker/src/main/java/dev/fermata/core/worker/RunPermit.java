package dev.fermata.core.worker;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.tuple.Namespace;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run's permit from its lane's scheduler. It is held from a wake until the run waits again or its
 * commit ends.
 */
final class RunPermit {
  /**
   * Resumes have priority over starts, because accepted work usually ends soon. A workflow that has
   * appended more often than this may never end, so all such workflows form one flow in the class
   * of starts, as in a multilevel feedback queue.
   */
  private static final long MAX_PREFERRED_REVISIONS = 32;

  private @Nullable Permit held;
  private @Nullable Permit heldForCommit;
  private boolean queued;
  private boolean queuedAsLarge;
  private boolean countsAsLarge;
  private boolean closed;
  private Namespace namespace = Namespace.DEFAULT;
  private Tenancy tenancy = Tenancy.getDefaultInstance();

  Tenancy tenancy() {
    return tenancy;
  }

  /**
   * Calls back when the run has a permit, which may be at once. If a request is already queued,
   * only its callback is called.
   */
  void acquire(LaneScheduler scheduler, Wake wake, Runnable then) {
    if (held != null) {
      then.run();
    } else if (!queued) {
      queued = true;
      Consumer<Permit> granted =
          permit -> {
            queued = false;
            held = permit;
            then.run();
          };
      namespace = Namespace.of(wake.getWorkflow());
      tenancy = Flows.tenancyOf(wake);
      int inputBytes = wake.getStart().getInput().size();
      if (Flows.isLarge(inputBytes)) {
        countsAsLarge = true;
        submit(scheduler, Priority.START, Flows.LARGE, inputBytes, granted);
      } else if (Revisions.count(wake.getRevision()) > MAX_PREFERRED_REVISIONS) {
        scheduler
            .tenant(namespace, Party.CLIENTS)
            .submit(Priority.START, Flows.LONG_RUNNING, 0, granted);
      } else {
        submit(
            scheduler, Priority.RESUME, Flows.of(wake.getWorkflow(), wake.getFlow()), 0, granted);
      }
    }
  }

  /** Whether a commit of this size must first wait its turn among the large requests. */
  boolean isTooSmallFor(int commitBytes) {
    return Flows.isLarge(commitBytes) && !countsAsLarge;
  }

  /**
   * Exchanges the permit for that of a large request, since a small input can lead to a large
   * commit. A run does this only once, so that it never waits here while it has a turn from an
   * earlier large attempt.
   */
  void acquireLarge(LaneScheduler scheduler, int commitBytes, Runnable then) {
    release();
    countsAsLarge = true;
    queuedAsLarge = true;
    submit(
        scheduler,
        Priority.START,
        Flows.LARGE,
        commitBytes,
        permit -> {
          queuedAsLarge = false;
          heldForCommit = permit;
          if (closed) {
            release();
          } else {
            then.run();
          }
        });
  }

  /** A child that waits for the lane holds back the starts of its type, which cannot be refused. */
  private void submit(
      LaneScheduler scheduler, Priority priority, int flow, int bytes, Consumer<Permit> granted) {
    if (tenancy.getParty() == Party.CHILDREN) {
      scheduler.submitCausedBy(
          namespace, tenancy.getFlowOfSiblings(), priority, flow, bytes, granted);
    } else if (tenancy.getSleeper() && priority != Priority.RESUME) {
      scheduler.tenant(namespace, Party.CLIENTS).submit(priority, flow, bytes, granted);
    } else {
      scheduler.tenant(namespace, tenancy).submit(priority, flow, bytes, granted);
    }
  }

  boolean isQueuedAsLarge() {
    return queuedAsLarge;
  }

  void close() {
    closed = true;
    release();
  }

  void release() {
    if (heldForCommit != null) {
      heldForCommit.release();
      heldForCommit = null;
    }
    if (held != null) {
      held.release();
      held = null;
    }
  }
}
