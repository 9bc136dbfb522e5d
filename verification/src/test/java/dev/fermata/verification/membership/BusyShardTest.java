package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A rush that all homes feed into one shard, beside other trade. No client names a flow. */
class BusyShardTest {
  private static final int NODES = 6;
  private static final int SHARDS = 12;
  private static final long MICROS_PER_TASK = 400;
  private static final long APPROVAL_MILLIS = 1_000;
  private static final long CALM_MILLIS = 2_000;
  private static final long RUSH_MILLIS = 10_000;
  private static final long SETTLING_MILLIS = 8_000;

  /** In purchases a second. */
  private static final int OTHERS = 50;

  private static final int RUSH = 600;
  private static final int BUSY_SHARD = 3;

  private final Fleet fleet = Fleet.founded(1, NODES, SHARDS, 3);
  private final List<String> keys = IntStream.range(0, 600).mapToObj(i -> "k" + i).toList();
  private final List<String> ofTheShard = keys.stream().filter(this::isOfTheShard).toList();
  private final Map<String, Purchase> purchases = new HashMap<>();
  private long zero;
  private int open;

  private static final class Purchase {
    boolean isOfTheRush;
    boolean needsTheShard;
    long calledAt;
    long ackedAt = Long.MAX_VALUE;
    boolean refused;

    long waitMillis() {
      return ackedAt - calledAt - APPROVAL_MILLIS;
    }
  }

  /** Without back-pressure, nine in ten of the rush got in, and their commits took up to 13 s. */
  @Test
  void aRushForOneItemIsRefusedAndKeepsNoOtherBuyerOut() {
    trade(ofTheShard::getFirst, () -> any(keys));

    assertThat(those(it -> it.isOfTheRush && it.refused)).hasSizeGreaterThan(RUSH * 4);
    assertThat(those(it -> !it.isOfTheRush && it.refused && !it.needsTheShard)).isEmpty();
    expectShortWaitsAndLittleLoss();
  }

  @Test
  void aRushOfBuyersWhoseShardOnlyTheLastStepShowsBuildsNoQueueThere() {
    trade(() -> any(keys), () -> any(ofTheShard));

    expectShortWaitsAndLittleLoss();
  }

  /** As when another team's programs keep blocking its lane. */
  @Test
  void aShardThatIsLateWhateverItsLoadHoldsNoStartBack() {
    var leader = fleet.view().getGroups(Groups.ofShard(BUSY_SHARD)).getPreferredLeader();
    open();
    for (var loop : fleet.node(leader).loops()) {
      for (long at = 0; at < CALM_MILLIS + RUSH_MILLIS; at += 60) {
        fleet.scheduler.after(at, loop::pause);
        fleet.scheduler.after(at + 20, loop::resume);
      }
      loop.setLagMillis(20);
    }
    offer(false, 2 * OTHERS, 0, () -> any(keys), () -> any(keys));
    fleet.awaitThat("all end", () -> open == 0);

    assertThat(those(it -> it.refused)).isEmpty();
    assertThat(now()).isLessThan(CALM_MILLIS + RUSH_MILLIS + 2 * APPROVAL_MILLIS);
  }

  /** The shard can commit well over a hundred a second. */
  private void expectShortWaitsAndLittleLoss() {
    var accepted = those(it -> !it.refused);
    assertThat(accepted).hasSizeGreaterThan((int) (100 * RUSH_MILLIS / 1_000));
    assertThat(accepted.stream().mapToLong(Purchase::waitMillis).max().orElseThrow())
        .isLessThan(2_500);
    var later = those(it -> !it.refused && it.calledAt > SETTLING_MILLIS);
    assertThat(later.stream().filter(it -> it.waitMillis() > 800).count())
        .isLessThan(later.size() / 100);
  }

  private void trade(Supplier<String> item, Supplier<String> buyer) {
    open();
    offer(false, OTHERS, 0, () -> any(keys), () -> any(keys));
    offer(true, RUSH, CALM_MILLIS, item, buyer);
    fleet.scheduler.runFor(CALM_MILLIS + RUSH_MILLIS);
    fleet.awaitThat("all end", () -> open == 0);
  }

  private List<Purchase> those(Predicate<Purchase> which) {
    return purchases.values().stream().filter(which).toList();
  }

  private String any(List<String> among) {
    return among.get(fleet.random.nextInt(among.size()));
  }

  private void open() {
    fleet.services = loop -> (post, then) -> approve(loop, post, then);
    var jar = Program.pack(List.of(Selling.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("shop", "http://shop"), then));
    var puts =
        keys.stream()
            .map("{'channel':'stock','key':'%s','tuple':{},'count':1000000}"::formatted)
            .collect(Collectors.joining(",", "{'put':[", "]}"));
    Outcome<Status> stocked =
        fleet.await(then -> visit(it -> it.transact("stock", json(puts), then)));
    assertThat(stocked).isInstanceOf(Outcome.Done.class);
    for (var machine : fleet.machines.values()) {
      machine.process.loops().forEach(loop -> loop.slowDown(MICROS_PER_TASK));
    }
    zero = fleet.scheduler.millis();
  }

  private void offer(
      boolean isRush, int perSecond, long from, Supplier<String> items, Supplier<String> buyers) {
    long millis = CALM_MILLIS + RUSH_MILLIS - from;
    for (int i = 0; i < perSecond * millis / 1_000; i++) {
      var id = "p" + purchases.size();
      var item = items.get();
      var input = json("{'buyer':'%s','item':'%s'}".formatted(buyers.get(), item));
      var purchase = new Purchase();
      purchase.isOfTheRush = isRush;
      purchase.needsTheShard = isOfTheShard(id) || isOfTheShard(item);
      purchases.put(id, purchase);
      open++;
      fleet.scheduler.after(
          from + fleet.random.nextLong(millis), () -> submit(id, purchase, input));
    }
  }

  private boolean isOfTheShard(String keyOrId) {
    return fleet.node("n1").lane(0).router().shardOf(keyOrId) == BUSY_SHARD;
  }

  private void submit(String id, Purchase purchase, ByteString input) {
    Consumer<Outcome<Status>> then =
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            visit(it -> it.status(id, 60_000, ended -> onEnded(purchase, ended)));
          } else if (outcome instanceof Outcome.Unknown) {
            submit(id, purchase, input);
          } else {
            purchase.refused = true;
            open--;
          }
        };
    visit(it -> it.start(id, "sell", input, "", then));
  }

  private void onEnded(Purchase purchase, Outcome<Status> outcome) {
    assertThat(((Outcome.Done<Status>) outcome).value().getEnding().getCommitted()).isTrue();
    purchase.ackedAt = now();
    open--;
  }

  private void approve(Loop loop, CallTransport.Post post, Consumer<CallTransport.Result> then) {
    purchases.get(post.workflow()).calledAt = now();
    loop.after(APPROVAL_MILLIS, () -> then.accept(new CallTransport.Responded(200, json("{}"))));
  }

  private void visit(Consumer<ClientService> request) {
    var node = fleet.node("n" + fleet.random.nextInt(1, NODES + 1));
    int lane = fleet.random.nextInt(node.loops().size());
    node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService()));
  }

  private long now() {
    return fleet.scheduler.millis() - zero;
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
