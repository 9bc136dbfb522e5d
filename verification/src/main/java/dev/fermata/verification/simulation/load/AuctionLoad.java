package dev.fermata.verification.simulation.load;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.load.BidHistory.Answer;
import dev.fermata.verification.simulation.load.BidHistory.Placed;
import dev.fermata.verification.simulation.programs.Auctions;
import dev.fermata.verification.simulation.programs.Auctions.Bid;
import dev.fermata.verification.simulation.programs.Auctions.Search;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads bids in order, by clients and by workflows, while they are put, awarded and expired. A
 * {@link BidHistory} judges each answer at its position. It has random numbers of its own, so it
 * leaves the seeds in which it has no part as they are.
 */
public final class AuctionLoad {
  private static final double SHARE_OF_RUNS = 0.25;
  private static final int FIRST_BIDS = 120;
  private static final int PUTS_AT_ONCE = 20;
  private static final int PRICES = 40;
  private static final int GRADES = 3;
  private static final int POLL_MILLIS = 500;
  private static final String LARGE_LOT = "hall";
  private static final String AWARD = "award";
  private static final String GLANCE = "glance";
  private static final String EXPIRY = "lapsed-bids";
  private static final ByteString PROGRAM = Program.pack(List.of(Auctions.class));

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final boolean takesPart;
  private final Namespace namespace;
  private final String channel;
  private final BidHistory history = new BidHistory();
  private final List<Answer> answers = new ArrayList<>();
  private final List<String> started = new ArrayList<>();
  private @Nullable Answer glance;
  private int bids;

  public AuctionLoad(SimulatedCluster fleet, Clients clients) {
    this.world = fleet.world;
    this.clients = clients;
    this.random = new SeededRandom(new Random(new Random(world.seed).nextLong()));
    this.takesPart =
        fleet.shape.theme() != ClusterShape.Theme.PURGING && random.chance(SHARE_OF_RUNS);
    this.namespace = random.chance(0.5) ? Namespace.DEFAULT : Namespace.named("auctions");
    this.channel = namespace.stored(Auctions.CHANNEL);
  }

  public void open() {
    if (takesPart) {
      var none = ServiceSettings.of(Map.of());
      clients.<Admin.Deployed>expectSuccess(
          "a deploy",
          (lane, then) ->
              lane.admin().deploy(namespace, PROGRAM, none, Set.of(), Stamps.NONE, then),
          _ -> {});
      IntStream.range(0, FIRST_BIDS / PUTS_AT_ONCE).forEach(_ -> bid(clients, PUTS_AT_ONCE));
    }
  }

  public void useWithin(int millis) {
    if (!takesPart) {
      return;
    }
    for (int i = 0; i < 12; i++) {
      clients.later("a bid", random.between(0, millis), () -> bid(clients, random.between(1, 4)));
      clients.later(
          "an ordered read", random.between(0, millis), () -> read(clients, answers::add));
    }
    for (int i = 0; i < 6; i++) {
      var id = namespace.stored("auction-" + i);
      started.add(id);
      clients.later(
          id,
          random.between(0, millis),
          () -> run(id, random.chance(0.6) ? AWARD : "rank", search(false)));
    }
    for (var type : List.of("rankAll", GLANCE)) {
      var id = namespace.stored(type);
      started.add(id);
      clients.later(id, random.between(0, millis), () -> run(id, type, search(true)));
    }
    clients.later("an expiry", random.between(0, millis), this::defineExpiry);
  }

  /** Must follow the work, once no client waits. */
  public void judge() {
    if (takesPart) {
      deleteExpiry(clients, () -> readChanges(Position.getDefaultInstance()));
    }
  }

  /** The indexes of a restored cluster must agree with a plain read at the same position. */
  public void closeAt(Clients restored) {
    if (!takesPart) {
      return;
    }
    deleteExpiry(restored, () -> {});
    for (var id : started) {
      restored.<Status>retryUntilKnown(
          id, (lane, then) -> lane.clientService().cancel(id, then), _ -> {});
    }
    bid(restored, PUTS_AT_ONCE);
    for (int i = 0; i < 8; i++) {
      read(restored, answer -> compareWithAll(restored, answer));
    }
  }

  private void compareWithAll(Clients restored, Answer answer) {
    var all = List.of(Patterns.everyKeyOf(channel));
    var first = Snapshots.firstPageAt(answer.position(), all);
    new Paging(restored, all, 1_000, Integer.MAX_VALUE)
        .from(
            first,
            (_, rows) -> {
              var counts = new HashMap<Placed, Long>();
              rows.forEach(row -> counts.put(row.getKey(), row.getValue()));
              BidHistory.problemWith(answer, counts).ifPresent(this::fail);
            });
  }

  private void bid(Clients at, int count) {
    var id = namespace.stored("bids-" + bids);
    var puts =
        IntStream.range(0, count)
            .mapToObj(_ -> Map.of("channel", Auctions.CHANNEL, "key", lot(), "tuple", newBid()))
            .toList();
    var body = LargeChannel.canonical(Map.of("put", puts));
    at.<Status>expectSuccess(
        id, (lane, then) -> lane.clientService().transact(id, body, then), _ -> {});
  }

  private Bid newBid() {
    var until = random.chance(0.15) ? Instant.EPOCH : Instant.parse("2999-01-01T00:00:00Z");
    return new Bid(bids++, random.between(0, PRICES), random.between(0, GRADES), until.toString());
  }

  private String lot() {
    return random.chance(0.6) ? LARGE_LOT : "lot" + random.between(0, 15);
  }

  private Search search(boolean ofAllLots) {
    return new Search(
        ofAllLots ? "" : random.chance(0.6) ? LARGE_LOT : lot(),
        random.chance(0.5) ? -1 : random.between(0, GRADES),
        random.chance(0.5) ? 0 : random.between(0, PRICES),
        random.chance(0.5),
        random.between(1, 12),
        random.between(0, 1_500),
        newBid());
  }

  private void read(Clients at, Consumer<Answer> then) {
    var search = search(random.chance(0.5));
    boolean isLookUp = search.lot().isEmpty() && search.grade() >= 0 && search.leastPrice() == 0;
    var pattern =
        ClientQueries.pattern(
            namespace.stored(Limits.channel(Auctions.CHANNEL, search.lot())),
            search.grade() < 0 ? null : json(Map.of("grade", search.grade())),
            isLookUp ? null : json(Map.of("price", Map.of("atLeast", search.leastPrice()))),
            isLookUp ? null : search.descends() ? "-price" : "price");
    var query = Query.newBuilder().setPattern(pattern).setEveryKey(search.lot().isEmpty()).build();
    int most = isLookUp ? Integer.MAX_VALUE : 3 * search.limit();
    new Paging(at, List.of(query), search.limit(), most)
        .from(
            null,
            (position, rows) ->
                then.accept(new Answer(search, position, rows, most, !isLookUp, false)));
  }

  private void run(String id, String name, Search search) {
    var type = namespace.stored(name);
    var input = LargeChannel.canonical(search);
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().start(id, type, input, "", then),
        status -> {
          var ending = status.getEnding();
          if (!status.hasEnding()) {
            clients.later(id, POLL_MILLIS, () -> run(id, name, search));
          } else if (!ending.getCommitted()) {
            fail(id + " ended as " + ending);
          } else {
            var rows = rowsOf(search.lot(), Json.parse(ending.getResult()));
            var position = ending.getPosition();
            var answer =
                new Answer(search, position, rows, search.limit(), true, name.equals(AWARD));
            answers.add(answer);
            if (name.equals(GLANCE)) {
              glance = answer;
            }
          }
        });
  }

  private static List<Map.Entry<Placed, Long>> rowsOf(String lot, Json shortlist) {
    var rows = new ArrayList<Map.Entry<Placed, Long>>();
    for (var copies : ((Json.Items) requireNonNull(shortlist.at(List.of("bids")))).items()) {
      var bid = BidHistory.bidOf(requireNonNull(copies.at(List.of("tuple"))));
      var key = copies.at(List.of("key")) instanceof Json.Text(var text) ? text : lot;
      rows.add(Map.entry(new Placed(key, bid), (long) BidHistory.numberOf(copies, "count")));
    }
    return rows;
  }

  private void defineExpiry() {
    var spec = json(Map.of("kind", "expiry", "channel", Auctions.CHANNEL, "field", "until"));
    clients.<Json>expectSuccess(
        EXPIRY, (lane, then) -> lane.triggers().in(namespace).define(EXPIRY, spec, then), _ -> {});
  }

  private void deleteExpiry(Clients at, Runnable then) {
    at.<Json>retryUntilKnown(
        EXPIRY,
        (lane, done) -> lane.triggers().in(namespace).delete(EXPIRY, done),
        _ -> then.run());
  }

  private void readChanges(Position after) {
    var request = new ChangeFeed.Request(namespace, channel, after, 1_000, 0);
    clients.<ChangeFeed.Page>expectSuccess(
        "the changes of bids",
        (lane, then) -> lane.clientService().changes(request, then),
        page -> {
          history.add(page.commits());
          if (answers.stream().anyMatch(it -> SerialOrder.isBefore(page.next(), it.position()))) {
            readChanges(page.next());
          } else {
            for (var answer : answers) {
              var problem =
                  answer.equals(glance)
                      ? history.problemWithPeek(answer)
                      : history.problemWith(answer);
              problem.ifPresent(this::fail);
            }
            world.reach(CoveragePoint.ORDERED_READS_JUDGED);
          }
        });
  }

  private void fail(String problem) {
    world.fail(Check.HONEST_ANSWERS, problem);
  }

  private static Json json(Object value) {
    return Json.parse(LargeChannel.canonical(value));
  }

  /** Reads pages of one snapshot up to so many rows. It gives up if that snapshot has expired. */
  private final class Paging {
    private final Clients at;
    private final List<Query> queries;
    private final int limit;
    private final int most;
    private final List<Map.Entry<Placed, Long>> rows = new ArrayList<>();

    Paging(Clients at, List<Query> queries, int limit, int most) {
      this.at = at;
      this.queries = queries;
      this.limit = limit;
      this.most = most;
    }

    void from(@Nullable String after, BiConsumer<Position, List<Map.Entry<Placed, Long>>> then) {
      int room = Math.min(limit, most - rows.size());
      at.<Snapshots.Reading>retryUntilKnown(
          "a page of bids",
          (lane, done) -> lane.clientService().read(namespace, queries, room, after, done),
          outcome -> {
            if (outcome instanceof Outcome.Done<Snapshots.Reading>(var page)) {
              page.results().getFirst().forEach(this::add);
              if (page.next() == null || rows.size() >= most) {
                then.accept(page.position(), rows);
              } else {
                from(page.next(), then);
              }
            } else if (!(outcome instanceof Outcome.Refused<?>(var why, _)
                && why == Outcome.Why.GONE)) {
              fail("a page of bids was met with " + outcome);
            }
          });
    }

    private void add(Row row) {
      rows.add(Map.entry(BidHistory.placed(row.getKey(), row.getTuple()), row.getCount()));
    }
  }
}
