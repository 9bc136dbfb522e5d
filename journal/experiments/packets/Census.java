package dev.fermata.verification.membership;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.*;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.tidewell.Purchase;
import dev.fermata.memory.MemoryNode;
import dev.fermata.replication.schema.Envelope;
import java.util.*;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Counts a purchase's messages, socket writes and log entries on many nodes, in virtual time. */
public final class Census {
  static final int NODES = Integer.getInteger("nodes", 78), SHARDS = Integer.getInteger("shards", 64);
  static final int RATE = Integer.getInteger("rate", 5_000), HOP = Integer.getInteger("hop", 2);
  static final int APPROVAL = Integer.getInteger("approval", 2_500), KEYS = 10_000;
  static final int MEASURED = Integer.getInteger("measured", 2_000);
  static final ByteString ANY = copyFromUtf8("{\"amount\":120,\"approved\":true,\"ok\":true,\"ref\":\"r-1\"}");

  final Map<String, long[]> counts = new TreeMap<>();
  final Fleet fleet = new Fleet(1, 0);
  final Clients clients = new Clients(fleet);
  final Map<Long, String> requests = new HashMap<>();
  final Map<String, Long> lastWrite = new HashMap<>(), lastEntry = new HashMap<>();
  final Map<String, Long> approvedAt = new HashMap<>(), startedAt = new HashMap<>();
  final List<Long> acks = new ArrayList<>(), firstCalls = new ArrayList<>();
  final double[] items = zipf(0.99), buyers = zipf(0.8);
  int started;

  public static void main(String[] args) { new Census().run(); }

  void run() {
    open();
    System.err.println("The cluster is ready after " + fleet.scheduler.millis() + " virtual ms.");
    counts.clear();
    fleet.scheduler.runFor(2_000);
    print("An idle node, each second", 2.0 * NODES);
    load(APPROVAL + 1_500);
    counts.clear(); acks.clear(); firstCalls.clear();
    int before = started;
    load(MEASURED);
    print("A purchase", started - before);
    System.out.println("ack " + quantiles(acks) + "; first call " + quantiles(firstCalls));
  }

  void load(int millis) {
    double due = 0;
    while ((due += -Math.log(fleet.random.nextDouble()) * 1e6 / RATE) < millis * 1e3) {
      var id = "po-" + ++started;
      fleet.scheduler.afterMicros((long) due, () -> {
        startedAt.put(id, fleet.scheduler.micros());
        clients.run(id, "purchase", order(), it -> {
          if (!it.getEnding().getCommitted()) throw new AssertionError(it);
          acks.add(fleet.scheduler.micros() - approvedAt.remove(id));
        });
      });
    }
    fleet.scheduler.runFor(millis);
  }

  static String quantiles(List<Long> micros) {
    var sorted = micros.stream().sorted().toList();
    return "p50 %.1f p99 %.1f ms".formatted(sorted.get(sorted.size() / 2) / 1e3, sorted.get(sorted.size() * 99 / 100) / 1e3);
  }

  void print(String title, double per) {
    System.out.printf("%-40s %8s %8s%n", title, "messages", "writes");
    long messages = 0, writes = 0;
    for (var row : counts.entrySet()) {
      var it = row.getValue();
      if (it[0] / per >= 0.02) System.out.printf("  %-38s %8.2f %8.2f%n", row.getKey(), it[0] / per, it[1] / per);
      if (!row.getKey().startsWith("~")) { messages += it[0]; writes += it[1]; }
    }
    System.out.printf("  %-38s %8.2f %8.2f%n", "all", messages / per, writes / per);
  }

  void open() {
    fleet.services = loop -> (call, then) -> serve(call, loop, then);
    for (int n = 1; n <= NODES; n++) {
      fleet.add(MemoryNode.info("n" + n).toBuilder().setZone("z" + n % 3).build(), Fleet.peers("n1", "n2", "n3"));
    }
    fleet.found("n1", SHARDS, 3);
    fleet.awaitRest();
    var url = "http://stubs.invalid";
    var services = Map.of("supplier", url, "credit", url, "approver", url, "auditor", url);
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(Program.pack(List.of(Purchase.class)), services, then));
    var put = "{\"channel\":\"%s\",\"key\":\"%s%d\",\"tuple\":{},\"count\":1000000000}";
    for (int from = 0; from < KEYS; from += 250) {
      var id = "supplies-" + from;
      var supplies = IntStream.range(from, from + 250)
          .mapToObj(key -> put.formatted("stock", "i", key) + "," + put.formatted("escrow", "b", key))
          .collect(joining(",", "{\"put\":[", "]}"));
      clients.<Status>await((service, then) -> service.transact(id, copyFromUtf8(supplies), then));
    }
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, (long) HOP));
    fleet.scheduler.runFor(3_000);
    fleet.network.setConditions((from, to, packet) -> {
      count(from, to, packet);
      // One write has one delay, and a link keeps its order.
      return new long[] {HOP * 1_000L + 200 + Math.floorMod((from + to).hashCode() * 31, 100)};
    });
  }

  String order() {
    var suppliers = IntStream.range(0, fleet.random.nextInt(3, 19))
        .mapToObj("{\"name\":\"s%d\",\"keyed\":true}"::formatted).collect(joining(","));
    return ("{\"buyer\":\"b%d\",\"lines\":[{\"item\":\"i%d\",\"quantity\":2,\"price\":1250}],\"suppliers\":[%s],"
            + "\"minQuotes\":1,\"quoteTimeoutMs\":30000,\"approvalTimeoutMs\":86400000}")
        .formatted(draw(buyers), draw(items), suppliers);
  }

  static double[] zipf(double skew) {
    var sums = new double[KEYS];
    for (int i = 0; i < KEYS; i++) sums[i] = (i == 0 ? 0 : sums[i - 1]) + Math.pow(i + 1, -skew);
    return sums;
  }

  int draw(double[] sums) { return -Arrays.binarySearch(sums, fleet.random.nextDouble() * sums[KEYS - 1]) - 1; }

  void serve(CallTransport.Post call, Loop caller, Consumer<CallTransport.Result> then) {
    if (!call.operation().equals("approve")) {
      caller.after(fleet.random.nextInt(22, 25), () -> then.accept(new CallTransport.Responded(200, ANY)));
      return;
    }
    firstCalls.add(fleet.scheduler.micros() - startedAt.remove(call.workflow()));
    caller.after(2, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
    fleet.scheduler.afterMicros(APPROVAL * 1_000L + fleet.random.nextInt(20_000), () -> {
      approvedAt.put(call.workflow(), fleet.scheduler.micros());
      clients.<Receipt>ask((service, done) -> service.reply(call.replyToken(), 200, ANY, done), _ -> {});
    });
  }

  /** The messages that one lane sends one node at one moment share a write, which counts for the first. */
  void count(String from, String to, Packet packet) {
    int lane = (packet.hasRequest() ? packet.getReplyLane() : packet.getGroup() + packet.getLane() + packet.getWorker()) % 2;
    Long last = lastWrite.put(from + "/" + lane + "/" + to, fleet.scheduler.micros());
    var row = counts.computeIfAbsent(kindOf(packet), _ -> new long[2]);
    row[0]++;
    row[1] += last == null || last != fleet.scheduler.micros() ? 1 : 0;
  }

  String kindOf(Packet packet) {
    try {
      return switch (packet.getBodyCase()) {
        case REPLICATION -> "raft: " + kindOf(packet.getGroup(), Envelope.parseFrom(packet.getReplication()));
        case REQUEST -> {
          var request = packet.getRequest();
          var kind = "" + (request.hasHome() ? request.getHome().getKindCase()
              : request.hasSpace() ? request.getSpace().getKindCase() : request.getKindCase());
          requests.put(packet.getId(), kind);
          yield kind + " request";
        }
        case RESPONSE -> requests.remove(packet.getId()) + " response";
        case INCREMENT -> packet.getIncrement().getProxied() ? "position, to a proxy" : "position, to a voter";
        case PING -> packet.getPing().getSample() ? "ping, sampled" : "ping";
        case PONG -> packet.getPong().getSample() ? "pong, sampled" : "pong";
        default -> packet.getBodyCase().toString();
      };
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  String kindOf(int group, Envelope envelope) throws InvalidProtocolBufferException {
    if (!envelope.hasAppend()) return envelope.getBodyCase().toString();
    var append = envelope.getAppend();
    long index = append.getPriorIndex();
    for (var entry : append.getEntriesList()) {
      if (++index <= lastEntry.getOrDefault("" + group, 0L) || group == 0) continue;
      lastEntry.put("" + group, index);
      var kinds = new TreeSet<String>();
      for (var bytes : entry.getCommandsList()) {
        var command = Command.parseFrom(bytes);
        var it = command.getHome().getAppend();
        if (command.getHome().hasAppend()) kinds.add(it.hasAttempt() ? "an attempt" : it.getStartNonce() != 0 ? "a first append" : "a park");
        kinds.add("" + (command.hasHome() ? command.getHome().getKindCase() : command.getSpace().getKindCase()));
      }
      var cause = List.of("DECIDE", "PREPARE", "a park", "a first append", "an attempt", "START", "INPUT", "SETTLE").stream().filter(kinds::contains).findFirst();
      counts.computeIfAbsent("~entries with " + cause.orElse("others"), _ -> new long[2])[0]++;
    }
    return append.getEntriesCount() > 0 ? "APPEND" : "APPEND, empty";
  }
}
