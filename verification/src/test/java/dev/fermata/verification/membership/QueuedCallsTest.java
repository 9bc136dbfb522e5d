package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.CallRate;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/**
 * Floods of purchases whose quotes could time out in a queue: in their service's pool of
 * connections, behind its rate, or behind a standby. In virtual time, on lanes with time to spare.
 */
class QueuedCallsTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");
  private static final ByteString JAR = Program.pack(List.of(Buying.class));
  private static final Map<String, String> SHOP = Map.of("shop", "http://shop");

  @Test
  void aFloodWhoseAnswersArePostedOverAPoolAbortsNothing() {
    var trade = new Trade(Fleet.founded(1, 3, 3, 3), ServiceSettings.of(SHOP));
    trade.connections = 8;
    trade.offer("buy", 80, 3_000);
    trade.offer("buy", 600, 15_000);
    double limit = trade.connections * 1_000.0 * trade.posts / trade.postingMillis / Buying.QUOTES;
    assertThat(600 / limit).as("the flood, in limits").isGreaterThan(2.5);
    assertThat(trade.commitsSince(8_000)).isGreaterThan((int) (0.9 * limit * 10));
    assertThat(trade.slowestAckSince(8_000)).isLessThan(150);
    assertThat(trade.refusals).isNotEmpty().last().asString().contains("'shop' posts");

    trade.offer("buy", 80, 2_000);
    trade.expectAnotherTypeToGetInAtOnce();
    trade.expectCalm(80);
    trade.expectAllToCommit();
  }

  @Test
  void itsFirstSecondsAreAsQuickAsTheLaterOnes() {
    var trade = new Trade(Fleet.founded(1, 3, 3, 3), ServiceSettings.of(SHOP));
    trade.connections = 18;
    trade.serviceMillis = () -> 20;
    trade.offer("buy", 200, 2_000);
    trade.offer("buy", 1_250, 2_000);

    assertThat(trade.commitsSince(3_000)).as("the pool allows 490").isGreaterThan(440);
    assertThat(trade.slowestAckSince(0)).isLessThan(200);
  }

  @Test
  void aServiceThatIsOnlySlowerOrUnevenGetsNoStartRefused() {
    var trade = new Trade(Fleet.founded(2, 3, 3, 3), ServiceSettings.of(SHOP));
    trade.offer("buy", 100, 2_000);
    trade.serviceMillis = () -> 1_500;
    trade.offer("buy", 100, 12_000);
    trade.serviceMillis = () -> trade.fleet.random.nextLong(3_000);
    trade.offer("buy", 100, 8_000);
    assertThat(trade.slowestAcceptanceMillis).isLessThan(2_000);
    assertThat(trade.refusals).isEmpty();
    trade.expectAllToCommit();
  }

  @Test
  void aFloodBeyondTheRateOfItsServiceAbortsNothing() {
    var rate = CallRate.newBuilder().setCalls(150).setMillis(1_000).build();
    var trade =
        new Trade(
            Fleet.founded(3, 3, 3, 3),
            new ServiceSettings(SHOP, Map.of(), Map.of("shop", rate), Set.of()));
    trade.offer("buy", 150, 15_000);
    trade.expectAnotherTypeToGetInAtOnce();
    assertThat(trade.commitsSince(5_000)).as("the rate allows 500").isGreaterThan(400);
    assertThat(trade.refusals).isNotEmpty().last().asString().contains("rate or the limit");
    trade.expectAllToCommit();
  }

  @Test
  void onlyPurchasesFromTheFirstTwoSecondsOfAStandbysOutageTimeOut() {
    var region = Region.archived(4, new Region.Outside(), _ -> {});
    var trade = new Trade(region.fleet, ServiceSettings.of(SHOP));
    trade.offer("buy", 20, 2_000);
    region.store.setFull(true);
    trade.offer("buy", 20, 15_000);
    region.store.setFull(false);
    trade.offer("buy", 20, 2_000);
    trade.fleet.awaitThat("all have ended", () -> trade.open == 0);
    assertThat(trade.refusals).isNotEmpty().allMatch(it -> it.contains("not advancing"));
    // Those that are still waiting when it ends are let in at once, and must not time out either.
    assertThat(trade.abortedSubmittedAt).allMatch(millis -> millis < 4_000);
  }

  /** Clients, and a service that says 202 and posts its answers. Times count from its creation. */
  private static final class Trade {
    private record Ack(long atMillis, long waitMillis) {}

    /** From the service to a node and back. */
    private static final long ROUND_TRIP_MILLIS = 10;

    final Fleet fleet;
    final List<String> refusals = new ArrayList<>();
    final List<Long> abortedSubmittedAt = new ArrayList<>();
    LongSupplier serviceMillis = () -> 50;
    int connections = Integer.MAX_VALUE;
    int open;
    long slowestAcceptanceMillis;
    long posts;
    long postingMillis;

    private final long zero;
    private final Queue<String> readyTokens = new ArrayDeque<>();
    private final Map<String, Long> lastReadyAt = new HashMap<>();
    private final List<Ack> acks = new ArrayList<>();
    private int busyConnections;
    private int ids;

    Trade(Fleet fleet, ServiceSettings settings) {
      this.fleet = fleet;
      fleet.services = loop -> (post, then) -> loop.after(1, () -> accept(post, then));
      Outcome<Admin.Deployed> deployed =
          fleet.await(then -> fleet.admin("n1").deploy(JAR, settings, then));
      assertThat(deployed).isInstanceOf(Outcome.Done.class);
      zero = fleet.scheduler.millis();
    }

    void offer(String type, int perSecond, long millis) {
      for (int i = 0; i < perSecond * millis / 1_000; i++) {
        fleet.scheduler.after(fleet.random.nextLong(millis), () -> start(type));
      }
      fleet.scheduler.runFor(millis);
    }

    int commitsSince(long millis) {
      return (int) acks.stream().filter(it -> it.atMillis >= millis).count();
    }

    long slowestAckSince(long millis) {
      var recent = acks.stream().filter(it -> it.atMillis >= millis);
      return recent.mapToLong(Ack::waitMillis).max().orElseThrow();
    }

    void expectAnotherTypeToGetInAtOnce() {
      long since = now();
      Outcome<Status> started =
          fleet.await(then -> visit(it -> it.start("other", "note", EMPTY, "", then)));
      assertThat(started).isInstanceOf(Outcome.Done.class);
      assertThat(now() - since).isLessThan(50);
    }

    /** Expects that trade at this rate soon waits neither to get in nor for its acks. */
    void expectCalm(int perSecond) {
      offer("buy", perSecond, 3_000);
      int refused = refusals.size();
      long since = now();
      slowestAcceptanceMillis = 0;
      offer("buy", perSecond, 2_000);
      assertThat(refusals).hasSize(refused);
      assertThat(slowestAcceptanceMillis).isLessThan(50);
      assertThat(slowestAckSince(since)).isLessThan(50);
    }

    void expectAllToCommit() {
      fleet.awaitThat("all have ended", () -> open == 0);
      assertThat(abortedSubmittedAt).isEmpty();
    }

    private long now() {
      return fleet.scheduler.millis() - zero;
    }

    private void start(String type) {
      open++;
      submit("p" + ids++, type, now());
    }

    private void submit(String id, String type, long since) {
      Consumer<Outcome<Status>> then =
          outcome -> {
            if (outcome instanceof Outcome.Refused<Status>(_, var detail)) {
              refusals.add(detail);
              open--;
            } else if (outcome instanceof Outcome.Unknown) {
              submit(id, type, since);
            } else {
              slowestAcceptanceMillis = Math.max(slowestAcceptanceMillis, now() - since);
              visit(it -> it.status(id, 60_000, ended -> onEnded(id, since, ended)));
            }
          };
      visit(it -> it.start(id, type, EMPTY, "", then));
    }

    private void onEnded(String id, long submittedAt, Outcome<Status> outcome) {
      open--;
      if (((Outcome.Done<Status>) outcome).value().getEnding().getCommitted()) {
        acks.add(new Ack(now(), now() - lastReadyAt.get(id)));
      } else {
        abortedSubmittedAt.add(submittedAt);
      }
    }

    private void accept(CallTransport.Post call, Consumer<CallTransport.Result> respond) {
      respond.accept(new CallTransport.Responded(202, ByteString.EMPTY));
      fleet.scheduler.after(
          serviceMillis.getAsLong(),
          () -> {
            lastReadyAt.put(call.workflow(), now());
            readyTokens.add(call.replyToken());
            postMore();
          });
    }

    private void postMore() {
      while (busyConnections < connections && !readyTokens.isEmpty()) {
        busyConnections++;
        var token = readyTokens.remove();
        long since = now();
        Runnable free =
            () -> {
              posts++;
              postingMillis += now() - since;
              busyConnections--;
              postMore();
            };
        visit(
            it -> it.reply(token, 200, EMPTY, _ -> fleet.scheduler.after(ROUND_TRIP_MILLIS, free)));
      }
    }

    private void visit(Consumer<ClientService> request) {
      var node = fleet.node("n" + fleet.random.nextInt(1, 4));
      int lane = fleet.random.nextInt(node.loops().size());
      node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService()));
    }
  }
}
