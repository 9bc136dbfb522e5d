package dev.fermata.core.admission;

/**
 * The bounds on a lane's work. A simulation shrinks them, to reach the code paths that otherwise
 * need large data and heavy load.
 *
 * @param minLimit the lowest concurrency limit. Below it, the batches of replicated writes would be
 *     too small
 * @param idleLimit the concurrency limit to which an idle lane returns
 * @param maxLimit the highest concurrency limit
 * @param queueBytes the memory that the refusable tasks of one class may hold
 * @param sliceTuples how many tuples or deltas one task may examine
 * @param sliceBytes how many bytes of them, beyond the first
 * @param readBytes the memory that the open reads of a lane may hold
 * @param heapBytes the heap of the whole node, which its {@link MemoryBudget} divides
 * @param checksIndexes whether each page of a sorted index is compared with a scan of all its
 *     tuples. That finds an index which skips a row, but takes away all bounds, so it is for
 *     simulations. See journal/ordered-reads.md
 */
public record Budgets(
    int minLimit,
    int idleLimit,
    int maxLimit,
    long queueBytes,
    int sliceTuples,
    int sliceBytes,
    long readBytes,
    long heapBytes,
    boolean checksIndexes) {
  private static final long USUAL_HEAP_BYTES = 3L << 30;

  public static final Budgets DEFAULT =
      new Budgets(64, 128, 4_096, 64 << 20, 512, 256 << 10, 16 << 20);

  public Budgets {
    if (minLimit < 1 || idleLimit < minLimit || maxLimit < idleLimit || sliceTuples < 1) {
      throw new IllegalArgumentException("Limits must be in order, and slices not empty.");
    }
  }

  public Budgets(
      int minLimit,
      int idleLimit,
      int maxLimit,
      long queueBytes,
      int sliceTuples,
      int sliceBytes,
      long readBytes) {
    this(
        minLimit,
        idleLimit,
        maxLimit,
        queueBytes,
        sliceTuples,
        sliceBytes,
        readBytes,
        USUAL_HEAP_BYTES,
        false);
  }

  public Budgets withHeapBytes(long bytes) {
    return new Budgets(
        minLimit,
        idleLimit,
        maxLimit,
        queueBytes,
        sliceTuples,
        sliceBytes,
        readBytes,
        bytes,
        checksIndexes);
  }

  public Budgets checkingIndexes() {
    return new Budgets(
        minLimit,
        idleLimit,
        maxLimit,
        queueBytes,
        sliceTuples,
        sliceBytes,
        readBytes,
        heapBytes,
        true);
  }
}
