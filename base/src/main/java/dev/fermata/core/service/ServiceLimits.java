package dev.fermata.core.service;

import dev.fermata.core.schema.CallRate;
import dev.fermata.core.schema.View;
import java.time.Duration;
import java.util.regex.Pattern;

/** Reads the limits that a deploy gives a service: its calls at once, and its rate. */
public final class ServiceLimits {
  private static final Pattern RATE = Pattern.compile("([0-9]{1,7})/([1-9][0-9]{0,3})?([smh])");

  private ServiceLimits() {}

  /** Reads a rate such as {@code 10/s} or {@code 500/15m}. {@code 0} is no limit. */
  public static CallRate parseRate(String text) {
    var parts = RATE.matcher(text);
    if (text.equals("0")) {
      return CallRate.getDefaultInstance();
    } else if (!parts.matches() || Integer.parseInt(parts.group(1)) == 0) {
      throw new IllegalArgumentException(
          "'rate' must be of the form NAME=10/s, NAME=500/15m or NAME=100/h. NAME=0 removes it.");
    }
    var period =
        Duration.parse("PT" + (parts.group(2) == null ? "1" : parts.group(2)) + parts.group(3));
    return CallRate.newBuilder()
        .setCalls(Integer.parseInt(parts.group(1)))
        .setMillis(period.toMillis())
        .build();
  }

  /** It has no calls if the service has no such limit. */
  public static CallRate rate(View view, String service) {
    return view.getServiceRatesOrDefault(service, CallRate.getDefaultInstance());
  }

  /** Whether the service allows fewer calls at once than there are shards to share them. */
  public static boolean isIndivisible(View view, String service) {
    int limit = view.getServiceLimitsOrDefault(service, 0);
    int shards = view.getGroupsCount() - 1;
    // Each needs a second place, since it keeps its last for a confirm or a release.
    return limit > 0 && shards > 1 && limit < 2 * shards;
  }

  /** Whether each attempt needs a permit from the control group's leader. */
  public static boolean needsPermits(View view, String service) {
    return rate(view, service).getCalls() > 0 || isIndivisible(view, service);
  }
}
