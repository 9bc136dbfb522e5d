package dev.fermata.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large commits wait for their turn at the worker, which drops and later replays most of them. */
class QueuedCommitsTest {
  private static final int WORKFLOWS = 24;

  private final List<String> calls = new ArrayList<>();
  private final SoloCluster cluster =
      new SoloCluster(
          1,
          2,
          _ ->
              (post, then) -> {
                calls.add(post.idempotencyKey());
                then.accept(new CallTransport.Responded(200, json("{'n':0}")));
              });

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 50})
  void eachCommitsOnceAndRepeatsNoCallDespiteAFailover(int failoverAfterMillis) {
    var jar = Program.pack(List.of(Batches.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("approver", "http://approver"), then));
    var clients = cluster.lane().clientService();
    var ids = IntStream.range(0, WORKFLOWS).mapToObj(n -> "w" + n).toList();
    for (var id : ids) {
      cluster.<Status>done(then -> clients.start(id, "produce", json("{'n':0}"), "", then));
    }
    cluster.scheduler().runFor(1_000);

    var counter = json("{'put':[{'channel':'counters','key':'batches','tuple':{'n':0}}]}");
    cluster.<Status>done(then -> clients.transact("open", counter, then));
    cluster.scheduler().runFor(failoverAfterMillis);
    cluster.failOver();

    var statuses =
        ids.stream()
            .map(id -> cluster.<Status>done(then -> clients.status(id, 60_000, then)))
            .toList();
    assertThat(statuses).anyMatch(status -> status.getResumes() > 0);
    assertThat(statuses).allMatch(status -> status.getEnding().getCommitted());
    assertThat(statuses).extracting(it -> it.getEnding().getResult()).doesNotHaveDuplicates();
    assertThat(calls).hasSize(WORKFLOWS);
    assertThat(countItems()).isEqualTo(WORKFLOWS * Batches.SIZE);
  }

  private long countItems() {
    var query = List.of(Patterns.everyKeyOf("items"));
    long count = 0;
    for (String[] after = {null}; ; ) {
      Snapshots.Reading page =
          cluster.done(then -> cluster.lane().clientService().read(query, 10_000, after[0], then));
      count += page.results().getFirst().stream().mapToLong(row -> row.getCount()).sum();
      after[0] = page.next();
      if (after[0] == null) {
        return count;
      }
    }
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
