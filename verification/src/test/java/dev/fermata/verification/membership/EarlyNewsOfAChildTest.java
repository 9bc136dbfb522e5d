package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlyNewsOfAChildTest {
  private static final int PARENTS = 10;

  @Test
  @KnownBug(number = 869, failsWith = "There is no workflow")
  void aServiceFindsTheChildThatAnAfterCommitCallNames() {
    var fleet = Fleet.founded(1, 3, 3, 3);
    var clients = fleet.node("n1").lane(0).clientService();
    var statuses = new ArrayList<Outcome<Status>>();
    fleet.services =
        _ ->
            (post, _) -> {
              if (Json.parse(post.body()).at(List.of("id")) instanceof Json.Text(var child)) {
                clients.status(child, 0, statuses::add);
              }
            };
    var jar = Program.pack(List.of(Wiring.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    long mendedAt = fleet.scheduler.millis() + 500;
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getHome().hasChild() && fleet.scheduler.millis() < mendedAt;

    for (int i = 0; i < PARENTS; i++) {
      clients.start("p" + i, "delegate", ByteString.copyFromUtf8("{}"), "", _ -> {});
    }

    fleet.awaitThat("the service has asked", () -> statuses.size() >= PARENTS);
    assertThat(statuses).allMatch(Outcome.Done.class::isInstance);
  }
}
