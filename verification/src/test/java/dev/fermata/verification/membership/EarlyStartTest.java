package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Start;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker runs a start before the log has it. */
class EarlyStartTest {
  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private final String leader = fleet.view().getGroups(Groups.ofShard(0)).getPreferredLeader();
  private final Router router = fleet.node(leader).lane(1).router();

  @Test
  void aClientsStartTakesOneEntryLessThanAChilds() {
    // A leader's first attempt is never batched, so it is not counted.
    var _ = entriesOf(HomeRequest.newBuilder().setChild(start("a").setWorkflow("first")));
    long child = entriesOf(HomeRequest.newBuilder().setChild(start("a").setWorkflow("child")));
    long client = entriesOf(HomeRequest.newBuilder().setStart(start("b")));
    assertThat(client).isEqualTo(child - 1);
    assertThat(keys()).containsExactlyInAnyOrder("a", "b");
  }

  /**
   * A child's start is not run early. A client's start that follows it within the same millisecond
   * is, and expects the revision that the child gets.
   */
  @Test
  void aStartThatLosesItsIdHasNoEffect() {
    var responses = new ArrayList<HomeResponse>();
    router.askHome("t", HomeRequest.newBuilder().setChild(start("winner")), responses::add);
    router.askHome("t", HomeRequest.newBuilder().setStart(start("loser")), responses::add);
    fleet.scheduler.runFor(1_000);
    assertThat(responses.getLast().getRefusal()).isEqualTo(HomeResponse.Refusal.ID_TAKEN);
    assertThat(keys()).containsExactly("winner");
  }

  private long entriesOf(HomeRequest.Builder request) {
    long before = entries();
    router.askHome("t", request, _ -> {});
    fleet.scheduler.runFor(5_000);
    return entries() - before;
  }

  private long entries() {
    return router.replicaHere(Groups.ofShard(0)).lastEntry().index();
  }

  private List<String> keys() {
    var pattern = Pattern.newBuilder();
    pattern.getChannelBuilder().setName("c");
    var query = List.of(Query.newBuilder().setPattern(pattern).setEveryKey(true).build());
    var clients = fleet.node(leader).lane(1).clientService();
    Outcome<Snapshots.Reading> read = fleet.await(then -> clients.read(query, 10, null, then));
    var rows = ((Outcome.Done<Snapshots.Reading>) read).value().results().getFirst();
    return rows.stream().map(Row::getKey).toList();
  }

  private static Start.Builder start(String key) {
    return Start.newBuilder()
        .setWorkflow("t")
        .setType(Program.TRANSACTION)
        .setInput(put(key))
        .setSecret(ByteString.copyFromUtf8("%16s".formatted(key)));
  }

  private static ByteString put(String key) {
    var body = "{'put':[{'channel':'c','key':'%s','tuple':{}}]}".formatted(key);
    return ByteString.copyFromUtf8(body.replace('\'', '"'));
  }
}
