package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A healthy cluster holds starts back, since their calls would wait too long for a bank's rate. */
class HeldBackStartsTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private final String home = fleet.overview().shards().getFirst().leader();

  @BeforeEach
  void queueManyCalls() {
    var answer = new CallTransport.Responded(200, EMPTY);
    fleet.services = loop -> (_, then) -> loop.soon(() -> then.accept(answer));
    var rates = Map.of("bank", ServiceLimits.parseRate("1/s"));
    var settings = new ServiceSettings(Map.of("bank", "http://bank"), Map.of(), rates, Set.of());
    var jar = Program.pack(List.of(Queueing.class));
    Region.<Admin.Deployed>valueOf(
        fleet.await(then -> fleet.admin(home).deploy(jar, settings, then)));
    assertThat(start(home, "nightly", "queuesMany")).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(3_000);
    assertThat(start(home, "first", "asks")).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(1_000);
  }

  @Test
  void aStartThatIsHeldBackIsRefused() {
    assertThat(start(home, "second", "asks")).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  @KnownBug(number = 3655, failsWith = "Unknown.*wait for the rate or the limit of 'bank'")
  void alsoIfItCameToAnotherNodeThanItsHome() {
    var other = home.equals("n1") ? "n2" : "n1";

    assertThat(start(other, "second", "asks")).isInstanceOf(Outcome.Refused.class);
  }

  private Outcome<Status> start(String node, String id, String type) {
    var clients = fleet.node(node).lane(0).clientService();
    return fleet.await(then -> clients.start(id, type, EMPTY, "", then));
  }
}
