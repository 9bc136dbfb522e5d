package dev.fermata.core.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Work that waits in a {@link FairQueue}. Once it has started, it is its own permit. */
final class Task implements Permit {
  /** A list that links the tasks themselves, oldest first. A task is in one at most. */
  static final class Line {
    @Nullable Task first;
    private @Nullable Task last;
    int size;

    void add(Task task) {
      task.line = this;
      task.before = last;
      if (last == null) {
        first = task;
      } else {
        last.after = task;
      }
      last = task;
      size++;
    }

    /** Returns false if the task is not in this line. */
    boolean remove(Task task) {
      if (task.line != this) {
        return false;
      }
      if (task.before == null) {
        first = task.after;
      } else {
        task.before.after = task.after;
      }
      if (task.after == null) {
        last = task.before;
      } else {
        task.after.before = task.before;
      }
      task.line = null;
      task.before = task.after = null;
      size--;
      return true;
    }

    List<Task> dueBy(long millis) {
      var due = new ArrayList<Task>();
      for (var task = first; task != null; task = task.after) {
        if (task.deadlineMillis <= millis) {
          due.add(task);
        }
      }
      return due;
    }

    boolean hasTaskFromBefore(long millis) {
      return first != null && first.sinceMillis < millis;
    }
  }

  final FairQueue.Flow flow;
  final int bytes;
  final int cost;
  final long deadlineMillis;

  /** These two are dropped when it starts, since its permit may outlive its request. */
  Consumer<Permit> work;

  /** Null for work that is never refused. */
  @Nullable Consumer<Cause> refused;

  /** When it arrived, and later when it started. */
  long sinceMillis;

  @Nullable Task nextInFlow;
  private @Nullable Line line;
  private @Nullable Task before;
  private @Nullable Task after;

  Task(
      FairQueue.Flow flow,
      int bytes,
      long now,
      long deadlineMillis,
      Consumer<Permit> work,
      @Nullable Consumer<Cause> refused) {
    this.flow = flow;
    this.bytes = bytes;
    this.cost = flow.key == Flows.LARGE ? Flows.cost(bytes) : 1;
    this.sinceMillis = now;
    this.deadlineMillis = deadlineMillis;
    this.work = work;
    this.refused = refused;
  }

  void run(Permit permit) {
    var once = work;
    work = Permit::release;
    refused = null;
    once.accept(permit);
  }

  @Override
  public void release() {
    flow.queue.tenant.release(this);
  }
}
