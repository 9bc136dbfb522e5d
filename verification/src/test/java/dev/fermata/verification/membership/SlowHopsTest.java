package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lanes that have time to spare, on machines whose hosts and network make every hop slow. */
class SlowHopsTest {
  private static final int NODES = 3;
  private static final int SHARDS = 2;
  private static final int ITEMS = 200;
  private static final int PER_SECOND = 1_200;
  private static final long MILLIS = 6_000;
  private static final long APPROVAL_MILLIS = 200;
  private static final long HOP_MILLIS = 5;

  /** The mean times for which a lane has a core, and then has none. */
  private static final double RUN_MILLIS = 20;

  private static final double STALL_MILLIS = 10;

  private static final double USE = 0.45;

  private final Fleet fleet = Fleet.founded(1, NODES, SHARDS, 3);
  private final List<Long> waitsToStart = new ArrayList<>();
  private int refused;

  @Test
  void refuseNoStartAndLetNoQueueGrow() {
    open();
    fleet.machines.forEach(
        (id, machine) -> {
          fleet.extraDelayMillis.put(id, HOP_MILLIS);
          for (var loop : machine.process.loops()) {
            loop.setLagMillis((long) STALL_MILLIS);
            loop.setUse(USE);
            stallNowAndThen(loop);
          }
        });
    int offered = (int) (PER_SECOND * MILLIS / 1_000);
    for (int i = 0; i < offered; i++) {
      var id = "p" + i;
      fleet.scheduler.after(fleet.random.nextLong(MILLIS), () -> submit(id));
    }
    fleet.awaitThat("all are answered", () -> waitsToStart.size() + refused == offered);

    assertThat(refused).isZero();
    assertThat(waitsToStart).allMatch(millis -> millis < 1_000);
  }

  private void stallNowAndThen(MemoryLoop loop) {
    long runs = Math.round(RUN_MILLIS * fleet.random.nextExponential());
    long stalls = Math.round(STALL_MILLIS * fleet.random.nextExponential());
    fleet.scheduler.after(runs, loop::pause);
    fleet.scheduler.after(
        runs + stalls + 1,
        () -> {
          loop.resume();
          stallNowAndThen(loop);
        });
  }

  private void open() {
    var approved = new CallTransport.Responded(200, json("{}"));
    fleet.services = loop -> (_, then) -> loop.after(APPROVAL_MILLIS, () -> then.accept(approved));
    var jar = Program.pack(List.of(Selling.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("shop", "http://shop"), then));
    var puts =
        IntStream.range(0, ITEMS)
            .mapToObj("{'channel':'stock','key':'k%d','tuple':{},'count':1000000}"::formatted)
            .collect(Collectors.joining(",", "{'put':[", "]}"));
    Outcome<Status> stocked =
        fleet.await(then -> visit(it -> it.transact("stock", json(puts), then)));
    assertThat(stocked).isInstanceOf(Outcome.Done.class);
  }

  private void submit(String id) {
    long sentAt = fleet.scheduler.millis();
    var input = json("{'buyer':'%s','item':'k%d'}".formatted(id, fleet.random.nextInt(ITEMS)));
    Consumer<Outcome<Status>> then =
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            waitsToStart.add(fleet.scheduler.millis() - sentAt);
          } else {
            refused++;
          }
        };
    visit(it -> it.start(id, "sell", input, "", then));
  }

  private void visit(Consumer<ClientService> request) {
    var node = fleet.node("n" + fleet.random.nextInt(1, NODES + 1));
    int lane = fleet.random.nextInt(node.loops().size());
    node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService()));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
