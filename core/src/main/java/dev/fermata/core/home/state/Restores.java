package dev.fermata.core.home.state;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Promotions;
import dev.fermata.core.schema.Start;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.tuple.Namespace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Knows which workflows come from a backup whose cluster may have gone on with them. The home keeps
 * the time of its latest such restore, and each workflow the latest one that it knows of. So a
 * restore marks them all with one write.
 *
 * <p>Invariant: no deed of a marked workflow is sent for what the backup takes as the first time,
 * until an operator has resumed it. Nor does it commit with the promise of a deed, which the other
 * cluster may have sent with another request, and so another key.
 */
public final class Restores {
  static final String REASON = "restored";

  private final Store store;

  /** A wall time, or 0 if there has been no such restore. */
  private long latest;

  /** Null unless the latest one was a promotion. It is stored after that time. */
  private @Nullable Promotions promotions;

  Restores(Store store) {
    this.store = store;
    var stored = store.get(Table.RESTORE.first());
    latest = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    if (stored != null && stored.length > Long.BYTES) {
      promotions =
          Stored.parse(Promotions.parser(), Arrays.copyOfRange(stored, Long.BYTES, stored.length));
    }
  }

  /**
   * Marks all workflows that the home has now.
   *
   * @param waived for a promotion, the only services whose deeds may be repeats; otherwise empty
   */
  public void add(long wallMillis, List<String> waived) {
    var earlier =
        promotions == null
            ? Promotions.newBuilder().setLastRestore(latest)
            : promotions.toBuilder();
    promotions = waived.isEmpty() ? null : earlier.addAllWaived(waived).build();
    latest = Math.max(latest + 1, wallMillis);
    var rest = promotions == null ? new byte[0] : promotions.toByteArray();
    store.put(
        Table.RESTORE.first(),
        ByteBuffer.allocate(Long.BYTES + rest.length).putLong(latest).put(rest).array());
  }

  /** Whether the workflow must pause before a deed of this service. */
  public boolean stops(WorkflowState workflow, String service) {
    return marks(workflow)
        && (promotions == null
            || workflow.filing.knownRestore < promotions.getLastRestore()
            || promotions.getWaivedList().contains(service));
  }

  public boolean marks(WorkflowState workflow) {
    return workflow.filing.knownRestore < latest;
  }

  /** Takes the mark from a workflow that is being resumed, if it is paused because of it. */
  public void clear(WorkflowState workflow) {
    if (workflow.status().getPaused().getReason().equals(REASON)) {
      workflow.filing.knownRestore = latest;
    }
  }

  /** The pause that takes the place of this append, or null if it may be applied. */
  public @Nullable Paused pauseInsteadOf(Append append, WorkflowState workflow) {
    if (marks(workflow)) {
      var intents = new ArrayList<>(append.getProgress().getIntentsList());
      var promised = append.getEnding().getCommitActions();
      intents.addAll(promised.getCallsList());
      for (var confirm : promised.getConfirmsList()) {
        intents.add(
            Objects.requireNonNull(workflow.calls().find(confirm.getCall())).delivery().intent());
      }
      if (append.hasEnding() && !workflow.start().getOnEnd().isEmpty()) {
        intents.add(EndNotice.of(workflow.start(), workflow.status()));
      }
      for (var intent : intents) {
        boolean call =
            intent.getKind() != Intent.Kind.TIMER && intent.getKind() != Intent.Kind.MEMO;
        if (call
            && stops(workflow, intent.getService())
            && Prepares.leavesATrace(intent)
            && !workflow.calls().isOpen(intent.getCall())) {
          return pauseBefore(intent);
        }
      }
    }
    return null;
  }

  /** A new workflow is marked if the backup had it as still to start. */
  long knownTo(Start start) {
    return start.getRestored() || isOwedRun(start) ? 0 : latest;
  }

  private boolean isOwedRun(Start start) {
    return latest > 0 && start.hasRun() && start.getRun().getDueWallMillis() <= latest;
  }

  static Paused pauseBefore(Intent deed) {
    var detail =
        ("It comes from a backup, and the cluster that was backed up may have made its next deed,"
                + " %s/%s. Resume it to make that deed and all later ones, or cancel it.")
            .formatted(Namespace.localName(deed.getService()), deed.getOperation());
    return Paused.newBuilder().setReason(REASON).setDetail(detail).build();
  }
}
