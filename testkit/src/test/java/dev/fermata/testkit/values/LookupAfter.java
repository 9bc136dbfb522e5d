package dev.fermata.testkit.values;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Locale;

/** {@link LookupBefore}, with a record that makes an address lower case. */
final class LookupAfter {
  record Member(String email) {
    Member {
      email = email.toLowerCase(Locale.ROOT);
    }
  }

  record Query(String name) {}

  private LookupAfter() {}

  @Workflow
  static boolean isAbsent(Flow flow, Query email) {
    var list = Channels.named("list", Member.class).at("");
    boolean absent = flow.tryRead(list.where("email", email.name())).isEmpty();
    flow.sleep(Duration.ofDays(1));
    return absent;
  }
}
