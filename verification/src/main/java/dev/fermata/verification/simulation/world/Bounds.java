package dev.fermata.verification.simulation.world;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.space.channel.Tables;

/**
 * The rule that nothing grows with a user's data, as numbers. They follow the run's shrunken
 * budgets, so a channel of a thousand tuples is far beyond them.
 */
public record Bounds(Budgets budgets) {
  /** For what ordinary commands and a leader's first task need: they touch a few records each. */
  private static final int USUAL_STEPS = 300;

  /** A task runs up to eight slices, and a slice may look up each tuple and sort twice as many. */
  private static final int STEPS_FOR_EACH_TUPLE_OF_A_SLICE = 8 * 5;

  /** More than any one tuple, answer or piece of a program in a run. */
  private static final int ITEM_BYTES = 48 << 10;

  /** The pieces of a backup have a fixed size, which no run shrinks. */
  private static final int BACKUP_BYTES = 4 << 20;

  private static final int DELTA_SEGMENT_BYTES = 1 << 20;

  /** How many records one task, or one command, may read. */
  public int taskSteps() {
    return USUAL_STEPS + STEPS_FOR_EACH_TUPLE_OF_A_SLICE * budgets.sliceTuples();
  }

  /** Segments of recent deltas are cut at a fixed size, since all replicas must cut them alike. */
  int valueBytes(byte[] key) {
    boolean isSegment =
        key[0] == Tables.RECENT.bytes()[0] || key[0] == Tables.OPEN_SEGMENT.bytes()[0];
    return isSegment ? DELTA_SEGMENT_BYTES + ITEM_BYTES : valueBytes();
  }

  private int valueBytes() {
    return ITEM_BYTES + 2 * budgets.sliceBytes();
  }

  /** Replication has limits of its own, and its own simulation. */
  boolean allows(Packet packet) {
    var page = packet.getResponse().getSpace();
    int rows = Math.max(page.getPage().getRowsCount(), page.getFound().getRowsCount());
    boolean isBackup =
        packet.hasImageResponse()
            || packet.getRequest().hasBackup()
            || packet.getResponse().hasBackup();
    var copied = packet.getRequest().getCopy().getEntries().getEntriesList();
    int itemBytes =
        copied.size() == 1 ? valueBytes(copied.getFirst().getKey().toByteArray()) : valueBytes();
    int maxBytes = isBackup ? BACKUP_BYTES : itemBytes;
    return packet.hasReplication()
        || (packet.getSerializedSize() <= maxBytes && rows <= 2 * budgets.sliceTuples());
  }
}
