package dev.fermata.core.admission;

/**
 * The bounds on a lane's work. A simulation shrinks them, to reach the paths that only large data
 * and heavy load reach otherwise.
 *
 * @param minLimit the lowest concurrency limit. Below it, replicated writes would carry too little
 * @param restingLimit where the limit returns to while nothing moves it
 * @param maxLimit the highest concurrency limit
 * @param queueBytes what the refusable tasks of one class may hold
 * @param sliceTuples how many tuples or deltas one task may examine
 * @param sliceBytes how many bytes of them, beyond the first
 * @param readBytes what the open reads of a lane may have gathered
 */
public record Budgets(
    int minLimit,
    int restingLimit,
    int maxLimit,
    long queueBytes,
    int sliceTuples,
    int sliceBytes,
    long readBytes) {
  public static final Budgets DEFAULT =
      new Budgets(64, 128, 4_096, 64 << 20, 512, 256 << 10, 16 << 20);

  public Budgets {
    if (minLimit < 1 || restingLimit < minLimit || maxLimit < restingLimit || sliceTuples < 1) {
      throw new IllegalArgumentException("Limits must be in order, and slices not empty.");
    }
  }
}
