package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The part of a trigger that operators write. It is a tuple, so it is replicated, backed up and
 * resharded like any other. All definitions are under one key, whose shard's leader runs them.
 *
 * @param revision random, and new with each change
 * @param sinceMillis when it was last changed or resumed. No earlier time of its spec is started
 * @param eras a schedule's earlier timetables that still owed times then, oldest first
 * @param trustedIn the cluster in which it was defined, or last resumed after a restore. In one
 *     that is restored from a later backup, its runs pause before their deeds
 * @param deleted it is paused and hidden, and is kept only while a consumer still has runs, or it
 *     has a restore's mark
 * @param hasMoved a consumer once looked at other tuples, and so may have runs for those
 */
record Definition(
    String name,
    String revision,
    Json spec,
    boolean paused,
    long sinceMillis,
    List<Era> eras,
    String trustedIn,
    boolean deleted,
    boolean hasMoved) {
  static final String CHANNEL = Limits.TRIGGER_CHANNELS;
  static final ChannelId ALL = Limits.channel(CHANNEL, "");

  static Query queryAll() {
    return Query.newBuilder().setPattern(Patterns.any(ALL)).build();
  }

  /** Empty for a tuple that somebody else has put on the channel. */
  static Optional<Definition> parse(ByteString tuple) {
    try {
      var json = JsonObject.of(Json.parse(tuple));
      return Optional.of(
          new Definition(
              json.text("name"),
              json.text("revision"),
              json.object("spec").json(),
              json.get("paused") == Json.Literal.TRUE,
              json.number("since"),
              json.has("eras") ? json.items("eras").stream().map(Era::parse).toList() : List.of(),
              json.textOrEmpty("trustedIn"),
              json.get("deleted") == Json.Literal.TRUE,
              json.get("moved") == Json.Literal.TRUE));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  Json tuple() {
    var json = match().with("spec", spec).with("paused", paused).with("since", sinceMillis);
    if (!eras.isEmpty()) {
      json.with("eras", new Json.Items(eras.stream().map(Era::json).toList()));
    }
    if (hasMoved) {
      json.with("moved", true);
    }
    if (deleted) {
      json.with("deleted", true);
    }
    return json.withUnlessEmpty("trustedIn", trustedIn).json();
  }

  Definition asDeleted(String nextRevision, String nextTrustedIn) {
    return new Definition(
        name, nextRevision, spec, true, sinceMillis, List.of(), nextTrustedIn, true, hasMoved);
  }

  /** Whether that spec looks at other tuples. */
  boolean isMovedBy(Json next) {
    return !Objects.equals(TriggerSpec.parse(spec).source(), TriggerSpec.parse(next).source());
  }

  Definition withRevision(String next) {
    return new Definition(
        name, next, spec, paused, sinceMillis, eras, trustedIn, deleted, hasMoved);
  }

  /** Matches this revision alone. */
  JsonObject match() {
    return new JsonObject().with("name", name).with("revision", revision);
  }
}
