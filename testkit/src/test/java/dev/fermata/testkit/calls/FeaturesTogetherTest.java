package dev.fermata.testkit.calls;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.testkit.calls.Supplies.Issued;
import dev.fermata.testkit.calls.Supplies.Mail;
import dev.fermata.testkit.calls.Supplies.Offer;
import dev.fermata.testkit.calls.Supplies.Order;
import dev.fermata.testkit.calls.Supplies.Progress;
import dev.fermata.testkit.calls.Supplies.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changed reservations, ordered reads and patches, while failovers, rewinds, splits, restores,
 * ramps and migrations come in an order that a seed decides. The odd seeds run in a namespace.
 */
class FeaturesTogetherTest {
  private static final ByteString OLD = Program.pack(List.of(OldSupplies.class));
  private static final ByteString NEW = Program.pack(List.of(NewSupplies.class));
  private static final List<String> ITEMS = List.of("ash", "birch", "cedar");
  private static final int STOCK = 6;
  private static final int ROUNDS = 5;
  private static final int MOST_SHARDS = 5;
  private static final int DISTURBANCES = 12;

  /** What the test knows of one order. */
  private static final class Buyer {
    final Order order;
    final List<String> peeked;
    final Map<Integer, Mail> mails = new TreeMap<>();

    /** The first round that only the new edition can have reached. */
    int patchedFrom = Integer.MAX_VALUE;

    boolean mayBeRewound;

    Buyer(Order order, List<String> peeked) {
      this.order = order;
      this.peeked = peeked;
    }
  }

  /** The item of each offer, by its price. */
  private final NavigableMap<Integer, String> offers = new TreeMap<>();

  private final Map<String, Buyer> buyers = new LinkedHashMap<>();
  private final Map<String, List<String>> reports = new LinkedHashMap<>();
  private final List<String> story = new ArrayList<>();
  private ScriptedCluster cluster = new ScriptedCluster(2);
  private Namespace namespace = Namespace.DEFAULT;
  private Random random = new Random(0);
  private boolean hasRamp;
  private int ids;

  /** In the last two, a backup is cut while a replaced ticket is being released. */
  static IntStream seeds() {
    return IntStream.concat(IntStream.range(0, 8), IntStream.of(276, 314));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachKeepsItsPromises(int seed) {
    random = new Random(new Random(seed).nextLong());
    namespace = seed % 2 == 0 ? Namespace.DEFAULT : Namespace.named("shop");
    cluster.service = this::serve;
    deploy(OLD, OptionalInt.empty());
    for (var item : ITEMS) {
      transact("put", "stock", item, "tuple", new Unit(), STOCK);
      // The first item has enough offers for an index.
      offer(item, IntStream.range(0, offers.isEmpty() ? 40 : 2).map(_ -> freePrice(500, 1_000)));
    }
    ITEMS.subList(0, 2).forEach(this::order);

    for (int step = 0; step < DISTURBANCES || !buyers.isEmpty() || !reports.isEmpty(); step++) {
      assertThat(step).as("%s", story).isLessThan(10 * DISTURBANCES);
      if (step < DISTURBANCES) {
        disturb();
      }
      if (step == DISTURBANCES / 2) {
        order(ITEMS.getLast());
      }
      cluster.pass(ofMillis(random.nextBoolean() ? random.nextInt(50) : random.nextInt(15_000)));
      judge();
    }
  }

  private void disturb() {
    switch (random.nextInt(6)) {
      case 0 -> {
        story.add("failover");
        cluster.failOver();
      }
      case 1 -> split();
      case 2 -> restore();
      case 3 -> changeOffers();
      case 4 -> migrate();
      default -> {
        story.add("report");
        reports.put(start("report", new Unit()), cheapest());
        cluster.pass(ofSeconds(1));
      }
    }
  }

  private void split() {
    int shards = Math.min(cluster.lane().router().shardMap().count() + 1, MOST_SHARDS);
    story.add("split to " + shards);
    while (cluster.<Integer>done(then -> cluster.lane().admin().reshard(shards, then)) < shards) {
      cluster.pass(ofMillis(100));
    }
  }

  private void restore() {
    boolean lastState = random.nextBoolean();
    story.add(lastState ? "move" : "restore");
    cluster = Backups.restore(cluster, ofMinutes(5), lastState, it -> it.service = this::serve);
  }

  /** A new cheapest offer rewinds its item's order, and so does the loss of one. */
  private void changeOffers() {
    judge();
    var item = ITEMS.get(random.nextInt(ITEMS.size()));
    story.add("offers of " + item);
    buyers.values().forEach(it -> it.mayBeRewound |= it.order.item().equals(item));
    var own = offersOf(item);
    if (own.isEmpty() || random.nextBoolean()) {
      offer(item, IntStream.of(freePrice(0, 500)));
    } else {
      transact("take", "offers", item, "match", new Offer(own.getFirst()), 1);
      offers.remove(own.getFirst());
    }
  }

  private void migrate() {
    story.add("migrate");
    if (!hasRamp) {
      deploy(NEW, OptionalInt.of(100));
      hasRamp = true;
    }
    var id = buyers.keySet().stream().max(Comparator.comparing(_ -> random.nextInt())).orElse(null);
    if (id == null) {
      return;
    }
    var to = Jars.name(Digests.sha256(NEW));
    var options = new Migrator.Options(false, false, Stamps.NONE, List.of(), to);
    List<MigrationResult> results =
        cluster.done(then -> cluster.lane().migrator().migrate(List.of(id), options, then));
    assertThat(results.getFirst().kind())
        .as("%s: %s", story, results)
        .isNotEqualTo(MigrationResult.Kind.REFUSED);
    if (results.getFirst().kind() == MigrationResult.Kind.MIGRATED) {
      // The old edition may have written the next mail, and not have sent it yet.
      buyers.get(id).patchedFrom = buyers.get(id).mails.size() + 1;
    }
  }

  private void judge() {
    for (var id : List.copyOf(buyers.keySet())) {
      var status = cluster.status(id);
      if (status.hasEnding()) {
        judgeEnded(buyers.remove(id), status);
      } else if (status.hasPaused()) {
        assertThat(status.getPaused().getReason())
            .as("%s: %s", story, status)
            .isEqualTo("restored");
        cluster.<Status>done(then -> cluster.lane().clientService().resume(id, then));
      } else {
        judgeReservation(id, buyers.get(id));
      }
    }
    for (var id : List.copyOf(reports.keySet())) {
      var status = cluster.status(id);
      if (status.hasEnding()) {
        assertThat(status.getEnding().getResult())
            .as("%s: %s", story, status)
            .isEqualTo(Encoder.encode(reports.remove(id)));
      }
    }
  }

  /** What an order has said that it has is never free. Unless it was rewound, all else is. */
  private void judgeReservation(String id, Buyer buyer) {
    var before = cluster.status(id).getReport().getProgress();
    var reserved = ticketsOf(buyer.order.item());
    if (!before.isEmpty()) {
      int size = Decoder.TUPLE.decode(before, Progress.class).size();
      assertThat(reserved)
          .as("%s of %s after %s", id, buyer.order, story)
          .isGreaterThanOrEqualTo(size);
      assertThat(buyer.mayBeRewound || reserved == size)
          .as("%s has %d after %s", id, reserved, story)
          .isTrue();
    }
  }

  private void judgeEnded(Buyer buyer, Status status) {
    assertThat(status.getEnding().getCommitted()).as("%s: %s", story, status).isTrue();
    var issued = Decoder.TUPLE.decode(status.getEnding().getResult(), Issued.class);
    var facts = story + ": " + issued;
    assertThat(issued.offers()).as(facts).isEqualTo(offersOf(buyer.order.item()));
    assertThat(issued.peeked()).as(facts).isEqualTo(buyer.peeked);
    assertThat(issued.mails()).as(facts).containsExactlyElementsOf(buyer.mails.values());
    assertThat(issued.edition()).as(facts).isEqualTo(buyer.patchedFrom < Integer.MAX_VALUE ? 2 : 1);
    assertThat(issued.mails())
        .as(facts)
        .allMatch(it -> it.round() < buyer.patchedFrom || it.text().equals("the"));
    cluster.pass(ofSeconds(1));
    assertThat(cluster.result(start("probe", buyer.order)))
        .as(facts)
        .isEqualTo("" + (STOCK - buyer.order.sizes().getLast()));
  }

  /** How many copies of an item are reserved. */
  private long ticketsOf(String item) {
    var channel = namespace.stored(Limits.channel("stock", item));
    var query = Query.newBuilder().setPattern(Patterns.any(channel)).setShowsReserved(true);
    Snapshots.Reading page =
        cluster.done(
            then ->
                cluster
                    .lane()
                    .clientService()
                    .read(namespace, List.of(query.build()), 1, null, then));
    return page.results().getFirst().getFirst().getReserved();
  }

  private CallTransport.Result serve(CallTransport.Post post) {
    var mail = Decoder.TUPLE.decode(post.body(), Mail.class);
    var buyer = buyers.get(namespace.stored(mail.order()));
    // A second wording of a round gets a place of its own, which no result has.
    if (!buyer.mails.computeIfAbsent(mail.round(), _ -> mail).equals(mail)) {
      buyer.mails.put(ROUNDS + mail.round(), mail);
    }
    return ScriptedCluster.status(200);
  }

  private void order(String item) {
    var sizes = random.ints(ROUNDS, 1, STOCK + 1).boxed().toList();
    var buyer = new Buyer(new Order(item, sizes, random.nextInt(ROUNDS)), cheapest());
    buyer.patchedFrom = hasRamp ? 0 : Integer.MAX_VALUE;
    buyers.put(namespace.stored("order-" + (ids + 1)), buyer);
    start("order", buyer.order);
    cluster.pass(ofSeconds(1));
  }

  private List<Integer> offersOf(String item) {
    var own = offers.keySet().stream().filter(cents -> offers.get(cents).equals(item));
    return own.limit(Supplies.LISTED).toList();
  }

  private List<String> cheapest() {
    var all = offers.entrySet().stream().map(it -> it.getKey() + " " + it.getValue());
    return all.limit(Supplies.LISTED).toList();
  }

  private int freePrice(int from, int until) {
    return random.ints(from, until).filter(it -> !offers.containsKey(it)).findFirst().orElseThrow();
  }

  private void offer(String item, IntStream prices) {
    prices.forEach(
        cents -> {
          transact("put", "offers", item, "tuple", new Offer(cents), 1);
          offers.put(cents, item);
        });
  }

  private void transact(
      String verb, String name, String key, String field, Record tuple, int count) {
    var operation = Map.of("channel", name, "key", key, field, tuple, "count", count);
    var body = Encoder.encode(Map.of(verb, List.of(operation)));
    var id = namespace.stored(verb + "-" + ++ids);
    Status status = cluster.done(then -> cluster.lane().clientService().transact(id, body, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
  }

  private String start(String type, Record input) {
    var id = namespace.stored(type + "-" + ++ids);
    var json = Encoder.encode(input);
    cluster.<Status>done(
        then -> cluster.lane().clientService().start(id, namespace.stored(type), json, "", then));
    return id;
  }

  private void deploy(ByteString jar, OptionalInt ramp) {
    var services = ServiceSettings.of(Map.of("mail", "http://mail"));
    var admin = cluster.lane().admin();
    cluster.<Admin.Deployed>done(
        then -> admin.deploy(namespace, jar, services, Set.of(), ramp, Stamps.NONE, then));
  }
}
