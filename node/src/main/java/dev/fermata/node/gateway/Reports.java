package dev.fermata.node.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fermata.core.inspect.Activity;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.program.Jars;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Incident;
import dev.fermata.core.schema.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the JSON of inspections. It uses reflection, which is too slow to run on a lane. */
final class Reports {
  private static final ObjectMapper RECORDS = new ObjectMapper();

  static final Guard.Limits REPLAY_LIMITS =
      new Guard.Limits(2_000, Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8));

  private Reports() {}

  static ByteString page(Page page) {
    return Documents.object(
        json -> {
          json.writeArrayFieldStart("workflows");
          for (var status : page.workflows()) {
            json.writeStartObject();
            Documents.writeStatus(json, status);
            writeTimes(json, status);
            Documents.writeIfAny(json, "program", Jars.name(status.getProgram()));
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeStringField("next", page.next());
          write(json, "silent", page.silent());
          if (page.count().isPresent()) {
            json.writeNumberField("count", page.count().getAsLong());
          }
        });
  }

  /** Keys are data, so only whoever rules the cluster sees those of other namespaces. */
  static ByteString activity(Activity whole, Principal reader) {
    var activity = whole.seenFrom(reader.namespace(), reader.rulesCluster());
    try {
      return ByteString.copyFrom(RECORDS.writeValueAsBytes(activity));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes an inspection. Fields are picked one by one, since the start event holds a secret. */
  static ByteString inspection(WorkflowExport workflowExport, Guard guard) {
    var start =
        Objects.requireNonNullElse(workflowExport.history(), History.getDefaultInstance())
            .getStart();
    return Documents.object(
        json -> {
          Documents.writeStatus(json, workflowExport.status());
          writeTimes(json, workflowExport.status());
          json.writeBooleanField("committing", workflowExport.committing());
          Documents.writeRaw(json, "input", start.getInput());
          Documents.writeIfAny(json, "program", Jars.name(start.getProgram()));
          Documents.writeIfAny(json, "trace", start.getTrace());
          json.writeArrayFieldStart("log");
          for (var line : workflowExport.log()) {
            json.writeStartObject();
            json.writeStringField("time", Instant.ofEpochMilli(line.getWallMillis()).toString());
            json.writeStringField("level", line.getLevel());
            json.writeStringField("text", line.getText());
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeArrayFieldStart("incidents");
          for (var incident : inJournalOrder(workflowExport.incidents())) {
            write(json, incident);
          }
          json.writeEndArray();
          CallRoutes.write(json, "calls", workflowExport.calls());
          MessageRoutes.write(json, workflowExport);
          writeSummary(json, workflowExport, guard);
        });
  }

  private static void writeSummary(JsonGenerator json, WorkflowExport workflowExport, Guard guard)
      throws IOException {
    try {
      var summary =
          guard.call(
              new Usage(""), REPLAY_LIMITS, () -> Optional.ofNullable(workflowExport.summarize()));
      write(json, "portrait", summary.orElse(null));
    } catch (Overrun overrun) {
      json.writeNullField("portrait");
      json.writeStringField("replayStopped", overrun.getMessage() + ".");
    }
  }

  /** Moves each incident whose event was later undone to just before the rewind that undid it. */
  private static List<Incident> inJournalOrder(List<Incident> incidents) {
    var moved = new ArrayList<Incident>();
    long latest = Long.MAX_VALUE;
    for (var incident : incidents.reversed()) {
      latest = Math.min(latest, incident.getAt());
      moved.add(incident.toBuilder().setAt(latest).build());
    }
    return moved.reversed();
  }

  private static void write(JsonGenerator json, Incident incident) throws IOException {
    json.writeStartObject();
    json.writeNumberField("event", incident.getAt());
    json.writeNumberField("resumes", incident.getResumes());
    json.writeNumberField("rewinds", incident.getRewinds());
    json.writeNumberField("undone", incident.getUndone());
    json.writeStringField("worker", incident.getWorker());
    if (incident.getRetried()) {
      json.writeBooleanField("retried", true);
    }
    Documents.writeIfAny(json, "migratedTo", Jars.name(incident.getMigratedTo()));
    json.writeEndObject();
  }

  private static void write(JsonGenerator json, String name, @Nullable Object value)
      throws IOException {
    json.writeFieldName(name);
    RECORDS.writeValue(json, value);
  }

  private static void writeTimes(JsonGenerator json, Status status) throws IOException {
    var started = Instant.ofEpochMilli(status.getStartedWallMillis());
    json.writeStringField("started", started.toString());
    if (status.hasTookMillis()) {
      json.writeStringField("ended", started.plusMillis(status.getTookMillis()).toString());
    }
  }
}
