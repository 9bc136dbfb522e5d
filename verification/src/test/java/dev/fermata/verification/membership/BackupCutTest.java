package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Seal;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.verification.known.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts a backup through commits, cancels and chains of workflows that are all in flight, in virtual
 * time. Real processes seldom meet the races that lie within a millisecond of the position.
 */
class BackupCutTest {
  private static final int SHARDS = 3;
  private static final int PAYERS = 16;
  private static final int ACCOUNTS = 6;
  private static final int COINS = 10_000;
  private static final int RELAYS = 8;
  private static final int LEGS = 20;
  private static final ByteString JAR = Program.pack(List.of(Waiting.class));

  private static final ByteString IDLERS = Program.pack(List.of(Napper.class, Tally.class));

  private final Map<String, Ending> endings = new LinkedHashMap<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final List<String> callsAfterTheRestore = new ArrayList<>();
  private Fleet old;
  private Fleet restored;
  private Manifest manifest;
  private boolean trading = true;
  private int payments;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theRestoredClusterHasExactlyTheCommitsBelowThePosition(int seed) {
    old = Fleet.founded(seed, 3, SHARDS, 3);
    trade();
    var known = List.copyOf(endings.keySet());
    backUp();
    trading = false;
    old.awaitThat("every payment has ended", () -> endings.size() == payments);
    restore(seed);

    var paid = endings.keySet().stream().filter(id -> judge(id, known.contains(id))).toList();
    assertThat(rows("receipts").stream().map(Row::getKey))
        .containsExactlyInAnyOrderElementsOf(paid);
    assertThat(rows("receipts")).allMatch(receipt -> receipt.getCount() == 1);
    assertThat(rows("coins").stream().mapToLong(Row::getCount).sum()).isEqualTo(ACCOUNTS * COINS);
    assertThat(rows("legs")).hasSize(RELAYS * LEGS).allMatch(leg -> leg.getCount() == 1);
  }

  @Test
  void aSplitThatWaitsForRoomIsShownAndHoldsUpNoBackup() {
    old = Fleet.founded(1, 3, SHARDS, 3);
    var tuple = "{\"text\":\"%s\"}".formatted("x".repeat(20_000));
    IntStream.range(0, 30).forEach(key -> change("put", "tuple", key, tuple));
    old.scheduler.runFor(10_000);
    var disk = old.machines.get("n2").disk;
    disk.setCapacityBytes(disk.usedBytes() * 21 / 20);
    this.<Integer>done(old, then -> old.admin("n1").reshard(2 * SHARDS, then));
    old.scheduler.runFor(10_000);
    assertThat(old.overview().splitLacksRoomOn()).containsExactly("n2");

    backUp();
    restore(1);

    assertThat(rows("big")).hasSize(30);
  }

  @Test
  void aShardThatHasSplitGivesNoImageUntilTheViewHasItsOtherHalf() {
    old = Fleet.founded(1, 3, 1, 3);
    var control = old.overview().sequencer().leader();
    old.dropped = (_, packet) -> packet.getRequest().getControl().hasServingShards();
    this.<Integer>done(old, then -> old.admin("n1").reshard(2, then));
    old.scheduler.runFor(10_000);
    assertThat(step(old, on(0).setDescribe(true)).getManifest().getShards()).isOne();

    Outcome<BackupResponse> opened =
        old.await(then -> old.admin(control).backup(on(0).setOpen(1).build(), then));

    assertThat(opened.toString()).contains("it has just split");
  }

  @Test
  void aSealedImageOutlastsItsLeaderAndAnyAmountOfChange() {
    old = Fleet.founded(1, 3, 1, 3);
    var tuple = "{\"text\":\"%s\"}".formatted("x".repeat(900_000));
    IntStream.range(0, 80).forEach(key -> change("put", "tuple", key, tuple));
    var image = step(old, on(0).setOpen(1));
    manifest = step(old, on(0).setDescribe(true)).getManifest();
    var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
    step(old, on(0).setSeal(seal.setImage(image.getImage())));

    IntStream.range(0, 80).forEach(key -> change("take", "match", key, "{}"));
    old.<Boolean>await(then -> old.admin(image.getNode()).handOverLeads(() -> then.accept(true)));
    assertThat(old.overview().shards().getFirst().leader()).isNotEqualTo(image.getNode());
    fetch(0, image);
    assertThat(pieces.stream().mapToLong(Piece::getSerializedSize).sum())
        .isGreaterThan(80L * 900_000);
  }

  /** Its worker has its position, and the append that says so is held up until after the backup. */
  @ParameterizedTest
  @CsvSource({"nap, false", "nap, true", "glance, false"})
  void aWorkflowThatChangesNoTupleDoesNotEndBelowABackupThatLacksIt(
      String type, boolean leadsMove) {
    var elsewhere = new HomePolicy(Duration.ofDays(1), Duration.ofDays(1), true);
    old = new Fleet(1, 3, new Shard.Settings(elsewhere));
    assertThat(old.found("n1", SHARDS, 3)).isInstanceOf(Outcome.Done.class);
    old.awaitRest();
    this.<Admin.Deployed>done(old, then -> old.admin("n1").deploy(IDLERS, Map.of(), then));
    var held = new ArrayList<Ending>();
    old.dropped =
        (_, packet) -> {
          var append = packet.getRequest().getHome().getAppend();
          return append.getEnding().hasPosition() && held.add(append.getEnding());
        };
    var input = json("{%s}", type.equals("nap") ? "'seconds':0" : "");
    this.<Status>done(old, then -> clientService(old).start("idle", type, input, "", then));
    old.awaitThat("it has a position", () -> !held.isEmpty());

    backUp();
    if (leadsMove) {
      old.<Boolean>await(then -> old.admin(homeOf("idle")).handOverLeads(() -> then.accept(true)));
    }
    old.dropped = (_, _) -> false;
    old.scheduler.runFor(10_000);
    Status acknowledged = done(old, then -> clientService(old).status("idle", 0, then));
    endings.put("idle", acknowledged.getEnding());
    restore(1);

    assertThat(acknowledged.getEnding().getCommitted()).isTrue();
    assertThat(judge("idle", true)).isTrue();
  }

  /** The order and the workflow lie on different shards, and nothing else happens at the home. */
  @ParameterizedTest
  @CsvSource({"peek, false", "peek, true", "take, false", "take, true"})
  void aBackupHasNothingThatAWorkflowDidOnSeeingALaterCommit(String type, boolean leadsMove) {
    old = Fleet.founded(1, 3, SHARDS, 3);
    var jar = Program.pack(List.of(Receipts.class));
    var bank = Map.of("bank", "http://bank");
    this.<Admin.Deployed>done(old, then -> old.admin("n1").deploy(jar, bank, then));
    var router = old.node("n1").lane(0).router();
    var names = IntStream.range(0, 100).mapToObj(i -> "name" + i).toList();
    var key = names.stream().filter(it -> router.shardOf(it) == 0).findFirst().orElseThrow();
    var buyer = names.stream().filter(it -> router.homeOf(it) == 1).findFirst().orElseThrow();
    var input = json("{'key':'%s'}", key);
    this.<Status>done(old, then -> clientService(old).start(buyer, type, input, "", then));

    var images = open();
    seal(0, images);
    var order =
        json("{'put':[{'channel':'orders','key':'%s','tuple':%s}]}", key, input.toStringUtf8());
    this.<Status>done(old, then -> clientService(old).transact(key, order, then));
    if (leadsMove) {
      old.<Boolean>await(then -> old.admin(homeOf(key)).handOverLeads(() -> then.accept(true)));
    }
    old.scheduler.runFor(3_000);
    Status before = done(old, then -> clientService(old).status(buyer, 0, then));
    IntStream.range(1, SHARDS).forEach(shard -> seal(shard, images));
    fetch(images);
    restore(1);
    Status after = done(restored, then -> clientService(restored).status(buyer, 0, then));

    assertThat(before.getReport().getLabelsList()).hasSize(1);
    assertThat(rows("orders")).isEmpty();
    assertThat(callsAfterTheRestore).isEmpty();
    assertThat(after.getReport().getLabelsList()).isEmpty();
    assertThat(rows("receipts")).isEmpty();
  }

  /** A start fetches a position, to learn of deploys. That tells its home of the backup's. */
  @Test
  void norAWorkflowWhoseClientHadSeenALaterCommit() {
    var input = json("{'seconds':3600}");
    assertLacksWhatFollowsALaterCommit(
        (clients, id) -> this.<Status>done(old, then -> clients.start(id, "nap", input, "", then)));
  }

  @Test
  @KnownBug(number = 4003, failsWith = "what follows a commit that the backup lacks")
  void norSuchAClientsTransaction() {
    assertLacksWhatFollowsALaterCommit(
        (clients, id) -> {
          var receipt = json("{'put':[{'channel':'receipts','key':'%s','tuple':{}}]}", id);
          this.<Status>done(old, then -> clients.transact(id, receipt, then));
        });
  }

  /** The client sees an order on one node, and then goes to one that has heard of no position. */
  private void assertLacksWhatFollowsALaterCommit(BiConsumer<ClientService, String> follow) {
    old = Fleet.founded(1, 3, SHARDS, 3);
    this.<Admin.Deployed>done(old, then -> old.admin("n1").deploy(IDLERS, Map.of(), then));
    var router = old.node("n1").lane(0).router();
    var names =
        IntStream.range(0, 100)
            .mapToObj(i -> "name" + i)
            .filter(it -> router.shardOf(it) == router.homeOf(it))
            .toList();
    var informed = List.of("n1", old.overview().sequencer().leader());
    var id = names.stream().filter(it -> !informed.contains(homeOf(it))).findFirst().orElseThrow();
    var home = homeOf(id);
    var key = names.stream().filter(it -> !homeOf(it).equals(home)).findFirst().orElseThrow();
    int shard = router.shardOf(key);
    var seller = old.node(homeOf(key)).lane(0).clientService();

    var images = open();
    seal(shard, images);
    var order = json("{'put':[{'channel':'orders','key':'%s','tuple':{}}]}", key);
    Status ordered = done(old, then -> seller.transact(key, order, then));
    follow.accept(old.node(home).lane(0).clientService(), id);
    IntStream.range(0, SHARDS).filter(it -> it != shard).forEach(it -> seal(it, images));
    fetch(images);
    restore(1);
    Outcome<Status> found = restored.await(then -> clientService(restored).status(id, 0, then));

    assertThat(ordered.getEnding().getCommitted()).isTrue();
    assertThat(rows("orders")).isEmpty();
    assertThat(found)
        .as("what follows a commit that the backup lacks")
        .isInstanceOf(Outcome.Refused.class);
  }

  private String homeOf(String id) {
    return old.overview().shards().get(old.node("n1").lane(0).router().shardOf(id)).leader();
  }

  private void change(String verb, String field, int key, String value) {
    var request =
        "{\"%s\":[{\"channel\":\"big\",\"key\":\"k%d\",\"%s\":%s}]}"
            .formatted(verb, key, field, value);
    this.<Status>done(
        old,
        then -> clientService(old).transact(verb + key, ByteString.copyFromUtf8(request), then));
  }

  /** Says whether the payment is committed in the restored cluster. */
  private boolean judge(String id, boolean beganBefore) {
    var before = endings.get(id);
    var cut = manifest.getOrigin().getPosition();
    boolean below = before.getCommitted() && SerialOrder.isBefore(before.getPosition(), cut);
    Outcome<Status> found = restored.await(then -> clientService(restored).status(id, 0, then));
    if (!(found instanceof Outcome.Done<Status>(var status))) {
      assertThat(below || beganBefore).as("%s is missing", id).isFalse();
      return false;
    }
    var after = status.getEnding();
    assertThat(status.hasEnding()).as("%s has ended", id).isTrue();
    if (below) {
      assertThat(after).as(id).isEqualTo(before);
    } else if (before.getCommitted() || after.getCommitted()) {
      assertThat(SerialOrder.isBefore(cut, after.getPosition())).as("%s ran again", id).isTrue();
    }
    return after.getCommitted();
  }

  private void trade() {
    this.<Admin.Deployed>done(old, then -> old.admin("n1").deploy(JAR, Map.of(), then));
    for (int account = 0; account < ACCOUNTS; account++) {
      var id = "mint" + account;
      var mint =
          json("{'put':[{'channel':'coins','key':'a%d','tuple':{},'count':%d}]}", account, COINS);
      this.<Status>done(old, then -> clientService(old).transact(id, mint, then));
    }
    IntStream.range(0, PAYERS).forEach(_ -> pay());
    for (int relay = 0; relay < RELAYS; relay++) {
      var id = "relay" + relay;
      var input = json("{'key':'%s','left':%d}", id, LEGS - 1);
      this.<Status>done(old, then -> clientService(old).start(id, "relay", input, "", then));
    }
    old.loss = old.random.nextBoolean() ? 0 : 0.003;
  }

  private void pay() {
    var id = "payment" + payments++;
    var payment =
        json(
            """
            {'take':[{'channel':'coins','key':'a%d','match':{}}],
             'put':[{'channel':'coins','key':'a%d','tuple':{}},
                    {'channel':'receipts','key':'%s','tuple':{}}]}""",
            old.random.nextInt(ACCOUNTS), old.random.nextInt(ACCOUNTS), id);
    clientService(old).transact(id, payment, outcome -> paid(id, outcome));
    if (old.random.nextInt(3) == 0) {
      old.scheduler.afterMicros(
          old.random.nextLong(12_000), () -> clientService(old).cancel(id, _ -> {}));
    }
  }

  private void paid(String id, Outcome<Status> outcome) {
    if (outcome instanceof Outcome.Done<Status>(var status)) {
      endings.put(id, status.getEnding());
    } else {
      clientService(old)
          .status(
              id,
              5_000,
              later ->
                  endings.put(
                      id,
                      later instanceof Outcome.Done<Status>(var status)
                          ? status.getEnding()
                          : Ending.getDefaultInstance()));
    }
    if (trading) {
      old.scheduler.after(outcome instanceof Outcome.Done ? 0 : 100, this::pay);
    }
  }

  private void backUp() {
    var images = open();
    IntStream.range(0, SHARDS).forEach(shard -> seal(shard, images));
    fetch(images);
  }

  /** Opens a backup on every shard, and takes its position. */
  private List<BackupResponse> open() {
    var images = IntStream.range(0, SHARDS).mapToObj(s -> step(old, on(s).setOpen(1))).toList();
    manifest = step(old, on(0).setDescribe(true)).getManifest();
    return images;
  }

  private void seal(int shard, List<BackupResponse> images) {
    var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
    step(old, on(shard).setSeal(seal.setImage(images.get(shard).getImage())));
  }

  private void fetch(List<BackupResponse> images) {
    for (int shard = 0; shard < SHARDS; shard++) {
      fetch(shard, images.get(shard));
    }
  }

  private void fetch(int shard, BackupResponse image) {
    var fetch = Fetch.newBuilder().setImage(image.getImage());
    do {
      pieces.add(step(old, on(shard).setNode(image.getNode()).setFetch(fetch)).getPiece());
      fetch.setNumber(fetch.getNumber() + 1);
    } while (!pieces.getLast().getLast());
  }

  /** A node restarts in the middle of it. */
  private void restore(int seed) {
    restored = new Fleet(~seed, 3);
    restored.services = _ -> (post, _) -> callsAfterTheRestore.add(post.operation());
    var peers = Fleet.peers("n1", "n2", "n3");
    this.<String>done(
        restored,
        then -> restored.admin("n1").bootstrap(peers, SHARDS, 3, manifest.getOrigin(), then));
    restored.awaitRest();
    var interrupted = pieces.get(restored.random.nextInt(pieces.size()));
    for (var piece : pieces) {
      step(restored, on(piece.getShard()).setLoad(piece));
      if (piece.equals(interrupted)) {
        restored.scheduler.runFor(restored.random.nextInt(3_000));
        restored.kill("n2");
        restored.start("n2");
      }
    }
    step(restored, on(0).setFinish(manifest));
    restored.scheduler.runFor(8_000);
  }

  private List<Row> rows(String channel) {
    var pattern = Patterns.any(ChannelId.newBuilder().setName(channel).build());
    var query = List.of(Query.newBuilder().setPattern(pattern).setEveryKey(true).build());
    Snapshots.Reading reading =
        done(restored, then -> clientService(restored).read(query, Snapshots.MAX_ROWS, null, then));
    return reading.results().getFirst();
  }

  private BackupResponse step(Fleet fleet, BackupRequest.Builder step) {
    return done(fleet, then -> fleet.admin("n1").backup(step.build(), then));
  }

  private <T> T done(Fleet fleet, Consumer<Consumer<Outcome<T>>> request) {
    var outcome = fleet.await(request);
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }

  private static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  private static ClientService clientService(Fleet fleet) {
    return fleet.node("n" + (1 + fleet.random.nextInt(3))).lane(0).clientService();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  private static ByteString json(String format, Object... values) {
    return Json.canonical(ByteString.copyFromUtf8(format.formatted(values).replace('\'', '"')));
  }
}
