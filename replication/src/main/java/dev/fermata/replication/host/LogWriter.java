package dev.fermata.replication.host;

import dev.fermata.core.port.Loop;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/** Gathers what a loop's logs wrote in one turn, so that it costs one hand-over to the disk. */
public final class LogWriter {
  public interface Source {
    /** Adds its changes to the list, and returns what to do once they are durable. */
    Runnable drainTo(List<Change> changes);
  }

  private final Loop loop;
  private final Disk disk;
  private final List<Source> waiting = new ArrayList<>();

  LogWriter(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  public void enlist(Source source) {
    if (waiting.isEmpty()) {
      loop.soon(this::write);
    }
    waiting.add(source);
  }

  /**
   * Hands over what has gathered. Unless it is asked sooner, it does so in the course of the turn.
   */
  public void write() {
    if (waiting.isEmpty()) {
      return;
    }
    var changes = new ArrayList<Change>();
    var afterwards = new ArrayList<Runnable>(waiting.size());
    for (Source source : waiting) {
      afterwards.add(source.drainTo(changes));
    }
    waiting.clear();
    disk.syncLog(changes, () -> afterwards.forEach(Runnable::run));
  }
}
