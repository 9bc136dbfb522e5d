package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Table;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;

/**
 * Keeps a workflow from ending below a backup that lacks its ending.
 *
 * <p>A workflow that changes no tuple takes its position from a check, and tells its home only
 * afterwards, so a backup cannot wait for it. The home therefore logs a fence before it seals a
 * backup, and refuses an ending below the fence. Its worker checks again, at a later position.
 */
public final class BackupFence {
  private final Store store;

  private Position fence;

  public BackupFence(Store store) {
    this.store = store;
    var stored = store.get(Table.BACKUP_FENCE.first());
    fence =
        stored == null ? Position.getDefaultInstance() : Stored.parse(Position.parser(), stored);
  }

  public void raiseTo(Position position) {
    fence = SerialOrder.later(fence, position);
    store.put(Table.BACKUP_FENCE.first(), fence.toByteArray());
  }

  /**
   * A read-only workflow is ordered at its snapshot. It can take another only while it has appended
   * nothing, since no call has then rested on the first.
   */
  public boolean stops(Append append, WorkflowState workflow) {
    return append.getEnding().hasPosition()
        && (workflow.isNew() || !append.getProgress().hasSnapshot())
        && SerialOrder.isBefore(append.getEnding().getPosition(), fence);
  }
}
