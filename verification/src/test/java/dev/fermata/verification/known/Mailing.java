package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Locale;

/** A program that counts tuples by a value that its record changes, without having read one. */
final class Mailing {
  /** What a client stores. */
  record Typed(String email) {}

  record Address(String email) {
    Address {
      email = email.toLowerCase(Locale.ROOT);
    }
  }

  private Mailing() {}

  @Workflow
  static long count(Flow flow, Typed wanted) {
    return flow.count(Channels.named("list", Address.class).at("").where("email", wanted.email()));
  }
}
