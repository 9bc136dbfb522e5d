package dev.fermata.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Network;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.space.leader.VirtualLoop;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongPollPingsTest {
  @Test
  void aLanePingsFourTimesAsManyHomesOfLongPollsWithHardlyMorePackets() {
    assertThat(new Gateway().pingsFor(64)).isLessThan(new Gateway().pingsFor(16) * 3 / 2);
  }

  @Test
  void eachOfManyHomesIsStillPingedWithinTwoSeconds() {
    assertThat(new Gateway().pingsFor(300)).isGreaterThanOrEqualTo(300 * Gateway.SECONDS / 2);
  }

  /** Every ping is answered at once. */
  private static final class Gateway implements Network {
    static final int SECONDS = 20;

    private final VirtualLoop loop = new VirtualLoop(1);
    private final Pinger pinger =
        new Router(Owner.newBuilder().setNode("gateway").build(), Lanes.ONE, 0, loop, this)
            .pinger();
    private int pings;

    int pingsFor(int homes) {
      loop.every(
          RpcTimings.TICK_MILLIS,
          () -> IntStream.range(0, homes).forEach(home -> pinger.keepsSilent("n" + home, true)));
      loop.runFor(1_000L * SECONDS);
      return pings;
    }

    @Override
    public void send(String node, Packet packet) {
      pings++;
      loop.soon(() -> pinger.heardFrom(node));
    }

    @Override
    public void sendBulk(String node, Packet packet) {
      throw new AssertionError("a ping is small");
    }
  }
}
