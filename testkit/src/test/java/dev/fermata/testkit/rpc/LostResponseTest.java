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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A leader's link or relay can fail without the asker noticing, since the asker sends by another.
 * The response to a long poll must not then be missed until the poll's end.
 */
class LostResponseTest {
  private static final long LONG_POLL_MILLIS = 60_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final MemoryLoop loop = scheduler.newLoop();
  private final Map<String, Router> routers = new HashMap<>();
  private final Router gateway = router("gateway");
  private final Router leader = router("leader");
  private final List<Consumer<Response>> held = new ArrayList<>();
  private boolean ended;
  private boolean losing;
  private int requests;
  private int answered;

  @BeforeEach
  void poll() {
    leader.host(Groups.CONTROL, this::serve);
    gateway.ask(Groups.CONTROL, Request.getDefaultInstance(), LONG_POLL_MILLIS, _ -> answered++);
    scheduler.runFor(2_000);
  }

  @Test
  void aLongPollIsAskedAgainOnceTheLeaderHasNoticedTheLoss() {
    losing = true;
    ended = true;
    held.forEach(reply -> reply.accept(Response.getDefaultInstance()));
    losing = false;
    leader.rerouted("gateway");

    scheduler.runFor(1_500);
    assertThat(answered).isEqualTo(1);
  }

  @Test
  void eachLossCostsOneRequestAndNoWork() {
    leader.rerouted("gateway");
    scheduler.runFor(20_000);
    assertThat(requests).isEqualTo(2);
    assertThat(held).hasSize(1);
  }

  private void serve(Request request, Consumer<Response> reply) {
    if (ended) {
      reply.accept(Response.getDefaultInstance());
    } else {
      held.add(reply);
    }
  }

  private Router router(String id) {
    var network =
        new Network() {
          @Override
          public void send(String node, Packet packet) {
            requests += packet.hasRequest() ? 1 : 0;
            if (!losing) {
              loop.after(1, () -> routers.get(node).receive(id, packet));
            }
          }

          @Override
          public void sendBulk(String node, Packet packet) {
            send(node, packet);
          }
        };
    var router = new Router(Owner.newBuilder().setNode(id).build(), Lanes.ONE, 0, loop, network);
    var group = GroupInfo.newBuilder().addReplicas("leader").setPreferredLeader("leader");
    router.see(View.newBuilder().addGroups(group).build());
    routers.put(id, router);
    return router;
  }
}
