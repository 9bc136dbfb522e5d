package dev.fermata.triggers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a trigger that its controller writes: one tuple, under the trigger's name. */
final class TriggerState {
  static final String CHANNEL = Definition.CHANNEL + ".state";

  private static final int MAX_ERROR_CHARS = 400;

  /**
   * A workflow that is recorded before it is started, or a consumer's tuple that awaits a retry.
   *
   * @param id the workflow's; empty while the tuple awaits a retry
   * @param digest of a consumer's tuple and its key; empty for a schedule
   * @param series the same in all of a consumer's attempts at one tuple; empty for a schedule
   * @param scheduledMillis a schedule's time, or the earliest at which a consumer's tuple may have
   *     come, as far as a restore must know
   * @param notBeforeMillis when the retry is due; for a schedule, when the run was recorded
   * @param sentKeys what the series' attempts have sent, up to the last that has ended
   */
  record Run(
      String id,
      String key,
      String digest,
      String series,
      int failures,
      long scheduledMillis,
      long notBeforeMillis,
      SentKeys sentKeys) {
    static Run ofSchedule(String id, long scheduledMillis, long nowMillis) {
      return new Run(id, "", "", "", 0, scheduledMillis, nowMillis, SentKeys.getDefaultInstance());
    }

    Run awaitingRetry(int failuresSoFar, long atMillis, SentKeys sentSoFar) {
      return new Run("", key, digest, series, failuresSoFar, scheduledMillis, atMillis, sentSoFar);
    }

    /** A tuple at which no attempt has been made. */
    static Run unattempted(String key, String digest, long atMillis) {
      return new Run("", key, digest, "", 0, 0, atMillis, SentKeys.getDefaultInstance());
    }

    static Run parse(Json json) {
      var run = JsonObject.of(json);
      return new Run(
          run.text("id"),
          run.text("key"),
          run.text("digest"),
          run.has("series") ? run.text("series") : "",
          (int) run.number("failures", 0, 0, Integer.MAX_VALUE - 1),
          run.number("scheduled"),
          run.number("notBefore"),
          parseKeys(run.has("sentKeys") ? run.text("sentKeys") : ""));
    }

    private static SentKeys parseKeys(String base64) {
      try {
        return SentKeys.parseFrom(Base64.getDecoder().decode(base64));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException("'sentKeys' cannot be read", e);
      }
    }

    Json json() {
      var json = new JsonObject();
      if (sentKeys.getSerializedSize() > 0) {
        json = json.with("sentKeys", Base64.getEncoder().encodeToString(sentKeys.toByteArray()));
      }
      return json.with("id", id)
          .with("key", key)
          .with("digest", digest)
          .with("series", series)
          .with("failures", failures)
          .with("scheduled", scheduledMillis)
          .with("notBefore", notBeforeMillis)
          .json();
    }

    int keyBytes() {
      return TriggerState.keyBytes(key);
    }

    /** A time beyond the longest backoff was written by a wrong clock, and is not waited for. */
    boolean isDueAt(long nowMillis) {
      long wait = notBeforeMillis - nowMillis;
      return wait <= 0 || wait > WorkflowTimings.CONSUMER_RETRY.millisAfter(failures);
    }

    boolean isOpen() {
      return !id.isEmpty();
    }
  }

  /** Random, and new with each write, so that a take of it is a compare-and-set. */
  String version = "";

  /** That of the definition from whose time a schedule has last gone on. */
  String revision = "";

  /** The latest backup after whose restore a consumer has had a run for each of its tuples. */
  String caughtUpWith = "";

  /** When that was, or else when the trigger was first defined. A change or a pause keeps it. */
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
    state.caughtUpWith = json.has("caughtUpWith") ? json.text("caughtUpWith") : "";
    state.caughtUpMillis = json.has("caughtUp") ? json.number("caughtUp") : 0;
    state.handledMillis = json.number("handled");
    if (json.has("handledTimes")) {
      state.handledTimes.read(json.items("handledTimes"));
    }
    state.committed = json.number("committed");
    state.failed = json.number("failed");
    state.skipped = json.number("skipped");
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

  /** Takes a run off the list. After a failure a consumer's tuple stays on it, for a retry. */
  void end(Run run, RunWatcher.RunStatus how, long nowMillis) {
    boolean hadPlace = runs.remove(run);
    switch (how) {
      case RunWatcher.Committed _ -> committed++;
      case RunWatcher.Failed refused when refused.wasRefused() && !run.digest().isEmpty() ->
          runs.add(
              run.awaitingRetry(
                  run.failures(),
                  nowMillis + WorkflowTimings.FAILED_MOVE_MILLIS,
                  refused.sentKeys().orElse(run.sentKeys())));
      case RunWatcher.Failed(var why, var lostItsTuple, var sentKeys) -> {
        failed++;
        noteError(run.id() + ": " + why);
        if (run.digest().isEmpty()) {
          return;
        }
        // One that was set aside has waited for a person. A backoff would only block a place.
        long backoff =
            hadPlace
                ? WorkflowTimings.CONSUMER_RETRY.millisAfter(lostItsTuple ? 0 : run.failures())
                : 0;
        // An equal tuple that is there by the retry of a lost one is another, and begins anew.
        runs.add(
            lostItsTuple
                ? Run.unattempted(run.key(), run.digest(), nowMillis + backoff)
                : run.awaitingRetry(
                    run.failures() + 1, nowMillis + backoff, sentKeys.orElse(run.sentKeys())));
      }
      default -> {
        // It keeps its series, since the cluster that a backup came from may have started it.
        if (!run.digest().isEmpty()) {
          runs.add(run.awaitingRetry(run.failures(), nowMillis, run.sentKeys()));
        }
      }
    }
  }

  /** Half of a surrogate pair has no JSON, so the way through UTF-8 replaces it. */
  void noteError(String error) {
    lastError = new String(error.substring(0, offsetWithin(error)).getBytes(UTF_8), UTF_8);
  }

  /** The bytes that a run's key takes in the tuple. An escaped character takes up to six. */
  static int keyBytes(String key) {
    return new Json.Text(key).canonical().size();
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
