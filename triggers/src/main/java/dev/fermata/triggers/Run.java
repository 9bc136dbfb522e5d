package dev.fermata.triggers;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.home.state.DeedHistory;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import java.util.Base64;
import java.util.Collection;

/**
 * A workflow that is recorded before it is started, or a consumer's tuple that awaits a retry.
 *
 * @param id the workflow's; empty while the tuple awaits a retry
 * @param scheduledMillis a schedule's time, or when a consumer first chose its tuple
 * @param notBeforeMillis when the retry is due; for a schedule, when the run was recorded
 * @param deeds the {@link DeedHistory} of the series, up to the last attempt that has ended
 */
record Run(
    String id,
    Series series,
    int failures,
    long scheduledMillis,
    long notBeforeMillis,
    SentKeys deeds) {
  private static final SentKeys NO_DEEDS = SentKeys.getDefaultInstance();

  /**
   * What all of a consumer's attempts at one copy of a tuple share. A schedule's run has only the
   * last part, and earlier releases have stored only the first three.
   *
   * @param name random. The keys of the deeds derive from it
   * @param digest of the tuple and its key
   * @param channel the stored name of the tuple's channel
   * @param trustedIn the trigger's {@link Definition#trustedIn} when the series began
   */
  record Series(String name, String key, String digest, String channel, String trustedIn) {}

  static Run ofSchedule(String id, long scheduledMillis, long nowMillis, String trustedIn) {
    return new Run(
        id, new Series("", "", "", "", trustedIn), 0, scheduledMillis, nowMillis, NO_DEEDS);
  }

  static Run parse(Json json) {
    var run = JsonObject.of(json);
    return new Run(
        run.text("id"),
        new Series(
            run.textOrEmpty("series"),
            run.text("key"),
            run.text("digest"),
            run.has("channel")
                ? Namespace.named(run.text("namespace")).stored(run.text("channel"))
                : "",
            run.textOrEmpty("trustedIn")),
        (int) run.number("failures", 0, 0, Integer.MAX_VALUE - 1),
        run.number("scheduled"),
        run.number("notBefore"),
        parseDeeds(run.textOrEmpty("sentKeys")));
  }

  private static SentKeys parseDeeds(String base64) {
    try {
      return SentKeys.parseFrom(Base64.getDecoder().decode(base64));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("'sentKeys' cannot be read", e);
    }
  }

  /** A run that an earlier release has stored gives the same tuple again, so it can be taken. */
  Json json() {
    var json = new JsonObject();
    if (!series.channel().isEmpty()) {
      json.with("namespace", Namespace.of(series.channel()).name());
      json.with("channel", Namespace.localName(series.channel()));
    }
    return json.withUnlessEmpty("sentKeys", Base64.getEncoder().encodeToString(deeds.toByteArray()))
        .withUnlessEmpty("trustedIn", series.trustedIn())
        .with("id", id)
        .with("key", key())
        .with("digest", digest())
        .with("series", series.name())
        .with("failures", failures)
        .with("scheduled", scheduledMillis)
        .with("notBefore", notBeforeMillis)
        .json();
  }

  String key() {
    return series.key();
  }

  String digest() {
    return series.digest();
  }

  boolean isOpen() {
    return !id.isEmpty();
  }

  boolean hasTuple() {
    return !digest().isEmpty();
  }

  boolean hasDeeds() {
    return DeedHistory.hasDeeds(deeds);
  }

  Run awaitingRetry(int failuresSoFar, long atMillis) {
    return new Run("", series, failuresSoFar, scheduledMillis, atMillis, deeds);
  }

  /** An equal tuple, at which no attempt has been made. */
  Run unattempted(long atMillis) {
    return new Run(
        "", new Series("", key(), digest(), series.channel(), ""), 0, 0, atMillis, NO_DEEDS);
  }

  Run withDeeds(SentKeys sentSoFar) {
    return new Run(id, series, failures, scheduledMillis, notBeforeMillis, sentSoFar);
  }

  /** Its next attempt then waits for an operator. */
  Run withUnknownDeeds() {
    return withDeeds(DeedHistory.unknownSince(scheduledMillis));
  }

  /** Gives up its list of deeds, if that does not fit beside those of the others. */
  Run fittedAmong(Collection<Run> others, long maxDeedBytes) {
    if (!hasDeeds()) {
      return withDeeds(NO_DEEDS);
    }
    return deedBytes(others) + deeds.getSerializedSize() <= maxDeedBytes
        ? this
        : withUnknownDeeds();
  }

  static long deedBytes(Collection<Run> runs) {
    return runs.stream().mapToLong(it -> it.deeds.getSerializedSize()).sum();
  }

  /** The bytes that its key and channel take in a tuple. An escaped character takes up to six. */
  int keyBytes() {
    return new Json.Text(key() + series.channel()).canonical().size();
  }

  /** A time beyond the longest wait was written by wrong clocks, and is not waited for. */
  boolean isDueAt(long nowMillis) {
    long wait = notBeforeMillis - nowMillis;
    long backoff = WorkflowTimings.CONSUMER_RETRY.millisAfter(failures);
    return wait <= 0 || wait > backoff + WorkflowTimings.FAILED_MOVE_MILLIS;
  }
}
