package dev.fermata.core.inspect;

import static dev.fermata.core.home.state.WorkflowListing.ID_ORDER;

import dev.fermata.core.schema.Status;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Is shown all pages of a list. It counts their workflows, and keeps those that come first after a
 * cursor, in an order that no home stores.
 */
final class WholeList {
  private final Function<Status, String> place;
  private final String after;
  private final int limit;
  private final NavigableMap<String, Status> first = new TreeMap<>(ID_ORDER);
  private final SortedSet<Integer> silent = new TreeSet<>();
  private long count;
  private boolean hasMore;

  WholeList(Function<Status, String> place, String after, int limit) {
    this.place = place;
    this.after = after;
    this.limit = limit;
  }

  void add(Page page) {
    silent.addAll(page.silent());
    count += page.workflows().size();
    for (var status : page.workflows()) {
      var own = place.apply(status);
      if (ID_ORDER.compare(own, after) > 0) {
        first.put(own, status);
      }
      if (first.size() > limit) {
        first.pollLastEntry();
        hasMore = true;
      }
    }
  }

  long count() {
    return count;
  }

  Page page() {
    return new Page(
        List.copyOf(first.values()),
        hasMore ? first.lastKey() : null,
        List.copyOf(silent),
        OptionalLong.of(count));
  }
}
