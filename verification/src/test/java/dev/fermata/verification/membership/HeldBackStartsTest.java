package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A healthy cluster holds starts back, since their calls would wait too long for a bank's rate. */
class HeldBackStartsTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private final String home = fleet.overview().shards().getFirst().leader();
  private final String other = home.equals("n1") ? "n2" : "n1";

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
  void alsoIfItCameToAnotherNodeThanItsHome() {
    assertThat(start(other, "second", "asks")).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void noneWaitsForLongerThanFiveSecondsOrIsLeftInDoubt() {
    fleet.extraDelayMillis.put(home, 20L);
    var clients = fleet.node(other).lane(0).clientService();
    var outcomes = new ArrayList<Outcome<Status>>();
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 1_000; i++) {
      long began = fleet.scheduler.millis();
      Consumer<Outcome<Status>> then = _ -> waits.add(fleet.scheduler.millis() - began);
      clients.start("s" + i, "asks", EMPTY, "", then.andThen(outcomes::add));
      fleet.scheduler.runFor(23);
    }
    fleet.scheduler.runFor(10_000);

    assertThat(outcomes).hasSize(1_000).noneMatch(it -> it instanceof Outcome.Unknown);
    assertThat(waits).allMatch(millis -> millis < 5_250);
  }

  @Test
  void aRefusalProvesNothingIfACopyOfTheStartIsUnaccountedFor() {
    var copies = new ArrayList<Packet>();
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getHome().hasStart() && copies.isEmpty() && copies.add(packet);

    assertThat(start(other, "second", "asks")).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void theRepeatOfAnAcceptedStartPassesTheGateEvenWithoutAMark() {
    long began = fleet.scheduler.millis();

    assertThat(start(other, "first", "asks")).isInstanceOf(Outcome.Done.class);
    assertThat(fleet.scheduler.millis() - began).isLessThan(100);
  }

  private Outcome<Status> start(String node, String id, String type) {
    var clients = fleet.node(node).lane(0).clientService();
    return fleet.await(then -> clients.start(id, type, EMPTY, "", then));
  }
}
