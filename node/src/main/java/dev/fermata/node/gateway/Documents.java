package dev.fermata.node.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.cluster.ClusterMap;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.cluster.SetupWarnings;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.home.tables.PauseIds;
import dev.fermata.core.home.tables.Starvation;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SelfReport;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.View;
import dev.fermata.core.snapshot.Snapshots.Reading;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.Views;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the JSON bodies of responses. */
final class Documents {
  private static final JsonFactory JSON = new JsonFactory();

  /** Writes the fields of an object. */
  interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  /** A document's bytes. A large value is shared with it, however many responses have it. */
  private static final class Output extends ByteArrayOutputStream {
    private static final int MIN_SHARED_BYTES = 4 << 10;

    private ByteString earlier = ByteString.EMPTY;

    Output() {
      super(256);
    }

    void add(ByteString value) throws IOException {
      if (value.size() < MIN_SHARED_BYTES) {
        value.writeTo(this);
      } else {
        earlier = all().concat(value);
        reset();
      }
    }

    ByteString all() {
      return earlier.concat(ByteString.copyFrom(buf, 0, count));
    }
  }

  private Documents() {}

  static ByteString object(Fields fields) {
    var bytes = new Output();
    try (var json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.all();
  }

  static ByteString status(Status status) {
    return object(json -> writeStatus(json, status));
  }

  static void writeStatus(JsonGenerator json, Status status) throws IOException {
    var ending = status.getEnding();
    json.writeStringField("id", Namespace.localName(status.getWorkflow()));
    json.writeStringField("state", status.hasEnding() ? state(ending) : "running");
    json.writeStringField(
        "position", ending.hasPosition() ? SerialOrder.text(ending.getPosition()) : null);
    writeRaw(json, "result", ending.getResult());
    json.writeStringField("reason", orNull(ending.getReason()));
    json.writeStringField("worker", orNull(status.getWorker()));
    json.writeNumberField("events", status.getEvents());
    json.writeNumberField("rewinds", status.getRewinds());
    json.writeNumberField("resumes", status.getResumes());
    json.writeNumberField("mostReplayed", status.getMostReplayed());
    if (status.hasTookEffect()) {
      json.writeBooleanField("tookEffect", status.getTookEffect());
    }
    if (status.hasAfterCommit()) {
      json.writeObjectFieldStart("afterCommit");
      json.writeNumberField("pending", status.getAfterCommit().getPending());
      json.writeNumberField("failed", status.getAfterCommit().getFailed());
      json.writeEndObject();
    }
    writeIfAny(json, "type", Namespace.localName(status.getType()));
    writeIfAny(json, "detail", ending.getDetail());
    writeIfAny(json, "warning", (status.getWaitsBecause() + "\n" + status.getWarning()).strip());
    if (status.hasReport()) {
      writeReport(json, status.getReport());
    }
    if (status.hasMalformed()) {
      var malformed = status.getMalformed();
      json.writeObjectFieldStart("malformed");
      json.writeNumberField("count", malformed.getCount());
      if (!malformed.getNamespace().isEmpty()) {
        json.writeStringField("namespace", malformed.getNamespace());
      }
      json.writeStringField("channel", malformed.getChannel());
      json.writeStringField("key", malformed.getKey());
      json.writeStringField("tuple", malformed.getTuple());
      json.writeStringField("problem", malformed.getProblem());
      json.writeEndObject();
    }
    if (status.hasFailedBranches()) {
      json.writeObjectFieldStart("failedBranches");
      json.writeNumberField("count", status.getFailedBranches().getCount());
      json.writeNumberField("branch", status.getFailedBranches().getBranch());
      json.writeStringField("detail", status.getFailedBranches().getDetail());
      json.writeEndObject();
    }
    if (Starvation.isStarving(status)) {
      json.writeObjectFieldStart("starving");
      json.writeNumberField("rewinds", status.getSetbacks().getCount());
      var channel = status.getSetbacks().getChannel();
      var owner = Namespace.of(status.getWorkflow()).otherOwnerOf(channel.getName());
      if (owner != null) {
        json.writeStringField("namespace", owner);
      }
      json.writeStringField("channel", Namespace.localName(channel.getName()));
      json.writeStringField("key", channel.getKey());
      json.writeEndObject();
    }
    if (status.hasPaused()) {
      json.writeObjectFieldStart("paused");
      json.writeStringField("id", PauseIds.of(status));
      json.writeStringField("reason", status.getPaused().getReason());
      json.writeStringField("detail", status.getPaused().getDetail());
      if (!status.getPaused().getAcceptance().isEmpty()) {
        json.writeBooleanField("acceptable", true);
      }
      json.writeEndObject();
    }
  }

  private static void writeReport(JsonGenerator json, SelfReport report) throws IOException {
    if (!report.getProgress().isEmpty()) {
      writeRaw(json, "progress", report.getProgress());
    }
    if (report.getLabelsCount() > 0) {
      json.writeObjectFieldStart("labels");
      for (var label : Labels.byName(report.getLabelsList()).entrySet()) {
        writeTexts(json, label.getKey(), label.getValue());
      }
      json.writeEndObject();
    }
  }

  private static String state(Ending ending) {
    return ending.getCommitted() ? "committed" : "aborted";
  }

  static ByteString reading(Reading reading) {
    return object(
        json -> {
          json.writeStringField("position", SerialOrder.text(reading.position()));
          json.writeArrayFieldStart("results");
          for (var rows : reading.results()) {
            json.writeStartArray();
            for (var equal : groupsOfEqual(rows)) {
              writeEqualRows(json, equal);
            }
            json.writeEndArray();
          }
          json.writeEndArray();
          json.writeStringField("next", reading.next());
        });
  }

  /** The ids of other namespaces' workflows are left empty. */
  static ByteString changes(ChangeFeed.Page page, Namespace reader) {
    return object(
        json -> {
          json.writeArrayFieldStart("changes");
          for (var commit : page.commits()) {
            var position = SerialOrder.text(commit.getPosition());
            var workflow =
                reader.owns(commit.getWorkflow()) ? Namespace.localName(commit.getWorkflow()) : "";
            for (var delta : commit.getDeltasList()) {
              json.writeStartObject();
              json.writeStringField("position", position);
              json.writeStringField("workflow", workflow);
              json.writeStringField("key", delta.getChannel().getKey());
              writeRaw(json, "tuple", delta.getTuple());
              json.writeNumberField("count", delta.getChange());
              json.writeEndObject();
            }
          }
          json.writeEndArray();
          json.writeStringField("next", SerialOrder.text(page.next()));
        });
  }

  /** Can be ordered, so that a hash map stays fast when tuples were chosen to have equal hashes. */
  private record RowKey(String key, ByteString tuple) implements Comparable<RowKey> {
    private static final Comparator<RowKey> ORDER =
        Comparator.comparing(RowKey::key)
            .thenComparing(RowKey::tuple, ByteString.unsignedLexicographicalComparator());

    @Override
    public int compareTo(RowKey other) {
      return ORDER.compare(this, other);
    }
  }

  /** Groups rows whose tuples differ only in a number's scale: stored apart, but equal as JSON. */
  private static Collection<List<Row>> groupsOfEqual(List<Row> rows) {
    var groups = new LinkedHashMap<RowKey, List<Row>>();
    for (var row : rows) {
      var key = new RowKey(row.getKey(), Json.withoutScale(row.getTuple()));
      groups.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
    }
    return groups.values();
  }

  /** Equal tuples are one row. If it stands for several spellings, it lists each as it was put. */
  private static void writeEqualRows(JsonGenerator json, List<Row> equal) throws IOException {
    var first = equal.getFirst();
    json.writeStartObject();
    json.writeStringField("key", first.getKey());
    writeRaw(
        json, "tuple", equal.size() == 1 ? first.getTuple() : Json.withoutScale(first.getTuple()));
    json.writeNumberField("count", equal.stream().mapToLong(Row::getCount).sum());
    if (equal.size() > 1) {
      json.writeArrayFieldStart("spellings");
      for (var row : equal) {
        json.writeStartObject();
        writeRaw(json, "stored", row.getTuple());
        json.writeNumberField("copies", row.getCount());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  /** The part of {@link #cluster} by which clients choose a node. */
  static ByteString map(ClusterMap map) {
    var view = map.view();
    return object(
        json -> {
          json.writeArrayFieldStart("nodes");
          for (var node : view.getNodesList()) {
            json.writeStartObject();
            json.writeStringField("id", node.getId());
            json.writeStringField("http", node.getHttp());
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeNumberField("initialShards", initialShards(view));
          json.writeArrayFieldStart("shards");
          for (int shard = 0; shard < map.leaders().size(); shard++) {
            json.writeStartObject();
            json.writeStringField("leader", orNull(map.leaders().get(shard)));
            writeTexts(json, "replicas", view.getGroups(Groups.ofShard(shard)).getReplicasList());
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private static int initialShards(View view) {
    return Views.isBootstrapped(view) ? ShardMap.of(view).initial() : 0;
  }

  static ByteString cluster(ClusterOverview overview, Namespace reader) {
    var view = overview.view();
    return object(
        json -> {
          json.writeStringField("id", orNull(view.getCluster()));
          json.writeNumberField("format", view.getFormat());
          json.writeBooleanField("readOnly", view.getWriteMode().getReadOnly());
          writeTexts(json, "preferredZones", view.getPreferredZonesList());
          json.writeBooleanField("restoring", view.getRestoring());
          writeTexts(json, "warnings", SetupWarnings.of(view));
          writeIfAny(json, "origin", view.hasOrigin() ? Backups.text(view.getOrigin()) : "");
          json.writeArrayFieldStart("nodes");
          for (var node : view.getNodesList()) {
            json.writeStartObject();
            json.writeStringField("id", node.getId());
            json.writeStringField("http", node.getHttp());
            json.writeBooleanField("up", node.getUp());
            json.writeStringField("peer", node.getPeer());
            json.writeStringField("zone", orNull(node.getZone()));
            json.writeStringField("version", node.getVersion());
            json.writeNumberField("maxFormat", node.getMaxFormat());
            json.writeBooleanField("draining", node.getDraining());
            json.writeNumberField("replicaCount", Views.groupsOn(view, node.getId()).size());
            json.writeStringField("slow", node.hasSlow() ? Views.describe(node.getSlow()) : null);
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeNumberField("initialShards", initialShards(view));
          if (view.hasAutoSplit()) {
            var policy = view.getAutoSplit();
            json.writeObjectFieldStart("autoSplit");
            json.writeNumberField("shardMebibytes", policy.getShardBytes() >> 20);
            json.writeNumberField("afterSeconds", policy.getAfterMillis() / 1000);
            json.writeNumberField("maxShards", policy.getMaxShards());
            json.writeNumberField("target", Math.max(policy.getTarget(), Groups.shardCount(view)));
            json.writeEndObject();
          }
          json.writeNumberField("pendingShards", view.getPendingShards());
          writeTexts(json, "splitLacksRoomOn", overview.splitLacksRoomOn());
          json.writeArrayFieldStart("shards");
          for (var shard : overview.shards()) {
            json.writeStartObject();
            json.writeNumberField("id", shard.id());
            writeGroup(json, shard);
            json.writeNumberField("committing", shard.census().getCommitting());
            json.writeNumberField("running", shard.census().getRunning());
            json.writeNumberField("paused", shard.census().getPaused());
            json.writeNumberField(
                "weight", Math.max(1, view.getGroups(Groups.ofShard(shard.id())).getWeight()));
            json.writeNumberField("holds", shard.census().getHolds());
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeObjectFieldStart("sequencer");
          writeGroup(json, overview.sequencer());
          json.writeEndObject();
          ProgramRoutes.writeDeployed(json, LocalDeploys.in(view, reader));
        });
  }

  private static void writeGroup(JsonGenerator json, ClusterOverview.Group group)
      throws IOException {
    json.writeStringField("leader", group.leader());
    if (group.leader() != null) {
      json.writeNumberField("format", group.format());
    }
    writeTexts(json, "replicas", group.replicas());
    json.writeObjectFieldStart("lag");
    for (var replica : group.lag().entrySet()) {
      json.writeNumberField(replica.getKey(), replica.getValue());
    }
    json.writeEndObject();
    writeByNode(json, "waiting", group.waiting());
    writeByNode(json, "damage", group.damage());
  }

  private static void writeByNode(JsonGenerator json, String name, Map<String, String> texts)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (var replica : texts.entrySet()) {
      json.writeStringField(replica.getKey(), replica.getValue());
    }
    json.writeEndObject();
  }

  static void writeTexts(JsonGenerator json, String name, List<String> texts) throws IOException {
    json.writeFieldName(name);
    json.writeArray(texts.toArray(String[]::new), 0, texts.size());
  }

  static void writeRaw(JsonGenerator json, String name, ByteString value) throws IOException {
    json.writeFieldName(name);
    // The generator takes raw JSON only as characters, so the bytes go past it.
    json.writeRawValue(value.isEmpty() ? "null" : "");
    json.flush();
    ((Output) json.getOutputTarget()).add(value);
  }

  static void writeIfAny(JsonGenerator json, String name, String text) throws IOException {
    if (!text.isEmpty()) {
      json.writeStringField(name, text);
    }
  }

  private static @Nullable String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
