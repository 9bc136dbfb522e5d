package dev.fermata.stubs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A request that reached a service, and what the service made of it. Times are on {@link Clock}.
 *
 * @param subject the supplier of a quote, the round of a report, otherwise empty
 * @param respondedAt when the response is sent, which for a deferred answer is just the 202
 * @param ref unique to this visit, even among repeats; for a report, the digest that was reported
 * @param value the amount of a quote; 1 for yes and 0 for no
 * @param repeat null unless the request says that it is one
 */
public record ReceivedCall(
    Service service,
    String workflow,
    String subject,
    String key,
    String token,
    long bodyDigest,
    long arrivedAt,
    long respondedAt,
    Disposition disposition,
    String ref,
    long value,
    @Nullable Repeat repeat) {

  private static final String LETTERS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 .";

  /** What becomes of a request. */
  public enum Disposition {
    ANSWERED,
    DEFERRED,
    FAILED,
    /** Its value is the milliseconds of its {@code Retry-After}. */
    THROTTLED,
    DROPPED,
    IGNORED
  }

  String answer(int termsBytes) {
    var start = "{\"ref\":\"" + ref + "\",";
    return switch (service) {
      case SUPPLIER -> start + "\"amount\":" + value + ",\"terms\":\"" + terms(termsBytes) + "\"}";
      case CREDIT -> start + "\"ok\":" + (value == 1) + "}";
      case APPROVER -> start + "\"approved\":" + (value == 1) + "}";
      case AUDITOR -> "{}";
    };
  }

  /** Random text, since a store would compress anything regular to nothing. It follows the ref. */
  private String terms(int length) {
    var noise = new byte[length];
    new SplittableRandom(ref.hashCode()).nextBytes(noise);
    for (int i = 0; i < length; i++) {
      noise[i] = (byte) LETTERS.charAt(noise[i] & 63);
    }
    return new String(noise, US_ASCII);
  }
}
