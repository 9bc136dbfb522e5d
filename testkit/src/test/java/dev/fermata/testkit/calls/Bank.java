package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;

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

  private Bank(ScriptedCluster restored) {
    cluster = restored;
  }

  /** Takes a backup, and restores it into a new cluster after this long. */
  Bank restoredAfter(Duration time, boolean lastState) {
    return new Bank(Backups.restore(cluster, time, lastState, it -> it.service = _ -> result(200)));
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
