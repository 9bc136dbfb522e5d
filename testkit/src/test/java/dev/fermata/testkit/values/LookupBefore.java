package dev.fermata.testkit.values;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The first version of a workflow, whose record changes nothing. */
final class LookupBefore {
  record Member(String email) {}

  record Query(String name) {}

  private LookupBefore() {}

  @Workflow
  static boolean isAbsent(Flow flow, Query email) {
    var list = Channels.named("list", Member.class).at("");
    boolean absent = flow.tryRead(list.where("email", email.name())).isEmpty();
    flow.sleep(Duration.ofDays(1));
    return absent;
  }
}
