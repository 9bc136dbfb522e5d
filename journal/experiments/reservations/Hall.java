import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The program of million.py and races.py. */
public final class Hall {
  public record Seat(int n) {}

  public record Ok() {}

  public record Hoard(int first, int many, int keys, long millis) {}

  public record Wish(String key, int size, long millis, long nap, String then) {}

  public record Got(List<Integer> seats) {}

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class);
  static final Channels<Seat> PRICE = Channels.named("price", Seat.class);
  static final Operation<Got, Ok> TELL = Operation.of("desk", "tell", Ok.class).keyed().question();

  @Workflow
  public static void hoard(Flow flow, Hoard hoard) {
    for (int i = 0; i < hoard.many(); i++) {
      var seats = SEATS.at("k" + (hoard.first() + i) % hoard.keys());
      var got = flow.reserve(seats, 1, Duration.ofMillis(hoard.millis()));
      if (!got.isGranted()) {
        throw flow.abort(got.outcome().name());
      }
    }
    flow.sleep(Duration.ofDays(1));
  }

  @Workflow
  public static Got hold(Flow flow, Wish wish) {
    var _ = flow.read(PRICE.at("p"));
    var got = flow.reserve(SEATS.at(wish.key()), wish.size(), Duration.ofMillis(wish.millis()));
    if (!got.isGranted()) {
      throw flow.abort(got.outcome().name());
    }
    var seats = new ArrayList<Integer>();
    for (var copies : got.tuples()) {
      for (int i = 0; i < copies.count(); i++) {
        seats.add(copies.tuple().n());
      }
    }
    var _ = flow.call(TELL, new Got(seats));
    flow.sleep(Duration.ofMillis(wish.nap()));
    if (wish.then().equals("abort")) {
      throw flow.abort("regret");
    }
    return new Got(seats);
  }

  @Workflow
  public static Got grab(Flow flow, Wish wish) {
    var seat = flow.tryTake(SEATS.at(wish.key()));
    if (seat.isEmpty()) {
      throw flow.abort("TOO_FEW");
    }
    flow.sleep(Duration.ofMillis(wish.nap()));
    return new Got(List.of(seat.get().n()));
  }
}
