package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.inspect.CallList;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.ListCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients page through lists without a break while the cluster splits its shards. */
class ListsDuringSplitsTest {
  private static final int SHARDS = 8;
  private static final int CLIENTS = 4;
  private static final int PAGE_ROWS = 7;
  private static final List<String> IDS = IntStream.range(0, 60).mapToObj(n -> "w" + n).toList();

  private final ScriptedCluster cluster =
      new ScriptedCluster(2).deploy(Map.of("shipper", "http://shipper"));
  private final List<List<String>> lists = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachListHasEveryWorkflowOnce(boolean newestFirst) {
    cluster.service = _ -> ScriptedCluster.status(202);
    IDS.forEach(id -> cluster.start(id, "ask", 0));
    var first = Browse.newBuilder().setNewestFirst(newestFirst).setLimit(PAGE_ROWS).build();

    keepListingDuringSplits((ids, then) -> pageThrough(first, ids, then));
  }

  @Test
  void eachListHasEveryFailedCallOnce() {
    cluster.service = _ -> ScriptedCluster.status(400);
    IDS.forEach(id -> cluster.start(id, "order", 0));
    var first = ListCalls.newBuilder().setFailed(true).setLimit(PAGE_ROWS).build();

    keepListingDuringSplits((ids, then) -> pageThrough(first, ids, then));
  }

  private void keepListingDuringSplits(BiConsumer<List<String>, Runnable> list) {
    cluster.pass(Duration.ofSeconds(10));
    for (int client = 0; client < CLIENTS; client++) {
      keepListing(list);
    }
    while (cluster.<Integer>done(then -> cluster.lane().admin().reshard(SHARDS, then)) < SHARDS) {
      cluster.scheduler.runFor(100);
    }
    int before = lists.size();
    cluster.scheduler.runUntil(() -> lists.size() > before + CLIENTS, 60_000);

    assertThat(lists).hasSizeGreaterThan(before + CLIENTS);
    lists.forEach(ids -> assertThat(ids).containsExactlyInAnyOrderElementsOf(IDS));
  }

  private void keepListing(BiConsumer<List<String>, Runnable> list) {
    var ids = new ArrayList<String>();
    list.accept(
        ids,
        () -> {
          lists.add(ids);
          cluster.scheduler.after(1, () -> keepListing(list));
        });
  }

  private void pageThrough(Browse browse, List<String> ids, Runnable then) {
    Consumer<Page> read =
        page -> {
          page.workflows().forEach(it -> ids.add(it.getWorkflow()));
          if (page.next() == null) {
            then.run();
          } else {
            pageThrough(browse.toBuilder().setAfter(page.next()).build(), ids, then);
          }
        };
    cluster.lane().inspector().list(browse, succeeding(read));
  }

  private void pageThrough(ListCalls list, List<String> ids, Runnable then) {
    Consumer<CallList> read =
        page -> {
          page.calls().forEach(it -> ids.add(it.getWorkflow()));
          if (page.next() == null) {
            then.run();
          } else {
            pageThrough(list.toBuilder().setAfter(page.next()).build(), ids, then);
          }
        };
    cluster.lane().inspector().calls(list, succeeding(read));
  }

  /** No node fails, so no page may be an error either. */
  private static <T> Consumer<Outcome<T>> succeeding(Consumer<T> then) {
    return outcome -> {
      assertThat(outcome).isInstanceOf(Outcome.Done.class);
      then.accept(((Outcome.Done<T>) outcome).value());
    };
  }
}
