package dev.fermata.replication.disk;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a disk's spare room among the copies that all of a node's loops receive. Each copy is
 * written beside the state that it replaces, so copies that do not fit together take turns.
 * Thread-safe.
 */
public final class RoomForCopies {
  /** One copy's share. */
  public final class Reservation {
    /** Whether the copy is expected to fit. If not, it is the only one on this disk. */
    public final boolean fits;

    private final long bytes;

    private Reservation(long bytes, boolean fits) {
      this.bytes = bytes;
      this.fits = fits;
    }

    /** Call it once, after the copy or the state that it replaced has been deleted. */
    public void release() {
      synchronized (RoomForCopies.this) {
        copies--;
        reservedBytes -= bytes;
        exclusive = false;
      }
    }
  }

  private final LongSupplier spareBytes;
  private int copies;
  private long reservedBytes;
  private boolean exclusive;

  public RoomForCopies(LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
  }

  /**
   * Returns null if the copy must wait for others to end.
   *
   * @param oldBytes the size of the state that it replaces. The copy is taken to be a quarter
   *     larger
   * @param alone whether it wants the disk to itself, since an earlier try ran out of room
   */
  public synchronized @Nullable Reservation reserve(long oldBytes, boolean alone) {
    long bytes = oldBytes + oldBytes / 4;
    boolean fits = !alone && bytes <= spareBytes.getAsLong() - reservedBytes;
    if (exclusive || (!fits && copies > 0)) {
      return null;
    }
    copies++;
    reservedBytes += bytes;
    exclusive = !fits;
    return new Reservation(bytes, fits);
  }
}
