package dev.fermata.core.inspect;

import static dev.fermata.core.home.state.WorkflowListing.ID_ORDER;

import dev.fermata.core.home.leader.SortedLists;
import dev.fermata.core.home.state.WorkflowListing;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One page of workflows, newest first, by id or by a label. It is not a snapshot, but paging to the
 * end returns exactly once each workflow that matched, and kept its place, throughout.
 *
 * @param next the cursor for the next page, which may be set even after an empty page; null after
 *     the last
 * @param silent the shards whose workflows are missing, which only {@link Coverage#PARTIAL} allows
 * @param count how many workflows all pages have together, if the list is counted
 */
public record Page(
    List<Status> workflows, @Nullable String next, List<Integer> silent, OptionalLong count) {

  static List<Browsed> pagesIn(ScatterGather.Result result) {
    return result.answers().values().stream().map(InspectResponse::getBrowsed).toList();
  }

  static long countIn(List<Browsed> pages) {
    return pages.stream().mapToLong(Browsed::getCount).sum();
  }

  /** Returns empty if the page is short because a shard was asked for too few. */
  static Optional<Page> of(ScatterGather.Result result, Browse browse, int ofEach) {
    var page = merge(result, browse, browse.getLimit());
    boolean wasTooFew =
        ofEach < browse.getLimit()
            && page.workflows.size() < browse.getLimit()
            && result.answers().values().stream()
                .anyMatch(it -> it.getBrowsed().getWorkflowsCount() == ofEach);
    return wasTooFew ? Optional.empty() : Optional.of(page);
  }

  /**
   * Merges the shards' pages, only as far as every shard has scanned, so that no workflow is
   * skipped.
   */
  private static Page merge(ScatterGather.Result result, Browse browse, int limit) {
    Function<Status, String> place = status -> WorkflowListing.placeOf(status, browse);
    var pages = pagesIn(result);
    var count =
        SortedLists.isCounted(browse) ? OptionalLong.of(countIn(pages)) : OptionalLong.empty();
    var horizon =
        pages.stream()
            .map(Browsed::getReached)
            .filter(id -> !id.isEmpty())
            .min(ID_ORDER)
            .orElse(null);
    var workflows =
        pages.stream()
            .flatMap(page -> page.getWorkflowsList().stream())
            .filter(
                status -> horizon == null || ID_ORDER.compare(place.apply(status), horizon) <= 0)
            .sorted(Comparator.comparing(place, ID_ORDER))
            .toList();
    return workflows.size() <= limit
        ? new Page(workflows, horizon, result.silent(), count)
        : new Page(
            workflows.subList(0, limit),
            place.apply(workflows.get(limit - 1)),
            result.silent(),
            count);
  }
}
