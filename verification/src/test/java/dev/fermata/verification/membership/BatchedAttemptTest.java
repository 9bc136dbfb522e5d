package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Status;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the entries that a transaction on another shard costs its home. */
class BatchedAttemptTest {
  private static final int HOME = 0;

  private final Fleet fleet = Fleet.founded(1, 3, 2, 3);
  private final String leader = fleet.view().getGroups(Groups.ofShard(HOME)).getPreferredLeader();
  private final Router router = fleet.node(leader).lane(1).router();
  private final Iterator<String> ids = keysOf(HOME).iterator();

  @Test
  void whileVotesAreQuickTheStartTheAttemptAndTheDecisionShareOne() {
    var _ = entriesOfATransaction();
    assertThat(entriesOfATransaction()).isEqualTo(1);
  }

  @Test
  void whileVotesAreSlowTheAttemptDoesNotWaitForThem() {
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, 5L));
    var _ = entriesOfATransaction();
    assertThat(entriesOfATransaction()).isEqualTo(2);
  }

  private long entriesOfATransaction() {
    fleet.scheduler.runFor(5_000);
    var log = router.replicaHere(Groups.ofShard(HOME));
    long before = log.lastEntry().index();
    var key = keysOf(1 - HOME).findFirst().orElseThrow();
    var put = "{'put':[{'channel':'c','key':'%s','tuple':{}}]}".formatted(key).replace('\'', '"');
    var clients = fleet.node(leader).lane(1).clientService();
    Outcome<Status> outcome =
        fleet.await(then -> clients.transact(ids.next(), ByteString.copyFromUtf8(put), then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return log.lastEntry().index() - before;
  }

  private Stream<String> keysOf(int shard) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "k" + i)
        .filter(it -> router.shardOf(it) == shard);
  }
}
