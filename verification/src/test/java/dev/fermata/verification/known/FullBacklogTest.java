package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a long outage of one shard costs the workflows that do not need it. */
class FullBacklogTest {
  private final SoloCluster cluster =
      new SoloCluster(
          1, 2, it -> it.withBudgets(Budgets.DEFAULT.withHeapBytes(4 << 20)), _ -> (_, _) -> {});

  @Test
  void aWorkflowThatNeedsNoLostShardIsAcceptedHoweverManyOfItsTypeWait() {
    assertThat(startBesideStuckOnes("putsAt", 4_000)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void alsoIfOnlyALaterStepShowsWhichShardTheyNeed() {
    var started = startBesideStuckOnes("putsLaterAt", 6_000);
    assertThat(started).isInstanceOf(Outcome.Done.class);

    var id = ((Outcome.Done<Status>) started).value().getWorkflow();
    Status ended = cluster.done(then -> cluster.lane().clientService().status(id, 30_000, then));
    assertThat(ended.getEnding().getCommitted()).isTrue();
  }

  private Outcome<Status> startBesideStuckOnes(String type, int stuck) {
    var jar = Program.pack(List.of(Stalls.class));
    cluster.<Admin.Deployed>done(
        then ->
            cluster
                .lane()
                .admin()
                .deploy(
                    jar,
                    Map.of("bank", "http://bank", "ledger", "http://ledger", "boss", "http://boss"),
                    then));
    cluster.lane().router().unhost(Groups.ofShard(1));
    cluster.scheduler().runFor(5_000);
    var ids = numbersOn(0).iterator();
    int lost = numbersOn(1).findFirst().orElseThrow();
    for (int i = 0; i < stuck; i++) {
      start(type, ids.next(), lost);
      cluster.scheduler().runFor(5);
    }

    int sound = ids.next();
    return start(type, sound, sound);
  }

  private Outcome<Status> start(String type, int id, int key) {
    var input = ByteString.copyFromUtf8("{\"value\":" + key + "}");
    return cluster.await(
        then -> cluster.lane().clientService().start("k" + id, type, input, "", then));
  }

  private IntStream numbersOn(int shard) {
    return IntStream.iterate(0, i -> i + 1)
        .filter(i -> cluster.lane().router().shardOf("k" + i) == shard);
  }
}
