package dev.fermata.core.service;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.RetryPolicy;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;

/** Reads a call's {@link RetryPolicy}: which statuses are retried, how often, and how soon. */
public final class Retries {
  private static final Retry DEFAULT = Retry.standard();
  private static final long MAX_DELAY_MILLIS = Duration.ofDays(3_650).toMillis();

  private static final long KEY_LIFETIME_MILLIS = Operation.Keys.STANDARD.lifetime().toMillis();
  private static final long MAX_IN_PROGRESS_MILLIS = Duration.ofMinutes(10).toMillis();
  private static final int CONFLICT = 409;
  private static final int NOT_IMPLEMENTED = 501;

  /** The three forms that RFC 9110 has for a date. */
  private static final DateTimeFormatter HTTP_DATE =
      new DateTimeFormatterBuilder()
          .appendOptional(RFC_1123_DATE_TIME)
          .appendPattern("[EEEE, dd-MMM-yy HH:mm:ss 'GMT'][EEE MMM ppd HH:mm:ss yyyy]")
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private Retries() {}

  /**
   * Whether the service may have acted on a request that got this status. A proxy reports a lost
   * answer as 502, 503 or 504, and a service can fail with 500 after its work is done.
   */
  public static boolean leavesOutcomeUnknown(int status) {
    return status >= 500 && status != NOT_IMPLEMENTED;
  }

  /** Whether this is how a service says that an earlier attempt at the call is still under way. */
  public static boolean mayMeanInProgress(Intent intent, int status) {
    return status == CONFLICT
        && intent.getKind() == Intent.Kind.KEYED
        && intent.getEnds() == Intent.Ends.NOTHING;
  }

  /** Whether this is how a service says that another workflow has sent the call's key. */
  public static boolean mayMeanAnothersAttempt(Intent intent, int status) {
    return status == CONFLICT && intent.getSharedKey();
  }

  /** Whether a call still waits for an attempt that has been in progress for this long. */
  public static boolean outwaits(Intent intent, long inProgressMillis) {
    boolean endsByItself = intent.getTimeoutMillis() > 0 && !intent.getDetached();
    return endsByItself || inProgressMillis < MAX_IN_PROGRESS_MILLIS;
  }

  /**
   * The same if only a shared key explains the conflict. That may well be a true one, which the
   * program must get in place of a timeout. So it is not tried again with less time left than two
   * such waits.
   */
  public static boolean outwaitsAnother(long inProgressMillis, long waitMillis, long leftMillis) {
    return inProgressMillis < MAX_IN_PROGRESS_MILLIS && 2 * waitMillis < leftMillis;
  }

  /** For how long the service is taken to remember the call's key. */
  public static long keyLifetimeMillis(Intent intent) {
    return intent.getKeyLifetimeMillis() > 0 ? intent.getKeyLifetimeMillis() : KEY_LIFETIME_MILLIS;
  }

  public static boolean isSuccess(int status) {
    return status >= 200 && status < 300;
  }

  /**
   * Whether the status means that the service is unavailable now, as opposed to refusing this
   * request.
   */
  public static boolean isTransient(int status) {
    return status == 408 || status == 429 || (status >= 500 && status < 600);
  }

  /** Whether a response with this status is a failed attempt, and not the call's answer. */
  public static boolean retries(Intent intent, int status) {
    var statuses = intent.getRetry().getStatusesList();
    return intent.getKind() == Intent.Kind.KEYED
        && !isSuccess(status)
        && !isUsedUp(intent, 1)
        && (statuses.isEmpty() ? isTransient(status) : statuses.contains(status));
  }

  /**
   * Whether this many failed statuses exhaust the call's attempts. A detached call has no such
   * limit.
   */
  public static boolean isUsedUp(Intent intent, int failedStatuses) {
    int attempts = intent.getRetry().getAttempts();
    return !intent.getDetached()
        && failedStatuses >= (attempts == 0 ? DEFAULT.attempts() : attempts);
  }

  /**
   * How long to wait after a failed attempt: exponential backoff with "equal jitter", so between
   * half and all of the step, and never less than the service has asked for.
   *
   * @param failures counts from 1
   * @param jitterSeed any number that is the same on all replicas
   */
  public static long delayMillis(
      RetryPolicy policy, int failures, long retryAfterMillis, long jitterSeed) {
    long first = orDefault(policy.getFirstBackoffMillis(), DEFAULT.firstBackoff());
    long longest = orDefault(policy.getLongestBackoffMillis(), DEFAULT.longestBackoff());
    long step = (long) Math.min(Math.scalb((double) first, failures - 1), (double) longest);
    long backoff = step - Math.floorMod(jitterSeed, step / 2 + 1);
    return delayMillis(Math.max(retryAfterMillis, backoff));
  }

  /** How much shard time must pass before a retry that is to wait this long. */
  public static long delayMillis(long askedMillis) {
    // Shard time is in whole milliseconds, so one more keeps the retry from being early.
    return Math.min(askedMillis, MAX_DELAY_MILLIS) + 1;
  }

  /**
   * What {@code Retry-After} asks for, as seconds or as a date. 0 if it is absent or garbled. A
   * date is compared with the response's own {@code Date}, since this node's clock may be wrong.
   */
  public static long retryAfterMillis(List<HttpHeader> headers, long wallMillis) {
    long millis = 0;
    for (var text : valuesOf("retry-after", headers)) {
      if (text.matches("[0-9]+(\\.[0-9]+)?")) {
        millis = Math.max(millis, (long) Math.ceil(Double.parseDouble(text) * 1_000));
      } else {
        var dates = valuesOf("date", headers);
        long now = dates.isEmpty() ? wallMillis : parseDate(dates.getFirst(), wallMillis);
        millis = Math.max(millis, parseDate(text, now) - now);
      }
    }
    return millis;
  }

  private static List<String> valuesOf(String name, List<HttpHeader> headers) {
    return headers.stream()
        .filter(header -> header.getName().equals(name))
        .map(header -> header.getValue().strip())
        .toList();
  }

  private static long parseDate(String text, long otherwise) {
    try {
      return ZonedDateTime.parse(text, HTTP_DATE).toInstant().toEpochMilli();
    } catch (DateTimeException _) {
      return otherwise;
    }
  }

  private static long orDefault(long millis, Duration otherwise) {
    return millis <= 0 ? otherwise.toMillis() : Math.min(millis, MAX_DELAY_MILLIS);
  }

  /** Whether a service may have acted, though it refused with this status. */
  public static boolean mayFollowAction(int status) {
    return leavesOutcomeUnknown(status) || status == 302 || status == 303;
  }
}
