package dev.fermata.testkit.control;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Response;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One lane, on which the test plays the control group's leader. */
final class ControlHarness {
  record Asked(ControlRequest request, Consumer<Response> reply) {}

  record Sent(String node, Packet packet) {}

  final Scheduler scheduler = new Scheduler(1);
  final MemoryLoop loop = scheduler.newLoop();
  final Router router;
  final List<Asked> asked = new ArrayList<>();
  final List<Sent> sent = new ArrayList<>();

  ControlHarness() {
    var network = new MemoryNetwork(scheduler);
    network.setConditions(
        (_, to, packet) -> {
          sent.add(new Sent(to, packet));
          return new long[0];
        });
    var socket = network.plugIn("a", "a:1", Lanes.ONE, () -> "");
    router = new Router(Owner.newBuilder().setNode("a").build(), Lanes.ONE, 0, loop, socket);
    router.host(
        Groups.CONTROL, (request, reply) -> asked.add(new Asked(request.getControl(), reply)));
  }

  void answer(int index, ControlResponse.Builder response) {
    asked.get(index).reply().accept(Response.newBuilder().setControl(response).build());
    runPending();
  }

  void runPending() {
    scheduler.runFor(0);
  }
}
