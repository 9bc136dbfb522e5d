package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Locale;

/** Programs that count tuples by a value that their record changes. */
final class Mailing {
  /** What a client stores. */
  record Typed(String email) {}

  record Address(String email) {
    Address {
      email = email.toLowerCase(Locale.ROOT);
    }
  }

  record Unit() {}

  private Mailing() {}

  @Workflow
  static long addresses(Flow flow, Unit none) {
    var list = Channels.named("list", Address.class).at("");
    return flow.count(list.exactly(flow.read(list)));
  }

  @Workflow
  static long units(Flow flow, Unit none) {
    var list = Channels.named("list", Unit.class).at("");
    return flow.count(list.exactly(flow.read(list)));
  }

  @Workflow
  static long count(Flow flow, Typed wanted) {
    return flow.count(Channels.named("list", Address.class).at("").where("email", wanted.email()));
  }
}
