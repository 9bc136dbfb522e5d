package dev.fermata.core.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs in the order in which they were added, each with a number. A run brings its own {@link Link}
 * for each list, so finding or removing it takes no lookup.
 */
final class RunList {
  /** A run's place in one list. */
  static final class Link {
    final Run run;

    /** Means what its list says, and nothing while the run is not listed. */
    long value;

    private @Nullable Link earlier;
    private @Nullable Link later;
    private boolean listed;

    Link(Run run) {
      this.run = run;
    }

    boolean isListed() {
      return listed;
    }
  }

  private @Nullable Link first;
  private @Nullable Link last;
  private int size;

  /** A run that is listed already keeps its place and its value. */
  void add(Link link, long value) {
    if (link.listed) {
      return;
    }
    link.listed = true;
    link.value = value;
    join(last, link);
    last = link;
    size++;
  }

  /** Returns whether it was listed. */
  boolean remove(Link link) {
    if (!link.listed) {
      return false;
    }
    join(link.earlier, link.later);
    link.earlier = link.later = null;
    link.listed = false;
    size--;
    return true;
  }

  int size() {
    return size;
  }

  Link first() {
    return Objects.requireNonNull(first);
  }

  List<Run> toList() {
    var runs = new ArrayList<Run>(size);
    for (var link = first; link != null; link = link.later) {
      runs.add(link.run);
    }
    return runs;
  }

  private void join(@Nullable Link earlier, @Nullable Link later) {
    if (earlier == null) {
      first = later;
    } else {
      earlier.later = later;
    }
    if (later == null) {
      last = earlier;
    } else {
      later.earlier = earlier;
    }
  }
}
