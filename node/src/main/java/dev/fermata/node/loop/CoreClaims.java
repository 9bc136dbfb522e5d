package dev.fermata.node.loop;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the nodes of one machine from pinning two lanes to one core. A claim is a lock on the
 * core's byte of a file, so it ends with its process.
 */
final class CoreClaims implements AutoCloseable {
  /** A node's other threads need about one core for this many lanes. */
  private static final int LANES_FOR_A_SPARE_CORE = 4;

  private final FileChannel file;
  private final List<FileLock> held = new ArrayList<>();

  CoreClaims(Path path) throws IOException {
    file = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
  }

  /** Replaces the claims by a core for each lane, if possible the one it prefers, or by none. */
  List<Integer> claim(List<Integer> preferred, Set<Integer> allowed) throws IOException {
    release();
    var free = new TreeSet<>(unclaimed(allowed));
    int left = free.size() - preferred.size();
    if (left * LANES_FOR_A_SPARE_CORE < allowed.size() - left) {
      return List.of();
    }
    var cores = new ArrayList<Integer>();
    for (Integer wanted : preferred) {
      Integer core = free.contains(wanted) ? wanted : free.last();
      free.remove(core);
      var lock = tryLock(core, false);
      if (lock == null) {
        release(); // Another node is claiming cores just now.
        return List.of();
      }
      held.add(lock);
      cores.add(core);
    }
    return cores;
  }

  /** Claims one of these cores, if any is free, unless it has a claim. */
  void holdAny(Set<Integer> allowed) throws IOException {
    for (var cores = allowed.iterator(); held.isEmpty() && cores.hasNext(); ) {
      var lock = tryLock(cores.next(), false);
      if (lock != null) {
        held.add(lock);
      }
    }
  }

  Set<Integer> unclaimed(Set<Integer> allowed) throws IOException {
    var free = new TreeSet<Integer>();
    for (int core : allowed) {
      try (var probe = tryLock(core, true)) {
        if (probe != null) {
          free.add(core);
        }
      }
    }
    return free;
  }

  void release() throws IOException {
    while (!held.isEmpty()) {
      held.removeLast().release();
    }
  }

  private @Nullable FileLock tryLock(int core, boolean shared) throws IOException {
    try {
      return file.tryLock(core, 1, shared);
    } catch (OverlappingFileLockException _) {
      return null; // This process holds it.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
