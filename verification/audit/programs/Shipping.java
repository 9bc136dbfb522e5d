package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The audit deploys this again and again, each time with a higher version, and migrates to it. */
public final class Shipping {
  static final int VERSION = 0;
  // Every fourth version words its requests differently, so migrations to and from it must be refused.
  static final String DIALECT = VERSION % 4 == 3 ? "b" : "a";

  public record Coin() {}

  public record Receipt(String id) {}

  public record Parcel(String from, String to, int coins, int pauseMs) {}

  public record Question(String order, String dialect, long luck) {}

  public record Booking(String ref, boolean ok, int needsVersion) {}

  public record Label(String ref) {}

  public record Notice(String order, String booking) {}

  public record Noted() {}

  public record FollowUp(String id, String key) {}

  public record Shipped(int version, String dialect, long luck, String booking, String label) {}

  static final Channels<Coin> COINS = Channels.named("coins", Coin.class);
  static final Channels<Receipt> RECEIPTS = Channels.named("receipts", Receipt.class);
  static final Channels<Receipt> FOLLOW_UPS = Channels.named("follow-ups", Receipt.class);
  static final Operation<Question, Booking> BOOK = Operation.of("courier", "book", Booking.class).keyed();
  static final Operation<Question, Label> LABEL = Operation.of("courier", "label", Label.class);
  static final Operation<Notice, Noted> NOTIFY = Operation.of("courier", "notify", Noted.class);

  @Workflow(pauseOnFailure = true)
  public static Shipped ship(Flow flow, Parcel parcel) {
    if (!flow.tryTake(COINS.at(parcel.from()), parcel.coins())) {
      throw flow.abort("no-match");
    }
    var question = new Question(flow.id(), DIALECT, flow.random(1_000_000_000));
    var label = flow.fork(branch -> label(branch, question));
    var booking = flow.call(BOOK, question);
    if (DIALECT.equals("a") && booking.needsVersion() > VERSION) {
      throw new IllegalStateException("A later version is needed.");
    }
    flow.put(COINS.at(parcel.to()), new Coin(), parcel.coins());
    flow.put(RECEIPTS.at(parcel.to()), new Receipt(flow.id()));
    flow.callAfterCommit(NOTIFY, new Notice(flow.id(), booking.ref()));
    flow.startAfterCommit("followUp", new FollowUp(flow.id(), parcel.to()));
    flow.sleep(Duration.ofMillis(parcel.pauseMs()));
    if (!booking.ok()) {
      throw flow.abort("declined");
    }
    return new Shipped(VERSION, DIALECT, question.luck(), booking.ref(), label.join());
  }

  @Workflow
  public static void followUp(Flow flow, FollowUp followUp) {
    flow.put(FOLLOW_UPS.at(followUp.key()), new Receipt(followUp.id()));
  }

  private static String label(Flow flow, Question question) {
    try {
      return flow.call(LABEL, question).ref();
    } catch (CallFailed e) {
      return e.kind().name();
    }
  }
}
