package dev.fermata.testkit.patches;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import java.time.Duration;

/** Three versions of one program. Each ends with its number, so that a test can tell them apart. */
final class Purchases {
  record Text(String text) {}

  static final Duration DAY = Duration.ofDays(1);
  static final Channel<Text> POLICY = Channels.named("policies", Text.class).at("");
  static final Channel<Text> AUDITS = Channels.named("audits", Text.class).asStock().at("");
  static final Mailbox<Text, Text> DECIDE = Mailbox.of("decide", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).keyed();

  private Purchases() {}

  static String run(Flow flow, String how, int version) {
    var result =
        switch (how) {
          case "approves" -> approve(flow, version);
          case "reminds" -> remind(flow, version);
          case "adds" -> add(flow, version);
          case "fails" -> divide(flow, version);
          case "chains" -> chain(flow);
          default -> askMany(flow, version, Integer.parseInt(how));
        };
    return (result + " v" + version).strip();
  }

  private static String approve(Flow flow, int version) {
    boolean isTaxed = version >= 2 && flow.patched("tax");
    if (version >= 2 && flow.patched("screening")) {
      flow.call(MAIL, new Text("screen"));
    }
    flow.call(MAIL, new Text(version >= 3 && flow.patched("typo") ? "approve" : "aprove"));
    var _ = flow.receive(DECIDE);
    if (version >= 2 && flow.patched("receipt")) {
      flow.call(MAIL, new Text("receipt"));
    }
    return isTaxed ? "taxed" : "";
  }

  private static String remind(Flow flow, int version) {
    var _ = flow.read(POLICY);
    for (int day = 0; day < 4; day++) {
      flow.call(MAIL, new Text((version >= 2 && flow.patched("typo") ? "the " : "teh ") + day));
      flow.sleep(DAY);
      flow.count(AUDITS.exactly(new Text("" + day))); // A new claim has all of them checked.
    }
    return "";
  }

  /** Only the second version has the patch. */
  private static String add(Flow flow, int version) {
    var answers = new StringBuilder();
    for (int day = 0; day < 5; day++) {
      answers.append(version == 2 && flow.patched("tax") ? "T" : "f");
      flow.sleep(DAY);
    }
    return answers.toString();
  }

  private static String divide(Flow flow, int version) {
    int zero = flow.call(MAIL, new Text("")).text().length();
    return "" + (version >= 2 && flow.patched("zero") ? 0 : 1 / zero);
  }

  private static String chain(Flow flow) {
    flow.startAfterCommit(flow.id() + "-child", "purchase", new Text("0"));
    return "";
  }

  private static String askMany(Flow flow, int version, int names) {
    for (int name = 0; version >= 2 && name < names; name++) {
      flow.patched("name " + name);
    }
    return "";
  }
}
