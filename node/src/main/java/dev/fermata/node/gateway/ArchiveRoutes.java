package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.CLUSTER;
import static dev.fermata.node.security.Role.ADMIN;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.objects.StoreClients;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The routes that start, stop and describe the continuous archive. */
record ArchiveRoutes(Admin admin) {
  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(
            CLUSTER,
            ADMIN,
            GET,
            "/v1/admin/archive",
            exchange -> admin.archive().status(answering(exchange))),
        new Route(CLUSTER, ADMIN, PUT, "/v1/admin/archive", stamping.of(this::start)),
        new Route(CLUSTER, ADMIN, DELETE, "/v1/admin/archive", stamping.of(this::stop)));
  }

  private void start(Exchange exchange, Stamp stamp) {
    var form =
        JsonBody.ofBody(exchange.body(), List.of("url", "cutMillis", "mode", "retentionSeconds"));
    var url = form.text("url");
    StoreClients.check(url);
    var asked = ArchiveSettings.newBuilder();
    if (form.has("cutMillis")) {
      asked.setCutMillis(form.count("cutMillis", 0, ArchiveAdmin.MAX_CUT_MILLIS));
    }
    if (form.has("retentionSeconds")) {
      asked.setRetentionMillis(1_000L * form.count("retentionSeconds", 0, Integer.MAX_VALUE));
    }
    if (form.has("mode")) {
      asked.setMode(modeOf(form.text("mode")));
    }
    admin.archive().start(url, it -> it.mergeFrom(asked.build()), stamp, answering(exchange));
  }

  private static ArchiveSettings.Mode modeOf(String name) {
    return switch (name) {
      case "backup" -> ArchiveSettings.Mode.BACKUP;
      case "standby" -> ArchiveSettings.Mode.STANDBY;
      default -> throw new IllegalArgumentException("'mode' must be \"backup\" or \"standby\".");
    };
  }

  private void stop(Exchange exchange, Stamp stamp) {
    boolean force = Parameters.flag("force", exchange.parameter("force"));
    admin.archive().stop(force, stamp, answering(exchange));
  }

  private static Consumer<Outcome<ArchiveAdmin.Status>> answering(Exchange exchange) {
    return exchange.whenDone(
        status -> exchange.answer(200, Documents.object(json -> write(json, status))));
  }

  private static void write(JsonGenerator json, ArchiveAdmin.Status status) throws IOException {
    var settings = status.settings();
    json.writeStringField("state", settings.getState().name().toLowerCase(Locale.ROOT));
    if (settings.getState() == ArchiveSettings.State.OFF) {
      return;
    }
    json.writeStringField("url", settings.getUrl());
    json.writeNumberField("cutMillis", settings.getCutMillis());
    json.writeNumberField("retentionSeconds", settings.getRetentionMillis() / 1_000);
    json.writeStringField("mode", settings.getMode().name().toLowerCase(Locale.ROOT));
    Documents.writeIfAny(json, "problem", status.problem());
    if (status.forceFrom().isPresent()) {
      json.writeStringField("forceFrom", status.forceFrom().get().toString());
    }
    var cut = status.latest();
    if (cut.getCheckedWallMillis() != 0) {
      json.writeStringField("checked", Instant.ofEpochMilli(cut.getCheckedWallMillis()).toString());
    }
    if (cut.getNumber() > 0) {
      json.writeObjectFieldStart("latest");
      json.writeNumberField("cut", cut.getNumber());
      json.writeStringField(
          "position", SerialOrder.text(cut.getManifest().getOrigin().getPosition()));
      json.writeStringField("time", Instant.ofEpochMilli(cut.getWallMillis()).toString());
      json.writeBooleanField("promotable", cut.getStandby());
      json.writeEndObject();
    }
  }
}
