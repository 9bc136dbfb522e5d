package dev.fermata.core.inspect;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.ListedCalls;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Undelivered calls of all shards: failed ones first, then by service. It is no snapshot, so a call
 * that is tried again between two pages may be on both or on neither.
 *
 * @param next where to go on; null after the last
 * @param silent the shards whose calls are missing
 */
public record CallList(List<CallReport> calls, @Nullable ByteString next, List<Integer> silent) {
  private static final Comparator<ListedCalls.Row> BY_KEY =
      Comparator.comparing(ListedCalls.Row::getKey, ByteString.unsignedLexicographicalComparator());

  /** Each shard gives its first {@code limit} rows, so the first of all are among them. */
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
