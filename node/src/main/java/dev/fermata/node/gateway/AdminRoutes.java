package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.CLUSTER;
import static dev.fermata.node.gateway.Scope.NEUTRAL;
import static dev.fermata.node.security.Role.ADMIN;
import static dev.fermata.node.security.Role.ANYONE;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.Founding;
import dev.fermata.core.control.AutoSplitter;
import dev.fermata.core.inspect.Activity;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.AutoSplit;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Stamp;
import dev.fermata.node.transport.Address;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The routes for operators and health probes. */
record AdminRoutes(
    Admin admin,
    Consumer<Consumer<Outcome<Activity>>> survey,
    InspectionExecutor inspectionExecutor) {

  private static final int MAX_BACKUP_REQUEST_BYTES = 16 << 20;
  private static final int MAX_REPLICAS = 5;

  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(CLUSTER, READ, GET, "/v1/cluster", this::cluster),
        new Route(CLUSTER, READ, GET, "/v1/activity", this::activity),
        new Route(NEUTRAL, READ, GET, "/v1/map", it -> it.answer(200, Documents.map(admin.map()))),
        new Route(NEUTRAL, ANYONE, GET, "/health/live", this::live),
        new Route(NEUTRAL, ANYONE, GET, "/health/ready", this::ready),
        new Route(NEUTRAL, ANYONE, GET, "/health/settled", this::settled),
        new Route(CLUSTER, ADMIN, POST, "/v1/admin/founding", this::bootstrap),
        new Route(
            CLUSTER, ADMIN, POST, "/v1/admin/backups", MAX_BACKUP_REQUEST_BYTES, this::backup),
        new Route(CLUSTER, ADMIN, PUT, "/v1/admin/shards", stamping.of(this::reshard)),
        new Route(CLUSTER, ADMIN, PUT, "/v1/admin/preferred-zones", stamping.of(this::preferZones)),
        new Route(CLUSTER, ADMIN, GET, "/v1/admin/drains/{node}", this::drainProgress),
        new Route(
            CLUSTER,
            ADMIN,
            PUT,
            "/v1/admin/drains/{node}",
            stamping.of((it, stamp) -> drain(it, true, stamp))),
        new Route(
            CLUSTER,
            ADMIN,
            DELETE,
            "/v1/admin/drains/{node}",
            stamping.of((it, stamp) -> drain(it, false, stamp))),
        new Route(
            CLUSTER,
            ADMIN,
            PUT,
            "/v1/admin/read-only",
            stamping.of((it, stamp) -> setReadOnly(it, true, stamp))),
        new Route(
            CLUSTER,
            ADMIN,
            DELETE,
            "/v1/admin/read-only",
            stamping.of((it, stamp) -> setReadOnly(it, false, stamp))),
        new Route(CLUSTER, ADMIN, POST, "/v1/admin/vouch", this::trustDisk),
        new Route(CLUSTER, ADMIN, POST, "/v1/admin/vouch/{node}", this::trustDiskOf));
  }

  private void cluster(Exchange exchange) {
    admin.cluster(
        overview -> exchange.answer(200, Documents.cluster(overview, exchange.namespace())));
  }

  private void activity(Exchange exchange) {
    survey.accept(
        InspectRoutes.answering(
            inspectionExecutor, exchange, it -> Reports.activity(it, exchange.principal())));
  }

  private void live(Exchange exchange) {
    answerProbe(exchange, "Not live: ", admin.whyNotLive());
  }

  private void ready(Exchange exchange) {
    admin.whyNotReady(reasons -> answerProbe(exchange, "Not ready: ", reasons));
  }

  private void settled(Exchange exchange) {
    admin.whyNotSettled(reasons -> answerProbe(exchange, "Not settled: ", reasons));
  }

  private static void answerProbe(Exchange exchange, String verdict, List<String> reasons) {
    if (reasons.isEmpty()) {
      exchange.answer(200, healthy());
    } else {
      exchange.refuse(new Problem(503, verdict + String.join("; ", reasons)));
    }
  }

  private static ByteString healthy() {
    return Documents.object(json -> json.writeStringField("status", "ok"));
  }

  /**
   * Creates a cluster. If the body's "origin" names a backup, the cluster serves nothing until that
   * backup has been restored into it.
   */
  private void bootstrap(Exchange exchange) {
    var form =
        JsonBody.ofBody(
            exchange.body(), List.of("peers", "shards", "replicas", "origin", "requireTokenStore"));
    var peers =
        form.items("peers").stream().map(peer -> Address.parse(JsonBody.text("peers", peer)));
    admin.bootstrap(
        new Founding(
            peers.map(Address::toString).toList(),
            form.has("shards") ? form.count("shards", 1, ShardMap.MAX_SHARDS) : null,
            form.count("replicas", 3, MAX_REPLICAS),
            form.has("origin") ? Backups.parse(form.text("origin")) : null,
            form.has("requireTokenStore") && form.flag("requireTokenStore")),
        exchange.answering(id -> json -> json.writeStringField("id", id)));
  }

  private void backup(Exchange exchange) {
    try {
      admin.backup(
          BackupRequest.parseFrom(exchange.body()),
          exchange.whenDone(
              it -> exchange.answer(200, "application/x-protobuf", it.toByteString())));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The body must be a BackupRequest of backup.proto.", e);
    }
  }

  private void drain(Exchange exchange, boolean draining, Stamp stamp) {
    admin.drain(
        exchange.subject(),
        draining,
        stamp,
        exchange.answering(it -> leftOn(exchange.subject(), it)));
  }

  private void drainProgress(Exchange exchange) {
    admin.drainProgress(
        exchange.subject(), exchange.answering(it -> leftOn(exchange.subject(), it)));
  }

  private Documents.Fields leftOn(String node, int replicas) {
    boolean callsOut = admin.mayHaveCallsOut(node);
    return json -> {
      json.writeNumberField("replicas", replicas);
      json.writeBooleanField("callsOut", callsOut);
    };
  }

  private void setReadOnly(Exchange exchange, boolean readOnly, Stamp stamp) {
    admin.setReadOnly(
        readOnly,
        stamp,
        exchange.answering(now -> json -> json.writeBooleanField("readOnly", now)));
  }

  private void reshard(Exchange exchange, Stamp stamp) {
    var settings = List.of("shardMebibytes", "afterSeconds", "maxShards");
    var form =
        JsonBody.ofBody(
            exchange.body(),
            Stream.concat(Stream.of("shards", "auto"), settings.stream()).toList());
    var request = ControlRequest.newBuilder();
    if (form.flag("auto") && !form.has("shards")) {
      request.setAutoSplit(autoSplitIn(form));
    } else if (form.has("shards") && !form.flag("auto") && settings.stream().noneMatch(form::has)) {
      request.setReshard(form.count("shards", 1, ShardMap.MAX_SHARDS));
    } else {
      throw new IllegalArgumentException(
          "Give either 'shards' alone, or 'auto': true and any of its settings.");
    }
    admin.reshard(
        request,
        stamp,
        exchange.answering(serving -> json -> json.writeNumberField("serving", serving)));
  }

  private static AutoSplit.Builder autoSplitIn(JsonBody form) {
    var usual = AutoSplitter.DEFAULT;
    long mebibytes = form.count("shardMebibytes", (int) (usual.getShardBytes() >> 20), 1 << 20);
    long seconds = form.count("afterSeconds", (int) (usual.getAfterMillis() / 1000), 1_000_000);
    return AutoSplit.newBuilder()
        .setShardBytes(mebibytes << 20)
        .setAfterMillis(seconds * 1000)
        .setMaxShards(form.count("maxShards", usual.getMaxShards(), ShardMap.MAX_SHARDS));
  }

  private void preferZones(Exchange exchange, Stamp stamp) {
    var form = JsonBody.ofBody(exchange.body(), List.of("zones"));
    admin.preferZones(
        form.items("zones").stream().map(zone -> JsonBody.text("zones", zone)).toList(),
        stamp,
        exchange.answering(zones -> json -> Documents.writeTexts(json, "zones", zones)));
  }

  /** An operator declares that this node's disk holds all that the node ever acknowledged. */
  private void trustDisk(Exchange exchange) {
    admin.trustDisk(exchange.answering(AdminRoutes::trustedGroups));
  }

  private void trustDiskOf(Exchange exchange) {
    admin.trustDiskOf(exchange.subject(), exchange.answering(AdminRoutes::trustedGroups));
  }

  private static Documents.Fields trustedGroups(List<Integer> groups) {
    return json -> {
      json.writeFieldName("groups");
      json.writeArray(groups.stream().mapToInt(Integer::intValue).toArray(), 0, groups.size());
    };
  }
}
