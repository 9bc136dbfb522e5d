package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls with a timeout of two seconds, of which a follower sends some. */
class OverdueAnswersTest {
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");
  private static final List<String> IDS = IntStream.range(0, 24).mapToObj(it -> "w" + it).toList();

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private int dropped;

  @Test
  void anAnswerThatCameInTimeCountsHoweverLongItWaitsForItsHome() {
    fleet.services =
        loop ->
            (_, then) ->
                loop.after(1_000, () -> then.accept(new CallTransport.Responded(200, NOTHING)));
    long mendedAt = fleet.scheduler.millis() + 10_000;
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getHome().hasInput()
                && fleet.scheduler.millis() < mendedAt
                && ++dropped > 0;

    assertThat(endingsAfter(30_000)).allMatch(it -> it.getEnding().getCommitted());
    assertThat(dropped).isPositive();
  }

  @Test
  void aCallWithoutOneTimesOutThoughItsSendersWordIsLost() {
    fleet.dropped = (_, packet) -> packet.hasUnanswered() && ++dropped < 5;

    assertThat(endingsAfter(4_000)).allMatch(it -> it.getEnding().getReason().equals("TIMED_OUT"));
    assertThat(dropped).isPositive();
  }

  private List<Status> endingsAfter(long millis) {
    var jar = Program.pack(List.of(Wiring.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    var clients = fleet.node("n1").lane(0).clientService();
    IDS.forEach(id -> clients.start(id, "hurry", NOTHING, "", _ -> {}));
    fleet.scheduler.runFor(millis);
    return IDS.stream()
        .map(id -> fleet.<Outcome<Status>>await(then -> clients.status(id, 0, then)))
        .map(outcome -> ((Outcome.Done<Status>) outcome).value())
        .toList();
  }
}
