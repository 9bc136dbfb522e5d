package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Two nodes without replicas that keep taking positions and writing to every shard. Positions are
 * checked as they come, and writes at the end.
 */
final class Load {
  private static final long PAUSE_MILLIS = 40;

  private record Write(int group, Chunk chunk) {}

  /** The writes are further chunks of a deployed program, since those of any other are removed. */
  private final ByteString program;

  private final Fleet fleet;
  private final List<Write> acknowledged = new ArrayList<>();
  private final Set<Position> taken = new HashSet<>();
  private Position highest = Position.getDefaultInstance();
  private int open;
  private int written;
  private boolean stopped;

  Load(Fleet fleet) {
    this.fleet = fleet;
    var jar = Program.pack(List.of(Buyer.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin(fleet.witness()).deploy(jar, Map.of(), then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
    program = Digests.sha256(jar);
    for (var id : List.of("client1", "client2")) {
      var info = MemoryNode.info(id).toBuilder().setStorage(false).build();
      fleet.add(info, Fleet.peers("n1", "n2", "n3"));
      fleet.awaitThat(id + " has joined", () -> router(id).view().getVersion() > 0);
      var loop = fleet.node(id).loops().getFirst();
      take(fleet.node(id).lane(0).positions(), loop);
      for (int shard = 0; shard < Groups.shardCount(fleet.view()); shard++) {
        write(router(id), loop, Groups.ofShard(shard));
      }
    }
  }

  private Router router(String id) {
    return fleet.node(id).lane(0).router();
  }

  private void take(Sequencer positions, Loop loop) {
    var before = highest;
    open++;
    positions.next(
        position -> {
          assertThat(taken.add(position)).as("%s is new", position).isTrue();
          assertThat(SerialOrder.isBefore(before, position)).as("real-time order").isTrue();
          highest = SerialOrder.later(highest, position);
          again(loop, PAUSE_MILLIS, () -> take(positions, loop));
        });
  }

  private void write(Router router, Loop loop, int group) {
    var chunk = Chunk.newBuilder().setProgram(program).setIndex(++written);
    var write = new Write(group, chunk.build());
    open++;
    router.ask(
        group,
        request(ProgramRequest.newBuilder().setStore(chunk)),
        _ -> {
          acknowledged.add(write);
          again(loop, 10 * PAUSE_MILLIS, () -> write(router, loop, group));
        });
  }

  private void again(Loop loop, long withinMillis, Runnable task) {
    loop.after(
        loop.random().nextLong(withinMillis),
        () -> {
          open--;
          if (!stopped) {
            task.run();
          }
        });
  }

  private static Request request(ProgramRequest.Builder request) {
    return Request.newBuilder().setProgram(request).build();
  }

  /** Demands that all that was asked is answered, and that every acknowledged write is there. */
  void verify() {
    stopped = true;
    fleet.awaitThat("every request is answered", () -> open == 0);
    assertThat(acknowledged).hasSizeGreaterThan(50);
    assertThat(taken).hasSizeGreaterThan(50);
    for (var write : acknowledged) {
      var fetch = request(ProgramRequest.newBuilder().setFetch(write.chunk()));
      Response response = fleet.await(then -> router("client1").ask(write.group(), fetch, then));
      assertThat(response.getProgram().getChunk()).isEqualTo(write.chunk());
    }
  }
}
