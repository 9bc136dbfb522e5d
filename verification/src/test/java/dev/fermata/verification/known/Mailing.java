package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Locale;

/** A program that reads a tuple, and then counts those that equal what it has read. */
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
}
