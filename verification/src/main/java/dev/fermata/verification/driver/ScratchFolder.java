package dev.fermata.verification.driver;

import dev.fermata.verification.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/**
 * A rig's folder and the processes that work in it. However the run ends, Ctrl-C included, the
 * processes end too; the folder stays only if it may explain a failure.
 */
public final class ScratchFolder implements AutoCloseable {
  private final Path folder;
  private final Thread onExit = new Thread(() -> clear(false));
  private volatile boolean keep;
  private boolean proven;
  private boolean cleared;

  public ScratchFolder(Path parent, boolean keep) throws IOException {
    this.folder =
        Files.createTempDirectory(Files.createDirectories(parent), "fermata-").toRealPath();
    this.keep = keep;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Path cluster() {
    return folder.resolve("cluster");
  }

  public Path history(int phase) {
    return folder.resolve("chapter-" + phase + HistoryFile.SUFFIX);
  }

  void unproven() {
    proven = false;
  }

  public void proven(boolean passed) {
    proven = true;
    keep |= !passed;
  }

  @Override
  public void close() {
    clear(!proven);
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException _) {
      // The JVM is exiting already, and the hook finds nothing left to do.
    }
  }

  private synchronized void clear(boolean failed) {
    if (cleared) {
      return;
    }
    cleared = true;
    killProcesses();
    if (keep || failed) {
      System.err.println("The nodes' logs and the history are kept in " + folder);
    } else {
      delete();
    }
    killProcesses(); // After a Ctrl-C, the main thread may have been starting one meanwhile.
  }

  /** Only a process that this one started, and whose command names this folder, is ours. */
  private void killProcesses() {
    var ours =
        ProcessHandle.current()
            .descendants()
            .filter(child -> child.info().commandLine().orElse("").contains(folder.toString()))
            .toList();
    ours.forEach(ProcessHandle::destroyForcibly);
    ours.forEach(child -> child.onExit().join());
  }

  private void delete() {
    try (var files = Files.walk(folder)) {
      for (var file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      System.err.println("Could not remove " + folder + ": " + e);
    }
  }
}
