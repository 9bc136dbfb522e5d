package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.control.Formats;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewindAfterUpgradeTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");
  private static final ByteString SUPPLIER =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"suppliers\",\"key\":\"\",\"tuple\":{}}]}");
  private static final List<String> IDS = IntStream.range(0, 10).mapToObj(i -> "w" + i).toList();

  @ParameterizedTest
  @ValueSource(strings = {"buy", "buyAndLinger"})
  void aWorkflowThatAWorkerHasKeptSinceTheOldFormatChargesOnce(String type) {
    var fleet = new Fleet(1, 2);
    var old = MemoryNode.info("n3").toBuilder().setMaxFormat(Formats.STABLE_REWINDS - 1);
    fleet.add(old.build(), Fleet.peers("n1"));
    fleet.found("n1", 3, 3);
    fleet.awaitRest();
    var charged = new ArrayList<String>();
    fleet.services =
        loop ->
            (post, then) -> {
              charged.add(post.workflow());
              loop.after(1, () -> then.accept(new CallTransport.Responded(200, EMPTY)));
            };
    var jar = Program.pack(List.of(Quoting.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    var clients = fleet.node("n1").lane(1).clientService();
    IDS.forEach(id -> clients.start(id, type, EMPTY, "", _ -> {}));
    fleet.scheduler.runFor(2_000);

    fleet.kill("n3");
    fleet.machines.get("n3").info = old.clearMaxFormat().build();
    fleet.start("n3");
    fleet.awaitThat("it is on", () -> Formats.isOn(Formats.STABLE_REWINDS, fleet.view()));
    clients.transact("supplier", SUPPLIER, _ -> {});
    fleet.scheduler.runFor(45_000);

    for (var id : IDS) {
      var status = fleet.<Outcome<Status>>await(then -> clients.status(id, 0, then));
      var ended = ((Outcome.Done<Status>) status).value();
      assertThat(ended.getEnding().getCommitted()).isTrue();
      assertThat(ended.getRewinds()).isEqualTo(1);
    }
    assertThat(charged).containsExactlyInAnyOrderElementsOf(IDS);
  }
}
