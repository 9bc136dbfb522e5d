package dev.fermata.testkit.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.View;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.Scheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a router spends on knowing that a leader lives. The test plays that leader. */
class PingsTest implements Network {
  private static final long LONG_POLL_MILLIS = 60_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryLoop loop = scheduler.newLoop();
  private final Router router =
      new Router(Owner.newBuilder().setNode("gateway").build(), Lanes.ONE, 0, loop, this);
  private boolean alive = true;
  private boolean answers;
  private int pings;

  @BeforeEach
  void knowTheLeader() {
    var group = GroupInfo.newBuilder().addReplicas("leader").setPreferredLeader("leader");
    router.see(View.newBuilder().addGroups(group).build());
  }

  @Test
  void aRequestThatIsAnsweredAtOnceCostsNone() {
    answers = true;
    loop.every(200, () -> ask(0));
    scheduler.runFor(10_000);

    assertThat(pings).isZero();
  }

  @Test
  void aLongPollCostsAboutTwoASecondAndEndsWithinAnElectionOfTheLeadersDeath() {
    ask(LONG_POLL_MILLIS);
    scheduler.runFor(10_000);
    assertThat(pings).isBetween(20, 24);
    assertThat(router.isLeaderless(Groups.CONTROL)).isFalse();

    alive = false;
    scheduler.runFor(700);
    assertThat(router.isLeaderless(Groups.CONTROL)).isTrue();
  }

  @Test
  void aRequestThatShouldBeAnsweredAtOnceResumesThePings() {
    ask(LONG_POLL_MILLIS);
    scheduler.runFor(250);

    alive = false;
    ask(0);
    scheduler.runFor(450);
    assertThat(router.isLeaderless(Groups.CONTROL)).isTrue();
  }

  private void ask(long holdMillis) {
    router.ask(Groups.CONTROL, Request.getDefaultInstance(), holdMillis, _ -> {});
  }

  @Override
  public void send(String node, Packet packet) {
    if (packet.hasPing() && alive) {
      pings++;
      deliver(Packet.newBuilder().setPong(packet.getPing()));
    } else if (packet.hasRequest() && answers) {
      deliver(Packet.newBuilder().setId(packet.getId()).setResponse(Response.getDefaultInstance()));
    }
  }

  @Override
  public void sendBulk(String node, Packet packet) {
    send(node, packet);
  }

  private void deliver(Packet.Builder packet) {
    loop.soon(() -> router.receive("leader", packet.build()));
  }
}
