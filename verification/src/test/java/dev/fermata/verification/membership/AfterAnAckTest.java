package dev.fermata.verification.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AfterAnAckTest {
  @Test
  void aWorkflowThatStartsJustAfterAnAckIsNotRewound() {
    var fleet = new Fleet(1, 3, Shard.Settings.DEFAULT);
    assertThat(fleet.found("n1", 8, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    fleet.admin("n1").deploy(Program.pack(List.of(Buyer.class)), Map.of(), _ -> {});
    fleet.scheduler.runFor(3_000);
    var clients = fleet.node("n1").lane(1).clientService();
    var put =
        IntStream.range(0, 8)
            .mapToObj("{\"channel\": \"stock\", \"key\": \"k%d\", \"tuple\": {}}"::formatted)
            .collect(joining(",", "{\"put\": [", "]}"));

    var rewinds = new ArrayList<Integer>();
    for (int i = 0; i < 100; i++) {
      var id = "buy" + i;
      var wish = ByteString.copyFromUtf8("{}");
      clients.transact(
          "put" + i,
          ByteString.copyFromUtf8(put),
          _ -> clients.start(id, "buy", wish, "", _ -> {}));
      fleet.scheduler.runFor(500);
      clients.status(id, 0, it -> rewinds.add(((Outcome.Done<Status>) it).value().getRewinds()));
      fleet.scheduler.runFor(100);
    }

    assertThat(rewinds).hasSize(100);
    assertThat(rewinds).as("rewinds with ample stock").containsOnly(0);
  }
}
