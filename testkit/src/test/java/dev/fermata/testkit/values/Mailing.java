package dev.fermata.testkit.values;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Matches tuples with a record whose constructor changes them. */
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

  record Fee(long cents) {
    Fee {
      cents *= 100;
    }
  }

  record Unit() {}

  record Way(String name) {}

  static final Channel<Typed> TYPED = Channels.named("list", Typed.class).at("");
  private static final Channel<Member> LIST = Channels.named("list", Member.class).at("");
  private static final Duration DAY = Duration.ofDays(1);

  private Mailing() {}

  static Typed typed(String email) {
    return new Typed(email, BigDecimal.ONE, List.of("new"), new Place("Oslo", " High Street"), 1);
  }

  @Workflow
  static long countLikeTheFirst(Flow flow, Way way) {
    var units = Channels.named("list", Unit.class).at("");
    var unit = flow.read(units);
    var member = flow.fork(branch -> branch.read(LIST)).join();
    flow.sleep(Duration.ofSeconds(1));
    Pattern<?> pattern =
        switch (way.name()) {
          case "unit" -> units.exactly(unit);
          case "units" -> units;
          case "exactly" -> LIST.exactly(member);
          case "email" -> LIST.where("email", member.email());
          case "range" -> LIST.where("email", Is.between("a", "b"));
          case "fee" -> LIST.where("fee", member.fee());
          case "tags" -> LIST.where("tags", member.tags());
          case "place" -> LIST.where("place", member.place());
          case "place.city" -> LIST.where("place.city", member.place().city());
          default -> LIST.where("place.street", member.place().street());
        };
    return flow.count(pattern);
  }

  @Workflow
  static long count(Flow flow, Way email) {
    long count = flow.count(of(email.name()));
    flow.sleep(DAY);
    return count;
  }

  @Workflow
  static boolean isAbsent(Flow flow, Way email) {
    boolean absent = flow.tryRead(of(email.name())).isEmpty();
    flow.sleep(DAY);
    return absent;
  }

  @Workflow
  static String take(Flow flow, Way email) {
    return flow.take(of(email.name())).email();
  }

  /** Gives up on one member after an hour, and later takes another. */
  @Workflow
  static boolean waitAndTakeBob(Flow flow, Way email) {
    boolean came = flow.take(of(email.name()), Duration.ofHours(1)).isPresent();
    flow.sleep(DAY);
    var _ = flow.take(of("bob@x.org"));
    return came;
  }

  @Workflow
  static List<Long> countOwnChanges(Flow flow, Unit none) {
    flow.put(TYPED, typed("ANN@x.org"), 2);
    flow.put(TYPED, typed("Cy@x.org"));
    long before = flow.count(of("ann@x.org"));
    var _ = flow.take(of("ann@x.org"), 3);
    return List.of(before, flow.count(of("ann@x.org")));
  }

  @Workflow
  static boolean lookBesideACancelledTake(Flow flow, Unit none) {
    var other =
        flow.spawn(
            branch -> {
              var _ = branch.take(of("bob@x.org"));
              branch.sleep(DAY);
            });
    flow.sleep(Duration.ofSeconds(1));
    boolean absent = flow.tryRead(of("ann@x.org")).isEmpty();
    other.cancel();
    return absent;
  }

  @Workflow
  static void putFee(Flow flow, Unit none) {
    flow.put(Channels.named("fees", Fee.class).at(""), new Fee(1));
  }

  private static Pattern<Member> of(String email) {
    return LIST.where(Member::email, email);
  }
}
