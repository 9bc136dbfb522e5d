package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.control.ViewConverter;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Grants;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.core.view.Stamps;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.triggers.Triggers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants and namespaces against late views, failures, splits and a promotion. */
class GrantRacesTest {
  private static final Namespace SHOP = Namespace.named("shop");
  private static final String BINS = Namespace.named("warehouse").stored("bins");
  private static final Grant ALL = new Grant(BINS, SHOP, List.of(Right.values()));
  private static final String IN_BINS = "'channel': 'bins', 'namespace': 'warehouse'";
  private static final ByteString PUT =
      json("{'put': [{%s, 'key': 'a', 'tuple': {'seconds': 0}}]}");
  private static final ByteString TAKE = json("{'take': [{%s, 'key': 'a'}]}");
  private static final Json CONSUMER =
      Json.parse(json("{'kind': 'consumer', 'type': 'errand', %s}"));

  private final Region.Outside outside = new Region.Outside();
  private final Region region = Region.archived(1, outside, _ -> {});
  private final Fleet fleet = region.fleet;

  @Test
  void anAttemptThatIsOpenAtARevocationFinishes() {
    change(false);
    var outcome = revokeDuring(PUT, packet -> packet.getRequest().getSpace().hasPrepare());
    assertThat(outcome.getEnding().getCommitted()).isTrue();
    assertThat(transact("n1", Namespace.localName(outcome.getWorkflow()), PUT))
        .as("its repeat")
        .isInstanceOf(Outcome.Done.class);
    fleet.machines.keySet().forEach(node -> assertForbidden(transact(node, "later", PUT)));
  }

  @Test
  void aTransactionThatIsStillReadingAtARevocationAborts() {
    change(false);
    IntStream.range(0, 20).forEach(i -> transact("n1", "stock-" + i, PUT));
    var outcome = revokeDuring(TAKE, packet -> packet.getRequest().getSpace().hasFind());
    assertThat(outcome.getEnding().getReason()).isEqualTo("forbidden");
  }

  /** Holds such packets back until the grant is gone. Only some ids need the network for them. */
  private Status revokeDuring(ByteString transaction, Predicate<Packet> step) {
    var reached = new AtomicBoolean();
    var outcomes = new ArrayList<Outcome<Status>>();
    fleet.observer = packet -> reached.compareAndSet(false, step.test(packet));
    fleet.dropped = (_, packet) -> step.test(packet);
    for (int i = 0; !reached.get(); i++) {
      assertThat(i).isLessThan(20);
      outcomes.clear();
      clients("n1").transact(SHOP.stored("racer-" + i), transaction, outcomes::add);
      fleet.scheduler.runUntil(() -> reached.get() || !outcomes.isEmpty(), 60_000);
    }
    change(true);
    fleet.dropped = (_, _) -> false;
    fleet.awaitThat("it has ended", () -> !outcomes.isEmpty());
    return ((Outcome.Done<Status>) outcomes.getFirst()).value();
  }

  @Test
  void aNodeThatHasMissedAGrantFetchesItBeforeItRefuses() {
    var node = changeBehindTheBackOfANode(false);
    assertThat(transact(node, "put", PUT)).isInstanceOf(Outcome.Done.class);
    assertThat(region.rows(BINS)).containsEntry("a", 1L);
  }

  @Test
  void aNodeThatHasMissedARevocationFetchesItBeforeItAllows() {
    change(false);
    assertForbidden(transact(changeBehindTheBackOfANode(true), "put", PUT));
  }

  /** It wakes before its network does, and for a moment takes itself for the leader. */
  @Test
  void soDoesASuspendedLeaderOfTheControlGroup() {
    revokeDuringASuspension(fleet.overview().sequencer().leader(), false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void andANodeWhoseClockStoodStill(String node) {
    revokeDuringASuspension(node, true);
  }

  private void revokeDuringASuspension(String node, boolean clockStops) {
    change(false);
    assertThat(transact(node, "put", PUT)).isInstanceOf(Outcome.Done.class);
    long pausedAt = fleet.scheduler.millis();
    var other = fleet.admin(node.equals("n1") ? "n2" : "n1");
    fleet.cutOff.add(node);
    fleet.node(node).loops().forEach(MemoryLoop::pause);
    region.<Grant>done(then -> other.grant(ALL, true, Stamps.NONE, then));
    long stood = clockStops ? fleet.scheduler.millis() - pausedAt : 0;
    fleet.node(node).loops().forEach(loop -> loop.wakeAfter(stood));

    var allowed = new ArrayList<Integer>();
    for (int millis = 0; millis < 3_000; millis += 20) {
      int at = millis;
      clients(node).grants().read(SHOP, Stream.of(BINS), _ -> allowed.add(at), _ -> {});
      fleet.scheduler.runFor(20);
    }
    assertThat(allowed).isEmpty();
  }

  private String changeBehindTheBackOfANode(boolean revoke) {
    var node = "n1".equals(fleet.overview().sequencer().leader()) ? "n2" : "n1";
    var before = fleet.view().getGrantsMap();
    fleet.cutOff.add(node);
    change(revoke);
    fleet.cutOff.clear();
    assertThat(fleet.node(node).view().getGrantsMap()).isEqualTo(before);
    return node;
  }

  @Test
  void aLongPollBringsNothingFromAfterARevocation() {
    change(false);
    var pages = new ArrayList<Outcome<ChangeFeed.Page>>();
    var poll = new ChangeFeed.Request(BINS, Position.getDefaultInstance(), 10, 60_000);
    var clients = clients("n1");
    clients
        .grants()
        .<ChangeFeed.Page>read(SHOP, Stream.of(BINS), it -> clients.changes(poll, it), pages::add);
    change(true);
    assertThat(pages).isEmpty();

    region.<Status>done(then -> clients.transact(Namespace.of(BINS).stored("secret"), PUT, then));
    fleet.awaitThat("the poll ends", () -> !pages.isEmpty());
    assertForbidden(pages.getFirst());
  }

  @Test
  void aLateGrantDoesNotUndoARevocation() {
    Stamp early = region.done(region.admin()::newStamp);
    Stamp late = region.done(region.admin()::newStamp);
    region.<Grant>done(then -> region.admin().grant(ALL, true, late, then));
    Outcome<Grant> outcome = fleet.await(then -> region.admin().grant(ALL, false, early, then));
    assertThat(outcome).isEqualTo(Stamps.overtaken());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItAfterAPromotionOrARestore(boolean promotes) {
    Stamp early = region.done(region.admin()::newStamp);
    Stamp late = region.done(region.admin()::newStamp);
    var services = ServiceSettings.of(Map.of("bank", "http://own", "shop", "http://own"));
    region.<Grant>done(then -> region.admin().grant(ALL, true, late, then));
    region.<Admin.Deployed>done(
        then -> region.admin().deploy(SHOP, Region.JAR, services, Set.of(), late, then));
    region.awaitCuts();

    var standby = Region.standby(2, outside);
    var heir = promotes ? standby.promoted() : standby.restored();

    Outcome<Grant> grant = heir.fleet.await(then -> heir.admin().grant(ALL, false, early, then));
    assertThat(grant).isEqualTo(Stamps.overtaken());
    Outcome<Admin.Deployed> deploy =
        heir.fleet.await(
            then -> heir.admin().deploy(SHOP, Region.JAR, services, Set.of(), early, then));
    assertThat(deploy).isEqualTo(Stamps.overtaken());
    Stamp fresh = heir.done(heir.admin()::newStamp);
    heir.<Grant>done(then -> heir.admin().grant(ALL, false, fresh, then));
  }

  /** Nothing shows what operators had changed, so no request counts as the first. */
  @Test
  void norAfterTheRestoreOfABackupWithoutStamps() {
    Stamp late = region.done(region.admin()::newStamp);
    region.<Grant>done(then -> region.admin().grant(ALL, true, late, then));
    region.awaitCuts();
    var heir = Region.standby(2, outside);
    var cut = heir.archive.restorable(heir.archive.latest()).toBuilder();
    cut.getManifestBuilder().clearStamps();
    heir.fleet.<Boolean>await(
        then ->
            heir.loader.restore(cut.build(), Piece.getDefaultInstance(), () -> then.accept(true)));

    Stamp undated = heir.done(then -> heir.admin().stamp(Stamps.NONE, then));
    Outcome<Grant> retry = heir.fleet.await(then -> heir.admin().grant(ALL, false, undated, then));

    assertThat(retry).isEqualTo(Stamps.overtaken());
    Stamp fresh = heir.done(heir.admin()::newStamp);
    heir.<Grant>done(then -> heir.admin().grant(ALL, false, fresh, then));
  }

  @Test
  void norAfterTheUpgradeOfAClusterThatAnEarlierReleaseHasRestored() {
    region.awaitCuts();
    var heir = Region.standby(2, outside).restored();
    var stored = heir.fleet.view().toBuilder().clearStamps().setFormat(10).build();
    Stamp undated = heir.done(then -> heir.admin().stamp(Stamps.NONE, then));
    Stamp fresh = heir.done(heir.admin()::newStamp);
    var grant = ControlRequest.newBuilder().setGrant(ALL.asChange(false));

    var view = ViewConverter.convert(stored);

    assertThat(Stamps.isOvertaken(view, Stamps.on(grant.clone(), undated).build())).isTrue();
    assertThat(Stamps.isOvertaken(view, Stamps.on(grant.clone(), fresh).build())).isFalse();
  }

  @Test
  void manyGrantsOvertakeOnlyTheRequestsOfTheirOwnNamespace() {
    Stamp early = region.done(region.admin()::newStamp);
    for (int i = 0; i < 100; i++) {
      var another = new Grant(BINS + i, SHOP, ALL.rights());
      Stamp later = region.done(region.admin()::newStamp);
      region.<Grant>done(then -> region.admin().grant(another, false, later, then));
    }

    var shops = new Grant(SHOP.stored("tills"), Namespace.DEFAULT, ALL.rights());
    region.<Grant>done(then -> region.admin().grant(shops, false, early, then));
    var forgotten = new Grant(BINS + 0, SHOP, ALL.rights());
    Outcome<Grant> late = fleet.await(then -> region.admin().grant(forgotten, true, early, then));
    assertThat(late).isEqualTo(Stamps.overtaken());

    region.awaitCuts();
    var heir = Region.standby(2, outside).promoted();
    late = heir.fleet.await(then -> heir.admin().grant(forgotten, true, early, then));
    assertThat(late).as("after a promotion").isEqualTo(Stamps.overtaken());
  }

  @Test
  void aConsumerOfAGrantedChannelRunsInItsOwnNamespaceWhileItHasTheGrant() {
    deploy();
    var spec = Json.parse(json("{'kind': 'consumer', 'type': 'errand', %s}"));
    assertForbidden(fleet.<Outcome<Json>>await(then -> triggers().define("clerk", spec, then)));
    change(false);
    region.<Json>done(then -> triggers().define("clerk", spec, then));
    transact("n1", "first", PUT);
    fleet.awaitThat("it is consumed", () -> region.rows(BINS).isEmpty());
    assertThat(region.rows(SHOP.stored("done")).keySet())
        .singleElement()
        .asString()
        .startsWith("clerk#");
    assertThat(region.rows("done")).isEmpty();

    change(true);
    region.<Status>done(
        then -> clients("n1").transact(Namespace.of(BINS).stored("second"), PUT, then));
    fleet.awaitThat(
        "it says why it rests",
        () -> region.<Json>done(triggers()::list).toString().contains("no grant to take"));
    assertThat(region.rows(BINS)).containsEntry("a", 1L);
    change(false);
    fleet.awaitThat("it is consumed", () -> region.rows(BINS).isEmpty());
  }

  @Test
  void anExpiryMovesTuplesOfAGrantedChannelIntoItsOwnNamespace() {
    change(false);
    transact(
        "n1",
        "old",
        json("{'put': [{%s, 'key': 'a', 'tuple': {'until': '1999-01-01T00:00:00Z'}}]}"));
    var spec = Json.parse(json("{'kind': 'expiry', 'field': 'until', 'moveTo': 'scrap', %s}"));
    region.<Json>done(then -> triggers().define("sweeper", spec, then));
    fleet.awaitThat("it has expired", () -> region.rows(BINS).isEmpty());
    assertThat(region.rows(SHOP.stored("scrap"))).containsEntry("a", 1L);
  }

  @Test
  void consumersOfTwoNamespacesDoNotBothActOnATuple() {
    deploy();
    change(false);
    var second = new Grant(BINS, Namespace.DEFAULT, List.of(Right.values()));
    region.<Grant>done(then -> region.admin().grant(second, false, Stamps.NONE, then));
    var spec = Json.parse(json("{'kind': 'consumer', 'type': 'errand', %s}"));
    region.<Json>done(then -> triggers().define("c", spec, then));
    region.<Json>done(then -> triggers().in(Namespace.DEFAULT).define("c", spec, then));
    var slow = json("{'put': [{%s, 'key': 'a', 'tuple': {'seconds': 5}}]}");
    transact("n1", "first", slow);
    fleet.scheduler.runFor(20_000);
    region.<Grant>done(then -> region.admin().grant(second, true, Stamps.NONE, then));
    transact("n1", "second", slow);
    fleet.scheduler.runFor(20_000);

    assertThat(outside.posts.stream().filter(it -> it.once()).map(it -> it.baseUrl()))
        .containsExactly("http://bank", "http://own");
  }

  /** The old leader wakes in the middle of a look at the definitions, and runs what it finds. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 7, 9, 11})
  void norDoTheyIfBothAreDefinedDuringAFailover(int requestsBeforeIt) {
    deploy();
    change(false);
    changeForDefault(false);
    var idle = Json.parse(json("{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}"));
    region.<Json>done(then -> triggers().define("idle", idle, then));
    fleet.scheduler.runFor(2_999 - fleet.scheduler.millis() % 1_000); // It looks each second.
    var node = fleet.overview().shards().get(shardOfDefinitions()).leader();
    var requests = new AtomicInteger();
    fleet.dropped =
        (_, packet) -> packet.hasIncrement() && requests.incrementAndGet() >= requestsBeforeIt;
    fleet.scheduler.runUntil(() -> requests.get() >= requestsBeforeIt, 60_000);
    long pausedAt = fleet.scheduler.millis();
    fleet.cutOff.add(node);
    fleet.node(node).loops().forEach(MemoryLoop::pause);
    fleet.dropped = (_, _) -> false;

    var other = node.equals("n1") ? "n2" : "n1";
    var triggers = fleet.node(other).lane(0).triggers();
    region.<Json>done(then -> triggers.in(SHOP).define("c", CONSUMER, then));
    transact(other, "slow", json("{'put': [{%s, 'key': 'a', 'tuple': {'seconds': 30}}]}"));
    fleet.awaitThat("the later one has acted", () -> onceDeeds() == 1);
    region.<Json>done(then -> triggers.define("c", CONSUMER, then));
    long stood = fleet.scheduler.millis() - pausedAt;
    fleet.cutOff.clear();
    fleet.node(node).loops().forEach(loop -> loop.wakeAfter(stood));
    fleet.scheduler.runFor(20_000);

    assertThat(onceDeeds()).isOne();
  }

  /** Only the later consumer sees that the grant is gone, and its rounds are slow to commit. */
  @Test
  void norIfTheEarlierOneLosesItsGrantBetweenTwoRounds() {
    deploy();
    change(false);
    changeForDefault(false);
    region.<Json>done(then -> triggers().define("c", CONSUMER, then));
    region.<Json>done(then -> triggers().in(Namespace.DEFAULT).define("c", CONSUMER, then));
    var round = SHOP.stored("fermata.triggers#");
    for (int tuples = 1; tuples <= 30; tuples++) {
      fleet.scheduler.runFor(3_000 + 37 * tuples);
      fleet.dropped = (_, packet) -> packet.toByteString().toStringUtf8().contains(round);
      changeForDefault(true);
      transact("n1", "t" + tuples, json("{'put': [{%s, 'key': 'a', 'tuple': {'seconds': 5}}]}"));
      fleet.scheduler.runFor(100);
      changeForDefault(false);
      fleet.scheduler.runFor(1_500);
      fleet.dropped = (_, _) -> false;
      fleet.scheduler.runFor(8_000);

      assertThat(onceDeeds()).isEqualTo(tuples);
    }
  }

  private long onceDeeds() {
    return outside.posts.stream().filter(it -> it.once()).count();
  }

  private int shardOfDefinitions() {
    return ((Outcome.Done<Integer>) clients("n1").shardOf("")).value();
  }

  private void changeForDefault(boolean revoke) {
    var grant = new Grant(BINS, Namespace.DEFAULT, ALL.rights());
    region.<Grant>done(then -> region.admin().grant(grant, revoke, Stamps.NONE, then));
  }

  @Test
  void namespacesAndGrantsOutliveASplitAndAPromotion() {
    deploy();
    change(false);
    var ids = IntStream.range(0, 12).mapToObj(i -> "e" + i).toList();
    for (var id : ids) {
      region.start(id, 3_600);
      region.<Status>done(
          then -> region.submit(SHOP.stored(id), SHOP.stored("errand"), 3_600, then));
    }
    fleet.awaitThat(
        "it has split", () -> region.<Integer>done(then -> region.admin().reshard(4, then)) == 4);
    fleet.awaitRest();
    region.awaitCuts();

    var heir = Region.standby(2, outside).promoted();
    assertThat(Grants.all(heir.fleet.view())).containsExactly(ALL);
    for (var namespace : List.of(SHOP, Namespace.DEFAULT)) {
      var all =
          Browse.newBuilder().setNamespace(namespace.name()).setNewestFirst(true).setLimit(99);
      Page page =
          heir.done(then -> heir.fleet.node("n1").lane(0).inspector().list(all.build(), then));
      assertThat(page.workflows())
          .map(Status::getWorkflow)
          .containsExactlyInAnyOrderElementsOf(ids.stream().map(namespace::stored).toList());
    }
    assertThat(outside.posts)
        .isNotEmpty()
        .allMatch(post -> SHOP.owns(post.workflow()) == post.baseUrl().equals("http://own"));
  }

  private void deploy() {
    var services = ServiceSettings.of(Map.of("bank", "http://own", "shop", "http://own"));
    region.<Admin.Deployed>done(
        then -> region.admin().deploy(SHOP, Region.JAR, services, Set.of(), Stamps.NONE, then));
  }

  private void change(boolean revoke) {
    region.<Grant>done(then -> region.admin().grant(ALL, revoke, Stamps.NONE, then));
  }

  private Outcome<Status> transact(String node, String id, ByteString body) {
    return fleet.await(then -> clients(node).transact(SHOP.stored(id), body, then));
  }

  private ClientService clients(String node) {
    return fleet.node(node).lane(0).clientService();
  }

  private Triggers triggers() {
    return fleet.node("n1").lane(0).triggers().in(SHOP);
  }

  private static void assertForbidden(Outcome<?> outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, it -> assertThat(it.why()).isEqualTo(Outcome.Why.FORBIDDEN));
  }

  private static ByteString json(String template) {
    return ByteString.copyFromUtf8(template.replace("%s", IN_BINS).replace('\'', '"'));
  }
}
