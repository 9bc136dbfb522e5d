package dev.fermata.testkit.values;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Reads a tuple with a record that changes it, and then counts those that equal it. */
final class Mailing {
  record Place(String city, String street) {}

  /** What a client stores. */
  record Typed(String email, BigDecimal fee, List<String> tags, Place place, int more) {}

  record Member(String email, BigDecimal fee, List<String> tags, Place place) {
    Member {
      email = email.toLowerCase(Locale.ROOT);
      fee = fee.setScale(2);
      tags = List.copyOf(tags);
      place = new Place(place.city(), place.street().strip());
    }
  }

  record Unit() {}

  record Way(String name) {}

  private Mailing() {}

  @Workflow
  static long count(Flow flow, Way way) {
    var units = Channels.named("list", Unit.class).at("");
    var list = Channels.named("list", Member.class).at("");
    var unit = flow.read(units);
    var member = flow.fork(branch -> branch.read(list)).join();
    flow.sleep(Duration.ofSeconds(1));
    Pattern<?> pattern =
        switch (way.name()) {
          case "unit" -> units.exactly(unit);
          case "units" -> units;
          case "exactly" -> list.exactly(member);
          case "email" -> list.where("email", member.email());
          case "fee" -> list.where("fee", member.fee());
          case "tags" -> list.where("tags", member.tags());
          case "place" -> list.where("place", member.place());
          case "place.city" -> list.where("place.city", member.place().city());
          default -> list.where("place.street", member.place().street());
        };
    return flow.count(pattern);
  }
}
