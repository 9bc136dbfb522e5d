package dev.fermata.triggers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a trigger that its controller writes: one tuple, under the trigger's name. */
final class TriggerState {
  static final String CHANNEL = Definition.CHANNEL + ".state";

  private static final int MAX_ERROR_CHARS = 400;

  /** With this many bytes of its runs' deeds, and those of their keys, it still fits in a tuple. */
  static final int MAX_DEED_BYTES = 256 << 10;

  /** Random, and new with each write, so that a take of it is a compare-and-set. */
  String version = "";

  /** That of the definition from whose time a schedule has last gone on. */
  String revision = "";

  /**
   * From an earlier release, and never changed: the latest backup whose tuples a consumer had
   * caught up with, and when.
   */
  String caughtUpWith = "";

  long caughtUpMillis;

  final List<Run> runs = new ArrayList<>();

  /** How many {@link SetAsideRuns} there are, and a random text that is new with each change. */
  long setAside;

  String setAsideVersion = "";

  /** The latest time of a schedule that was started or skipped. */
  long handledMillis;

  final HandledTimes handledTimes = new HandledTimes();

  long committed;
  long failed;
  long skipped;

  /** A consumer's runs that met a reservation, and used up no attempt. */
  long refused;

  /** Tuples that have expired, or were moved to the dead letters. */
  long removed;

  @Nullable String lastError;

  static ChannelId channelOf(String name) {
    return Limits.channel(CHANNEL, name);
  }

  /** Throws an {@link IllegalArgumentException} for a tuple that somebody else has put there. */
  static TriggerState parse(ByteString tuple) {
    var json = JsonObject.of(Json.parse(tuple));
    var state = new TriggerState();
    state.version = json.text("version");
    state.revision = json.text("revision");
    state.caughtUpWith = json.textOrEmpty("caughtUpWith");
    state.caughtUpMillis = json.has("caughtUp") ? json.number("caughtUp") : 0;
    state.handledMillis = json.number("handled");
    if (json.has("handledTimes")) {
      state.handledTimes.read(json.items("handledTimes"));
    }
    state.committed = json.number("committed");
    state.failed = json.number("failed");
    state.skipped = json.number("skipped");
    state.refused = json.number("refused");
    state.removed = json.number("removed");
    if (json.has("setAsideVersion")) {
      state.setAside = json.number("setAside");
      state.setAsideVersion = json.text("setAsideVersion");
    }
    state.lastError = json.optionalText("lastError");
    for (var item : json.items("runs")) {
      state.runs.add(Run.parse(item));
    }
    return state;
  }

  boolean mayHaveTuplesWithDeeds() {
    return setAside > 0
        || runs.stream().anyMatch(it -> it.hasTuple() && (it.isOpen() || it.hasDeeds()));
  }

  /** Half of a surrogate pair has no JSON, so the way through UTF-8 replaces it. */
  void noteError(String error) {
    lastError = new String(error.substring(0, offsetWithin(error)).getBytes(UTF_8), UTF_8);
  }

  /** Where to cut a long message, without splitting a surrogate pair. */
  private static int offsetWithin(String text) {
    int characters = Math.min(MAX_ERROR_CHARS, text.codePointCount(0, text.length()));
    return text.offsetByCodePoints(0, characters);
  }

  JsonObject counts() {
    return new JsonObject()
        .with("committed", committed)
        .with("failed", failed)
        .with("skipped", skipped)
        .with("refused", refused)
        .with("removed", removed)
        .with("setAside", setAside)
        .with("lastError", lastError);
  }

  Json tuple() {
    var items = runs.stream().map(Run::json).toList();
    var json =
        handledTimes.isEmpty() ? counts() : counts().with("handledTimes", handledTimes.json());
    return json.with("version", version)
        .with("revision", revision)
        .with("caughtUpWith", caughtUpWith)
        .with("caughtUp", caughtUpMillis)
        .with("setAsideVersion", setAsideVersion)
        .with("handled", handledMillis)
        .with("runs", new Json.Items(items))
        .json();
  }
}
