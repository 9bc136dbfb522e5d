package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Purchases on machines that each lead one shard, and of which every fourth is half as fast. A
 * machine has a queue for its packets, which its lanes cannot see. Approvals come after six
 * seconds, and a few items and buyers are far more popular than the rest.
 */
final class UnevenMarket {
  static final int NODES = 8;
  static final long APPROVAL_MILLIS = 6_000;

  private static final int KEYS = 400;
  private static final long HOP_MILLIS = 1;
  private static final CallTransport.Result YES = new CallTransport.Responded(200, json("{}"));

  static final class Purchase {
    long sentAt;
    long answeredAt;
    long dueAt;
    long ackedAt;
    boolean refused;

    long waitMillis() {
      return ackedAt - dueAt;
    }
  }

  final Fleet fleet = Fleet.founded(1, NODES, NODES - 1, 3);
  final Map<String, Purchase> purchases = new HashMap<>();
  final Map<String, Long> busyUntilMicros = new HashMap<>();
  private final Map<Loop, String> machineOf = new HashMap<>();
  private long microsPerPacket;
  private final long zero;
  private int open;

  /** The times are those of a quick machine. */
  UnevenMarket(long microsPerTask, long microsPerPacket) {
    fleet.services = loop -> (post, then) -> answer(loop, post, then);
    var jar = Program.pack(List.of(Shopping.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("shop", "http://shop"), then));
    List.of("stock", "escrow").forEach(this::fill);
    fleet.machines.forEach(
        (id, machine) -> {
          fleet.extraDelayMillis.put(id, HOP_MILLIS);
          for (var loop : machine.process.loops()) {
            loop.slowDown(slownessOf(id) * microsPerTask);
            machineOf.put(loop, id);
          }
        });
    this.microsPerPacket = microsPerPacket;
    fleet.queueMicros = (from, to) -> pass(from) + pass(to);
    zero = fleet.scheduler.millis();
  }

  /** Offers purchases from now on, and returns when the last has been sent. */
  void offer(int perSecond, long millis) {
    for (int i = 0; i < perSecond * millis / 1_000; i++) {
      var id = "p" + purchases.size();
      var input = json("{'buyer':'%s','item':'%s'}".formatted(anyKey(), anyKey()));
      var purchase = new Purchase();
      purchases.put(id, purchase);
      open++;
      long delay = fleet.random.nextLong(millis);
      purchase.sentAt = now() + delay;
      fleet.scheduler.after(delay, () -> submit(id, purchase, input));
    }
    fleet.scheduler.runFor(millis);
  }

  List<Purchase> finish() {
    fleet.awaitThat("all end", () -> open == 0);
    return new ArrayList<>(purchases.values());
  }

  static long percentileOfWaits(List<Purchase> purchases, int percent) {
    var waits =
        purchases.stream().filter(it -> !it.refused).map(Purchase::waitMillis).sorted().toList();
    return waits.isEmpty() ? 0 : waits.get(waits.size() * percent / 100);
  }

  long now() {
    return fleet.scheduler.millis() - zero;
  }

  private static int slownessOf(String machine) {
    return Integer.parseInt(machine.substring(1)) % 4 == 0 ? 2 : 1;
  }

  /** Queues a packet in a machine, and returns the microseconds until it is through. */
  private long pass(String machine) {
    long now = fleet.scheduler.micros();
    long begins = Math.max(now, busyUntilMicros.getOrDefault(machine, now));
    long ends = begins + slownessOf(machine) * microsPerPacket;
    busyUntilMicros.put(machine, ends);
    return ends - now;
  }

  /** The first key has a twentieth of the trade. */
  private String anyKey() {
    double point = fleet.random.nextDouble();
    return "k" + (int) (KEYS * point * point);
  }

  private void fill(String channel) {
    var puts =
        IntStream.range(0, KEYS)
            .mapToObj(
                i ->
                    "{'channel':'%s','key':'k%d','tuple':{},'count':1000000}".formatted(channel, i))
            .collect(Collectors.joining(",", "{'put':[", "]}"));
    Outcome<Status> filled =
        fleet.await(then -> visit(it -> it.transact(channel, json(puts), then)));
    assertThat(filled).isInstanceOf(Outcome.Done.class);
  }

  private void submit(String id, Purchase purchase, ByteString input) {
    Consumer<Outcome<Status>> then =
        outcome -> {
          purchase.answeredAt = now();
          switch (outcome) {
            case Outcome.Done<Status> _ -> poll(id, purchase);
            case Outcome.Unknown<Status> _ -> submit(id, purchase, input);
            case Outcome.Refused<Status> _ -> {
              purchase.refused = true;
              open--;
            }
          }
        };
    visit(it -> it.start(id, "shop", input, "", then));
  }

  private void poll(String id, Purchase purchase) {
    Consumer<Outcome<Status>> then =
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding()) {
            assertThat(status.getEnding().getCommitted()).as(status::toString).isTrue();
            purchase.ackedAt = now();
            open--;
          } else {
            poll(id, purchase);
          }
        };
    visit(it -> it.status(id, 60_000, then));
  }

  /** A call and its answer are each a packet of the caller's machine. */
  private void answer(Loop loop, CallTransport.Post post, Consumer<CallTransport.Result> then) {
    var machine = machineOf.get(loop);
    boolean isApproval = post.operation().equals("approve");
    long millis =
        pass(machine) / 1_000 + (isApproval ? APPROVAL_MILLIS : fleet.random.nextLong(20, 200));
    var purchase = purchases.get(post.workflow());
    if (isApproval && purchase.dueAt == 0) {
      purchase.dueAt = now() + millis;
    }
    fleet.scheduler.after(millis, () -> loop.after(pass(machine) / 1_000, () -> then.accept(YES)));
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
