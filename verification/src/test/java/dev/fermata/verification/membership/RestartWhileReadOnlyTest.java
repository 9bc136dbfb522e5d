package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartWhileReadOnlyTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");
  private static final List<String> IDS = IntStream.range(0, 30).mapToObj(i -> "w" + i).toList();

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);

  @Test
  void anAppendThatWasHeldGivesNoCallToAProcessThatHasStopped() {
    var charged = new ArrayList<String>();
    fleet.services =
        loop ->
            (post, then) -> {
              boolean isCharge = post.operation().equals("charge");
              if (isCharge) {
                charged.add(post.workflow());
              }
              loop.after(
                  isCharge ? 1 : 10_000,
                  () -> then.accept(new CallTransport.Responded(200, EMPTY)));
            };
    var leader = fleet.view().getGroups(Groups.ofShard(0)).getPreferredLeader();
    var admin = fleet.admin(leader);
    var clients = fleet.node(leader).lane(1).clientService();
    var jar = Program.pack(List.of(Paying.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> admin.deploy(jar, Map.of("bank", "http://bank"), then));
    fleet.scheduler.runFor(60_000);
    IDS.forEach(id -> clients.start(id, "pay", EMPTY, "", _ -> {}));
    fleet.scheduler.runFor(2_000);
    fleet.<Outcome<Boolean>>await(then -> admin.setReadOnly(true, then));
    fleet.scheduler.runFor(12_000);

    var worker =
        IDS.stream()
            .map(id -> status(leader, id).getWorker())
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();
    fleet.kill(worker);
    fleet.start(worker);
    fleet.scheduler.runFor(3_000);
    fleet.<Outcome<Boolean>>await(then -> admin.setReadOnly(false, then));
    fleet.scheduler.runFor(10_000);

    assertThat(IDS).allMatch(id -> status(leader, id).getEnding().getCommitted());
    assertThat(charged).containsExactlyInAnyOrderElementsOf(IDS);
  }

  private Status status(String node, String id) {
    Outcome<Status> outcome =
        fleet.await(then -> fleet.node(node).lane(1).clientService().status(id, 0, then));
    return ((Outcome.Done<Status>) outcome).value();
  }
}
