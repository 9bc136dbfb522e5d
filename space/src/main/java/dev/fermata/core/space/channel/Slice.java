package dev.fermata.core.space.channel;

/**
 * A budget of tuples and bytes that one task may examine. It always allows one item, so that every
 * task makes progress.
 */
public final class Slice {
  private long tuples;
  private long bytes;

  public Slice(long tuples, long bytes) {
    this.tuples = Math.max(tuples, 1);
    this.bytes = Math.max(bytes, 1);
  }

  public static Slice unlimited() {
    return new Slice(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** A budget of its own, as large as what is left of this one. */
  public Slice copy() {
    return new Slice(tuples, bytes);
  }

  public boolean isUsedUp() {
    return tuples <= 0 || bytes <= 0;
  }

  long tuplesLeft() {
    return tuples;
  }

  public void spend(int tupleBytes) {
    tuples--;
    bytes -= tupleBytes;
  }
}
