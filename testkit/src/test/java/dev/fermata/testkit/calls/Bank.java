package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Seal;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A cluster that runs {@link Banking}, and a bank that responds as it is told. */
final class Bank {
  /** In place of a status: the request arrives, and its connection breaks. */
  static final int LOST = -1;

  /** In place of a status: no connection, so nothing arrives. */
  static final int UNSENT = -2;

  static final ByteString JAR = Program.pack(List.of(Banking.class, Cards.class, Fulfilment.class));

  private static final int SHARDS = 2;

  final ScriptedCluster cluster;

  Bank() {
    cluster = new ScriptedCluster(SHARDS);
    var services = Map.of("bank", "http://bank");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, services, then));
    respond(200);
  }

  private Bank(Origin origin) {
    cluster = new ScriptedCluster(SHARDS, Budgets.DEFAULT, Isolation.NONE, origin);
    respond(200);
  }

  /** Takes a backup, and restores it into a new cluster after this long. */
  Bank restoredAfter(Duration time, boolean lastState) {
    var images = IntStream.range(0, SHARDS).mapToObj(shard -> step(on(shard).setOpen(1))).toList();
    var manifest = step(on(0).setDescribe(true)).getManifest();
    var pieces = new ArrayList<Piece>();
    for (int shard = 0; shard < SHARDS; shard++) {
      var image = images.get(shard);
      var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
      step(on(shard).setSeal(seal.setImage(image.getImage())));
      for (int number = 0; number == 0 || !pieces.getLast().getLast(); number++) {
        var fetch = Fetch.newBuilder().setImage(image.getImage()).setNumber(number);
        pieces.add(step(on(shard).setNode(image.getNode()).setFetch(fetch)).getPiece());
      }
    }
    var restored = new Bank(manifest.getOrigin());
    restored.cluster.scheduler.leap(cluster.scheduler.millis() + time.toMillis());
    for (var piece : pieces) {
      restored.step(on(piece.getShard()).setLoad(piece.toBuilder().setLastState(lastState)));
    }
    restored.step(on(0).setFinish(manifest));
    restored.cluster.pass(Duration.ofSeconds(1));
    return restored;
  }

  void define(String trigger, String spec) {
    var json = Json.parse(json(spec));
    cluster.<Json>done(then -> cluster.lane().triggers().define(trigger, json, then));
  }

  void setPaused(String trigger, boolean paused) {
    cluster.<Json>done(then -> cluster.lane().triggers().setPaused(trigger, paused, then));
  }

  void resumeAfterRestore(String trigger) {
    cluster.<Json>done(
        then -> cluster.lane().triggers().resumeAfterRestore(trigger, Stamps.NONE, then));
  }

  void put(String id, String channel, String tuple, int copies) {
    var put = "{'put': [{'channel': '%s', 'key': '', 'tuple': %s, 'count': %d}]}";
    transact(id, put.formatted(channel, tuple, copies));
  }

  void take(String id, String channel) {
    transact(id, "{'take': [{'channel': '%s', 'key': '', 'match': {}}]}".formatted(channel));
  }

  void transact(String id, String body) {
    cluster.<Status>done(then -> cluster.lane().clientService().transact(id, json(body), then));
  }

  void resume(String id) {
    cluster.<Status>done(then -> cluster.lane().clientService().resume(id, then));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  private static BackupRequest.Builder on(int shard) {
    return BackupRequest.newBuilder().setShard(shard);
  }

  private BackupResponse step(BackupRequest.Builder step) {
    return cluster.done(then -> cluster.lane().admin().backup(step.build(), then));
  }

  /** The next requests get these statuses in turn, and all later ones get the last. */
  void respond(int... statuses) {
    int before = cluster.arrivals.size();
    cluster.service =
        _ -> result(statuses[Math.min(cluster.arrivals.size() - before, statuses.length) - 1]);
  }

  void start(String id, String type, String order, String how) {
    var input = ByteString.copyFromUtf8("{\"how\":\"%s\",\"id\":\"%s\"}".formatted(how, order));
    cluster.<Status>done(then -> cluster.lane().clientService().start(id, type, input, "", then));
  }

  /** The only workflow that is paused. */
  Status paused() {
    var browse = Browse.newBuilder().setPaused(true).setLimit(100).build();
    Page page = cluster.done(then -> cluster.lane().inspector().list(browse, then));
    assertThat(page.workflows()).hasSize(1);
    return cluster.status(page.workflows().getFirst().getWorkflow());
  }

  List<String> keys() {
    return cluster.arrivals.stream().map(it -> it.post().idempotencyKey()).toList();
  }

  private static CallTransport.Result result(int status) {
    return status < 0
        ? new CallTransport.Broken("broken", status == UNSENT)
        : new CallTransport.Responded(status, ByteString.copyFromUtf8("{\"ref\":\"paid\"}"));
  }
}
