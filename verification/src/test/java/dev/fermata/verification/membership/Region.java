package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryObjects;
import dev.fermata.verification.simulation.load.ArchiveLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** A cluster that runs {@link Errands}, and shares a store and its services with other regions. */
final class Region {
  static final ByteString JAR = Program.pack(List.of(Errands.class));

  /** What all regions share. */
  static final class Outside {
    final MemoryObjects.Bucket bucket = new MemoryObjects.Bucket();
    final NavigableMap<String, byte[]> objects = bucket.objects;
    final List<CallTransport.Post> posts = new ArrayList<>();

    /** The operation that gets no response. */
    String unanswered = "";

    /** Each region has a time of its own. This is that of the one which writes the archive. */
    LongSupplier clock = () -> 0;

    List<String> keysOf(String workflow, String operation) {
      return posts.stream()
          .filter(it -> it.workflow().equals(workflow) && it.operation().equals(operation))
          .map(CallTransport.Post::idempotencyKey)
          .toList();
    }
  }

  final Fleet fleet;
  final MemoryObjects store;
  final Archive archive;
  final ArchiveLoader loader;

  private final Outside outside;

  private Region(long seed, Outside outside) {
    this.outside = outside;
    var reached = new AtomicReference<MemoryObjects>();
    fleet = new Fleet(seed, 0, Shard.Settings.DEFAULT.withStores(loop -> reached.get().on(loop)));
    store = new MemoryObjects(fleet.scheduler, fleet.random, outside.bucket);
    reached.set(store);
    archive = new Archive(store);
    loader =
        new ArchiveLoader(
            archive, (step, then) -> admin().backup(step, it -> then.accept(valueOf(it))));
    var answer = new CallTransport.Responded(200, ByteString.copyFromUtf8("{}"));
    fleet.services =
        loop ->
            (post, then) -> {
              outside.posts.add(post);
              if (!post.operation().equals(outside.unanswered)) {
                loop.after(20, () -> then.accept(answer));
              }
            };
    // Its tests are about logs and copies, and expect no refusal for lack of memory.
    fleet.replication =
        dev.fermata.replication.host.Settings.TINY.withBacklogBytes(
            dev.fermata.replication.host.Settings.DEFAULT.backlogBytes());
    List.of("n1", "n2", "n3").forEach(fleet::add);
  }

  /** Its archive is a backup. */
  static Region backedUp(long seed, Outside outside) {
    return archived(seed, outside, it -> it.setMode(ArchiveSettings.Mode.BACKUP));
  }

  /** Its archive is a standby, unless the settings say otherwise. */
  static Region archived(long seed, Outside outside, Consumer<ArchiveSettings.Builder> settings) {
    var region = new Region(seed, outside);
    valueOf(region.fleet.found("n1", 2, 3));
    region.fleet.awaitRest();
    var services = Map.of("bank", "http://bank", "shop", "http://shop");
    region.<Admin.Deployed>done(then -> region.admin().deploy(JAR, services, then));
    valueOf(region.startArchive(it -> settings.accept(it.setMode(ArchiveSettings.Mode.STANDBY))));
    outside.clock = region.fleet.scheduler.newLoop()::wallMillis;
    outside.bucket.clock = outside.clock;
    region.awaitCuts();
    region.awaitCuts();
    return region;
  }

  /** Founds a cluster from the archive's latest cut, and loads that. */
  static Region standby(long seed, Outside outside) {
    var region = new Region(seed, outside);
    var manifest = region.archive.latest().getManifest();
    var peers = Fleet.peers("n1", "n2", "n3");
    region.<String>done(
        then ->
            region.admin().bootstrap(peers, manifest.getShards(), 3, manifest.getOrigin(), then));
    region.fleet.awaitRest();
    region.follow();
    return region;
  }

  Outcome<ArchiveAdmin.Status> startArchive(Consumer<ArchiveSettings.Builder> settings) {
    return fleet.await(then -> admin().archive().start("memory:", settings, Stamps.NONE, then));
  }

  Outcome<ArchiveAdmin.Status> stopArchive(boolean force) {
    return fleet.await(then -> admin().archive().stop(force, Stamps.NONE, then));
  }

  /** Stops the archive by force, as soon as that is allowed. */
  void abandonArchive() {
    valueOf(stopArchive(false));
    while (stopArchive(true) instanceof Outcome.Refused) {
      fleet.scheduler.runFor(10_000);
    }
  }

  /** Waits until the archive has all that has happened so far. */
  void awaitCuts() {
    long wanted = archive.latest().getNumber() + 2;
    fleet.awaitThat("cut " + wanted, () -> archive.latest().getNumber() >= wanted);
  }

  void follow() {
    var goal = archive.restorable(archive.latest());
    fleet.<Boolean>await(then -> loader.follow(goal, () -> then.accept(true)));
  }

  Region promoted() {
    long now = outside.clock.getAsLong();
    fleet.<Boolean>await(then -> loader.promote(now, false, () -> then.accept(true)));
    return this;
  }

  /** Lets this cluster serve from the archive's last sound cut, as {@code fermata restore} does. */
  Region restored() {
    var cut = archive.restorable(archive.latest());
    fleet.<Boolean>await(
        then -> loader.restore(cut, Piece.getDefaultInstance(), () -> then.accept(true)));
    return this;
  }

  /**
   * Passes an outcome on as a client gets it: through the gate for a standby. The other methods
   * here look inside the cluster, and so see what no client has been told yet.
   */
  <T> Consumer<Outcome<T>> toClient(Consumer<Outcome<T>> then) {
    return fleet.node(fleet.witness()).lane(0).standbyGate().before(then);
  }

  /** What a client is told in answer to a request. */
  <T> Outcome<T> told(Consumer<Consumer<Outcome<T>>> request) {
    return fleet.await(then -> request.accept(toClient(then)));
  }

  void put(String key, Consumer<Outcome<Status>> then) {
    var put = "{'put':[{'channel':'done','key':'%s','tuple':{}}]}".replace('\'', '"');
    clients().transact(key, ByteString.copyFromUtf8(put.formatted(key)), then);
  }

  void read(String channel, Consumer<Outcome<Snapshots.Reading>> then) {
    var pattern = Patterns.any(ChannelId.newBuilder().setName(channel).build());
    var query = List.of(Query.newBuilder().setPattern(pattern).setEveryKey(true).build());
    clients().read(query, Snapshots.MAX_ROWS, null, then);
  }

  void verify() {
    var latest = archive.restorable(archive.latest());
    for (int shard = 0; shard < latest.getShardsCount(); shard++) {
      new ArchiveReader(archive).verify(shard, latest);
    }
  }

  void submit(String id, String type, int seconds, Consumer<Outcome<Status>> then) {
    var input = ByteString.copyFromUtf8("{\"seconds\":%d}".formatted(seconds));
    clients().start(id, type, input, "", then);
  }

  void start(String id, int seconds) {
    this.<Status>done(then -> submit(id, "errand", seconds, then));
  }

  void finish(String... ids) {
    for (var id : ids) {
      start(id, 0);
    }
    fleet.awaitThat("they commit", () -> rows("done").keySet().containsAll(List.of(ids)));
  }

  /** Commits more than a cut holds inline, so that the archive gets an object under log/. */
  void logMuch() {
    var put = "{\"put\":[{\"channel\":\"ballast\",\"key\":\"k\",\"tuple\":{\"text\":\"%s\"}}]}";
    var body = ByteString.copyFromUtf8(put.formatted("x".repeat(20 << 10)));
    this.<Status>done(then -> clients().transact("ballast", body, then));
  }

  Status status(String id) {
    return done(then -> clients().status(id, 0, then));
  }

  /** The count under each key of a channel. */
  Map<String, Long> rows(String channel) {
    Snapshots.Reading reading = done(then -> read(channel, then));
    return reading.results().getFirst().stream()
        .collect(Collectors.toMap(Row::getKey, Row::getCount));
  }

  Admin admin() {
    return fleet.admin(fleet.witness());
  }

  ClientService clients() {
    return fleet.node(fleet.witness()).lane(0).clientService();
  }

  <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    return valueOf(fleet.await(request));
  }

  static <T> T valueOf(Outcome<T> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }
}
