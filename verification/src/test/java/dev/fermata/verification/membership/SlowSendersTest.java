package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowSendersTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private Fleet fleet;

  @Test
  void callsGoThoughEveryRoundTripTakesOverASecond() {
    expectAllCalls(1, 600);
  }

  /** With some seeds a follower leads nothing, and so runs a share of the workflows. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void soTheyDoIfItTakesOverTwo(long seed) {
    expectAllCalls(seed, 1_100);
  }

  private void expectAllCalls(long seed, long oneWayMillis) {
    fleet = Fleet.founded(seed, 3, 1, 3);
    var sent = new ArrayList<String>();
    fleet.services =
        loop ->
            (post, then) -> {
              sent.add(post.workflow() + "/" + post.operation());
              loop.after(1, () -> then.accept(new CallTransport.Responded(200, EMPTY)));
            };
    var jar = Program.pack(List.of(Paying.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    fleet.scheduler.runFor(60_000);
    for (int second = 1; second <= 30; second++) {
      for (var node : fleet.machines.keySet()) {
        fleet.extraDelayMillis.put(node, oneWayMillis * second / 30);
      }
      fleet.scheduler.runFor(1_000);
    }

    for (int i = 0; i < 100; i++) {
      start("w" + i);
      fleet.scheduler.runFor(10);
    }
    fleet.scheduler.runFor(60_000);

    assertThat(sent).hasSize(200).doesNotHaveDuplicates();
  }

  /** Repeats the start until it is accepted, as a client does. */
  private void start(String id) {
    var clients = fleet.node("n1").lane(1).clientService();
    clients.start(
        id,
        "pay",
        EMPTY,
        "",
        outcome -> {
          if (!(outcome instanceof Outcome.Done)) {
            fleet.scheduler.after(500, () -> start(id));
          }
        });
  }
}
