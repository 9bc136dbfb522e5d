package dev.fermata.testkit.calls;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport.Responded;
import dev.fermata.core.schema.HttpHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call times out, and a rewind wants it again with a longer timeout. */
class ReopenedCallTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;

  @Test
  void itHonoursARetryAfterThatIsStillOnItsWayToTheHome() {
    var header = HttpHeader.newBuilder().setName("retry-after").setValue("600").build();
    cluster.service = _ -> new Responded(429, ByteString.EMPTY, List.of(header));
    cluster.latencyMillis = 20_000;
    var job = ByteString.copyFromUtf8("{\"id\": \"o1\"}");
    cluster.lane().clientService().start("w", "refundPatientlyIfStopped", job, "", _ -> {});
    cluster.pass(ofSeconds(3));

    // As a transport does while a whole response waits for room in the log.
    var arrived = cluster.lane().router().overdueCalls().arrived();
    var call = cluster.arrivals.getFirst().post().call();
    cluster.scheduler.after(18_000, arrived.newHolder().hold(call)::release);
    bank.put("stop", "stops", "{'id': 'o1'}", 1);
    cluster.pass(ofMinutes(9));
    assertThat(cluster.arrivals).hasSize(1);

    bank.respond(200);
    cluster.pass(ofMinutes(3));
    assertThat(cluster.arrivals).hasSize(2);
  }
}
