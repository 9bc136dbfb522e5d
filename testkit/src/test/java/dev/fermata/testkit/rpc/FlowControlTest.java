package dev.fermata.testkit.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.ProgramResponse;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.View;
import dev.fermata.memory.Scheduler;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two routers, joined by connections that carry 20 MB a second and count what waits in them. */
class FlowControlTest {
  private static final int BYTES_PER_MILLI = 20_000;
  private static final int ROOM_BYTES = 4 << 20;
  private static final Chunk LARGE =
      Chunk.newBuilder().setData(ByteString.copyFrom(new byte[7 << 20])).build();

  private final Scheduler scheduler = new Scheduler(1);
  private final Map<String, Router> routers = new HashMap<>();
  private long maxUnsentBytes;
  private int served;
  private int answered;

  private final class Connections implements Network {
    private final String self;
    private long bulkDrainedAt;

    Connections(String self) {
      this.self = self;
    }

    @Override
    public void send(String node, Packet packet) {
      if (packet.getSerializedSize() > MAX_PROMPT_BYTES) {
        sendBulk(node, packet);
      } else {
        scheduler.after(1, () -> routers.get(node).receive(self, packet));
      }
    }

    @Override
    public void sendBulk(String node, Packet packet) {
      long now = scheduler.millis();
      bulkDrainedAt = Math.max(bulkDrainedAt, now) + packet.getSerializedSize() / BYTES_PER_MILLI;
      maxUnsentBytes = Math.max(maxUnsentBytes, unsentBytes());
      scheduler.after(bulkDrainedAt - now, () -> routers.get(node).receive(self, packet));
    }

    @Override
    public boolean hasRoom(String node, boolean bulk) {
      return !bulk || unsentBytes() < ROOM_BYTES;
    }

    private long unsentBytes() {
      return (bulkDrainedAt - scheduler.millis()) * BYTES_PER_MILLI;
    }
  }

  @BeforeEach
  void connect() {
    var group = GroupInfo.newBuilder().addReplicas("leader").setPreferredLeader("leader");
    for (var name : new String[] {"asker", "leader"}) {
      var owner = Owner.newBuilder().setNode(name).build();
      routers.put(
          name, new Router(owner, Lanes.ONE, 0, scheduler.newLoop(), new Connections(name)));
      routers.get(name).see(View.newBuilder().addGroups(group).build());
    }
    routers
        .get("leader")
        .host(
            0,
            (request, reply) -> {
              served++;
              var response = ProgramResponse.newBuilder();
              if (request.getProgram().hasFetch()) {
                response.setChunk(LARGE);
              }
              reply.accept(Response.newBuilder().setProgram(response).build());
            });
  }

  @Test
  void largeRequestsLeaveAsTheConnectionDrainsAndEachOnlyOnce() {
    burst(ProgramRequest.newBuilder().setStore(LARGE));
    assertThat(served).isEqualTo(41);
  }

  @Test
  void largeResponsesAreMadeAsTheConnectionDrains() {
    burst(ProgramRequest.newBuilder().setFetch(Chunk.getDefaultInstance()));
  }

  private void burst(ProgramRequest.Builder request) {
    for (int i = 0; i < 40; i++) {
      routers
          .get("asker")
          .ask(0, Request.newBuilder().setProgram(request).build(), _ -> answered++);
    }
    routers.get("asker").ask(0, Request.getDefaultInstance(), _ -> answered++);

    scheduler.runFor(10);
    assertThat(answered).as("a small request passes the burst").isOne();
    assertThat(scheduler.runUntil(() -> answered == 41, 30_000)).isTrue();
    assertThat(maxUnsentBytes).isLessThan(ROOM_BYTES + (8 << 20));
  }
}
