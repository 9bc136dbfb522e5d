package dev.fermata.core.inspect;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.ListedCalls;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the undelivered calls of all shards: by service, and then by due time. It is not a
 * snapshot, so a call that is retried between two pages may be on both, but none is missed.
 *
 * @param next the cursor for the next page; null after the last
 * @param silent the shards whose calls are missing, which only {@link Coverage#PARTIAL} allows
 */
public record CallList(List<CallReport> calls, @Nullable ByteString next, List<Integer> silent) {
  private static final Comparator<ListedCalls.Row> BY_KEY =
      Comparator.comparing(ListedCalls.Row::getKey, ByteString.unsignedLexicographicalComparator());

  /** Merges the shards' pages. Each has its shard's first {@code limit} rows, so none is missed. */
  static CallList of(ScatterGather.Result result, int limit) {
    var pages = result.answers().values().stream().map(InspectResponse::getCalls).toList();
    var all = pages.stream().flatMap(page -> page.getRowsList().stream()).sorted(BY_KEY).toList();
    var rows = all.subList(0, Math.min(limit, all.size()));
    boolean more = all.size() > limit || pages.stream().anyMatch(ListedCalls::getMore);
    return new CallList(
        rows.stream().map(ListedCalls.Row::getCall).toList(),
        more && !rows.isEmpty() ? rows.getLast().getKey() : null,
        result.silent());
  }
}
