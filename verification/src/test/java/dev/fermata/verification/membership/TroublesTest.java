package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Purchases at 60% of what their lender can take, through each trouble and each pair of troubles.
 * Accepted work must finish, nothing may be refused below the capacity, and the full rate must be
 * back within 10 s.
 */
class TroublesTest {
  enum Trouble {
    /** Five times as many purchases come. */
    FLOOD,
    /** The maker posts its quotes twenty times later, whatever its load. */
    SLOW_SERVICE,
    /** The lender responds with 503. */
    OUTAGE,
    /** Other buyers rush for one item, whose shard has a slow leader. */
    HOT_SHARD,
    DEAD_SHARD,
    /** A standby's store takes no writes. */
    STANDBY,
    /** A shard's leader is killed, and starts again as the troubles end. */
    RESTART
  }

  private static final long BEGIN_MILLIS = 3_000;
  private static final long END_MILLIS = BEGIN_MILLIS + 10_000;
  private static final long RECOVERED_MILLIS = END_MILLIS + 10_000;
  private static final long LAST_MILLIS = RECOVERED_MILLIS + 3_000;

  /** Those that are accepted so soon after the troubles begin are not protected yet. */
  private static final long FIRST_MILLIS = 3_000;

  /** A purchase makes two calls, so the lender can take 12 purchases a second. */
  private static final int LENDER_WORKERS = 12;

  private static final long LENDER_MILLIS = 500;
  private static final int PER_SECOND = 7;
  private static final int TROUBLED_SHARD = 1;
  private static final ByteString EMPTY = json("{}");
  private static final ByteString JAR = Program.pack(List.of(Troubled.class));
  private static final List<String> ITEMS = IntStream.range(0, 20).mapToObj(i -> "i" + i).toList();

  private static final class Purchase {
    String id;
    boolean needsTheShard;
    long offeredAt;
    long acceptedAt = -1;
    String ending = "";

    boolean isAccepted() {
      return acceptedAt >= 0;
    }

    @Override
    public String toString() {
      return "%s, offered at %d and accepted at %d: %s"
          .formatted(id, offeredAt, acceptedAt, ending);
    }
  }

  private final List<Purchase> purchases = new ArrayList<>();
  private final Set<String> captured = new HashSet<>();
  private final PriorityQueue<Long> lenderFreeAt =
      new PriorityQueue<>(Collections.nCopies(LENDER_WORKERS, 0L));
  private Set<Trouble> troubles;
  private Fleet fleet;
  private Region region;
  private String victim = "";
  private long zero;

  static Stream<Set<Trouble>> singlesAndPairs() {
    return Stream.of(Trouble.values())
        .flatMap(a -> EnumSet.range(a, Trouble.RESTART).stream().map(b -> EnumSet.of(a, b)));
  }

  @ParameterizedTest
  @MethodSource("singlesAndPairs")
  void acceptedWorkFinishesAndTheFullRateReturns(Set<Trouble> some) {
    tradeThrough(some);
    var committed = those(it -> it.ending.equals("committed")).stream().map(it -> it.id).toList();
    fleet.awaitThat("all are captured", () -> captured.containsAll(committed));

    assertThat(those(it -> it.isAccepted() && !it.ending.equals("committed") && !mayTimeOut(it)))
        .as("accepted purchases that did not commit")
        .isEmpty();
    assertThat(those(it -> !it.isAccepted() && !mayBeRefused(it)))
        .as("purchases that were refused below the capacity")
        .isEmpty();
    // A start may still wait then, while the lender works off what it is owed.
    assertThat(those(it -> it.acceptedAt >= RECOVERED_MILLIS && it.acceptedAt < LAST_MILLIS).size())
        .as("purchases that were accepted from 10 s after the troubles")
        .isGreaterThan(those(it -> it.offeredAt >= RECOVERED_MILLIS).size() * 9 / 10);
  }

  @Test
  @KnownBug(number = 4600, failsWith = "purchases that timed out")
  void noPurchaseTimesOutWhenADeadShardReturns() {
    tradeThrough(EnumSet.of(Trouble.FLOOD, Trouble.DEAD_SHARD));

    assertThat(those(it -> it.ending.equals("TIMED_OUT"))).as("purchases that timed out").isEmpty();
  }

  private void tradeThrough(Set<Trouble> some) {
    troubles = some;
    open();
    offer(PER_SECOND, 0, LAST_MILLIS);
    fleet.scheduler.runFor(BEGIN_MILLIS);
    troubles.forEach(this::begin);
    fleet.scheduler.runFor(END_MILLIS - now());
    troubles.forEach(this::end);
    fleet.scheduler.runFor(LAST_MILLIS - now());
    fleet.awaitThat("all end", () -> purchases.stream().noneMatch(it -> it.ending.isEmpty()));
  }

  /**
   * A call may also time out because its service is away for longer than it waits. And when a shard
   * returns, all that have waited for it make their calls at once, which no pace of starts can
   * undo.
   */
  private boolean mayTimeOut(Purchase purchase) {
    long until = troubles.contains(Trouble.OUTAGE) ? END_MILLIS : BEGIN_MILLIS + FIRST_MILLIS;
    boolean meetsTheCrowd = purchase.needsTheShard || purchase.acceptedAt >= END_MILLIS;
    if (troubles.contains(Trouble.DEAD_SHARD) && meetsTheCrowd) {
      until = END_MILLIS + 1_000;
    }
    return purchase.ending.equals("TIMED_OUT") && purchase.acceptedAt < until;
  }

  /** A start can wait for 5 s, so a trouble can also refuse one from just before it. */
  private boolean mayBeRefused(Purchase purchase) {
    boolean stopsAll =
        troubles.stream()
            .anyMatch(Set.of(Trouble.FLOOD, Trouble.OUTAGE, Trouble.STANDBY)::contains);
    boolean stopsTheShard =
        troubles.contains(Trouble.HOT_SHARD) || troubles.contains(Trouble.DEAD_SHARD);
    return purchase.offeredAt >= BEGIN_MILLIS
        && purchase.offeredAt < RECOVERED_MILLIS
        && (stopsAll || (stopsTheShard && purchase.needsTheShard));
  }

  private void begin(Trouble trouble) {
    switch (trouble) {
      case FLOOD -> offer(4 * PER_SECOND, BEGIN_MILLIS, END_MILLIS);
      case SLOW_SERVICE, OUTAGE -> {}
      case HOT_SHARD -> {
        slowDownTheShardsLeader(4_000);
        var item = ITEMS.stream().filter(this::isOfTheShard).findFirst().orElseThrow();
        for (long at = 0; at < END_MILLIS - BEGIN_MILLIS; at += 20) {
          var id = "rush" + at;
          fleet.scheduler.after(
              at, () -> visit(it -> it.start(id, "grab", order(item), "", _ -> {})));
        }
      }
      case DEAD_SHARD ->
          fleet.dropped =
              (_, packet) ->
                  packet.hasReplication() && packet.getGroup() == Groups.ofShard(TROUBLED_SHARD);
      case STANDBY -> region.store.setFull(true);
      case RESTART -> fleet.kill(victim);
    }
  }

  private void end(Trouble trouble) {
    switch (trouble) {
      case FLOOD, SLOW_SERVICE, OUTAGE -> {}
      case HOT_SHARD -> slowDownTheShardsLeader(0);
      case DEAD_SHARD -> fleet.dropped = (_, _) -> false;
      case STANDBY -> region.store.setFull(false);
      case RESTART -> fleet.start(victim);
    }
  }

  private void slowDownTheShardsLeader(long microsPerTask) {
    fleet.node(leaderOf(TROUBLED_SHARD)).loops().forEach(it -> it.slowDown(microsPerTask));
  }

  private String leaderOf(int shard) {
    return fleet.view().getGroups(Groups.ofShard(shard)).getPreferredLeader();
  }

  private boolean isIn(Trouble trouble) {
    return troubles.contains(trouble) && now() >= BEGIN_MILLIS && now() < END_MILLIS;
  }

  private void open() {
    if (troubles.contains(Trouble.STANDBY)) {
      region = Region.archived(1, new Region.Outside(), _ -> {});
    }
    fleet = region == null ? Fleet.founded(1, 3, 2, 3) : region.fleet;
    fleet.services = loop -> (post, then) -> serve(loop, post, then);
    var urls = Map.of("lender", "http://lender", "maker", "http://maker");
    var settings = new ServiceSettings(urls, Map.of("lender", LENDER_WORKERS), Set.of());
    Region.<Admin.Deployed>valueOf(
        fleet.await(then -> fleet.admin("n1").deploy(JAR, settings, then)));
    var puts =
        ITEMS.stream()
            .map("{'channel':'stock','key':'%s','tuple':{},'count':1000000}"::formatted)
            .collect(Collectors.joining(",", "{'put':[", "]}"));
    Region.<Status>valueOf(fleet.await(then -> visit(it -> it.transact("s", json(puts), then))));
    victim = troubles.contains(Trouble.RESTART) ? leaderOf(0) : "";
    zero = fleet.scheduler.millis();
  }

  private void serve(Loop loop, CallTransport.Post post, Consumer<CallTransport.Result> then) {
    if (post.service().equals("maker")) {
      loop.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
      fleet.scheduler.after(isIn(Trouble.SLOW_SERVICE) ? 2_000 : 100, () -> post(post));
    } else if (isIn(Trouble.OUTAGE)) {
      loop.after(1, () -> then.accept(new CallTransport.Responded(503, EMPTY)));
    } else {
      long doneAt = Math.max(now(), lenderFreeAt.remove()) + LENDER_MILLIS;
      lenderFreeAt.add(doneAt);
      if (post.operation().equals("capture")) {
        captured.add(post.workflow());
      }
      loop.after(doneAt - now(), () -> then.accept(new CallTransport.Responded(200, EMPTY)));
    }
  }

  private void post(CallTransport.Post call) {
    visit(
        it ->
            it.reply(
                call.replyToken(),
                200,
                EMPTY,
                outcome -> {
                  if (outcome instanceof Outcome.Unknown) {
                    fleet.scheduler.after(500, () -> post(call));
                  }
                }));
  }

  private void offer(int perSecond, long from, long until) {
    for (long at = from; at < until; at += 1_000 / perSecond) {
      var item = ITEMS.get(fleet.random.nextInt(ITEMS.size()));
      var purchase = new Purchase();
      purchase.id = "p" + purchases.size();
      purchase.needsTheShard = isOfTheShard(purchase.id) || isOfTheShard(item);
      purchase.offeredAt = at;
      purchases.add(purchase);
      fleet.scheduler.after(at - now(), () -> submit(purchase, order(item)));
    }
  }

  private void submit(Purchase purchase, ByteString order) {
    Consumer<Outcome<Status>> then =
        outcome -> {
          switch (outcome) {
            case Outcome.Done<Status> _ -> {
              purchase.acceptedAt = now();
              awaitEnding(purchase);
            }
            case Outcome.Unknown<Status> _ ->
                fleet.scheduler.after(500, () -> submit(purchase, order));
            default -> purchase.ending = outcome.toString();
          }
        };
    visit(it -> it.start(purchase.id, "buy", order, "", then));
  }

  private void awaitEnding(Purchase purchase) {
    Consumer<Outcome<Status>> then =
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding()) {
            var ending = status.getEnding();
            purchase.ending = ending.getCommitted() ? "committed" : ending.getReason();
          } else {
            fleet.scheduler.after(500, () -> awaitEnding(purchase));
          }
        };
    visit(it -> it.status(purchase.id, 60_000, then));
  }

  /** Clients keep away from the node that restarts, so that none of their requests is lost. */
  private void visit(Consumer<ClientService> request) {
    var names = fleet.machines.keySet().stream().filter(it -> !it.equals(victim)).toList();
    var node = fleet.node(names.get(fleet.random.nextInt(names.size())));
    node.loops().getFirst().soon(() -> request.accept(node.lane(0).clientService()));
  }

  private List<Purchase> those(Predicate<Purchase> which) {
    return purchases.stream().filter(which).toList();
  }

  private boolean isOfTheShard(String keyOrId) {
    return fleet.node(fleet.witness()).lane(0).router().shardOf(keyOrId) == TROUBLED_SHARD;
  }

  private long now() {
    return fleet.scheduler.millis() - zero;
  }

  private static ByteString order(String item) {
    return json("{'item':'%s'}".formatted(item));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
