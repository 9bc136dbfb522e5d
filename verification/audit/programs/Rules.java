package audit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One small workflow for each of the documents' rules about values, limits and repairs. */
public final class Rules {
  public enum Size {
    SMALL,
    LARGE
  }

  public record Job(String key, String mode) {}

  public record Sample(
      String text, BigDecimal price, long most, double ratio, Instant at, LocalDate day, Size size,
      Set<Integer> set, Map<String, List<Integer>> map, Optional<String> none) {}

  public record Offer(BigDecimal price, Instant at, Set<String> tags) {}

  public record Narrow(int number) {}

  public record Wide(int number, String colour) {}

  public record Text(String text) {}

  static final int VERSION = 0;
  static final Channels<Sample> SAMPLES = Channels.named("samples", Sample.class);
  static final Channels<Offer> OFFERS = Channels.named("offers", Offer.class);
  static final Channels<Narrow> NARROW = Channels.named("items", Narrow.class);
  static final Channels<Wide> WIDE = Channels.named("items", Wide.class);
  static final Channels<Text> TEXTS = Channels.named("texts", Text.class);
  static final Operation<Text, Narrow> ASK = Operation.of("clerk", "ask", Narrow.class).keyed();
  static final Operation<Text, Narrow> QUEUE = Operation.of("narrow", "queue", Narrow.class).keyed();

  @Workflow
  public static boolean roundTrip(Flow flow, Job job) {
    var sample =
        new Sample(
            "é 😀 \"\n", new BigDecimal("10.50"), Long.MAX_VALUE, 0.1, Instant.ofEpochSecond(1, 1),
            LocalDate.of(2024, 2, 29), Size.LARGE, Set.of(3, 1, 2), Map.of("a", List.of(2, 1)), Optional.empty());
    if (job.mode().equals("put")) {
      flow.put(SAMPLES.at(job.key()), sample);
      return true;
    }
    return flow.take(SAMPLES.at(job.key()).exactly(sample)).equals(sample);
  }

  @Workflow
  public static List<Long> matches(Flow flow, Job job) {
    var offers = OFFERS.at(job.key());
    return List.of(
        flow.count(offers.where(Offer::price, new BigDecimal("10.500"))),
        flow.count(offers.where(Offer::at, Instant.parse("2027-01-01T12:00:00Z"))),
        flow.count(offers.where(Offer::tags, Set.of("a", "b"))),
        flow.count(offers.where(Offer::price, Is.atMost(BigDecimal.TEN))));
  }

  @Workflow
  public static int narrow(Flow flow, Job job) {
    var item = flow.take(NARROW.at(job.key()));
    flow.put(NARROW.at(job.key()), job.mode().equals("changed") ? new Narrow(item.number() + 1) : item);
    if (job.mode().equals("widened")) {
      flow.put(Channels.named("archive", Wide.class).at(job.key()), flow.take(WIDE.at(job.key())));
    }
    return item.number();
  }

  @Workflow
  public static int asks(Flow flow, Job job) {
    System.getLogger("rules").log(System.Logger.Level.INFO, "the line of " + job.key());
    return VERSION + flow.call(job.mode().equals("queue") ? QUEUE : ASK, new Text(job.key())).number();
  }

  @Workflow
  public static String echo(Flow flow, Job job) {
    return String.format("%s", List.of(job.mode()));
  }

  @Workflow
  public static int limits(Flow flow, Job job) {
    flow.put(TEXTS.at(job.key()), new Text("first"));
    int amount = Integer.parseInt(job.mode().split(" ")[1]);
    switch (job.mode().split(" ")[0]) {
      case "bytes" -> flow.put(TEXTS.at(job.key() + "/more"), new Text("x".repeat(amount)));
      case "tuples" -> {
        for (int number = 0; number < amount; number++) {
          flow.put(NARROW.at(job.key()), new Narrow(number));
        }
      }
      case "starts" -> {
        for (int number = 0; number < amount; number++) {
          flow.startAfterCommit("echo", job);
        }
      }
      case "branches" -> {
        var numbers = new ArrayList<Integer>();
        while (numbers.size() < amount) {
          numbers.add(numbers.size());
        }
        flow.forkEach(numbers, (branch, _) -> nap(branch)).join();
      }
      case "loop" -> {
        for (long turns = 0; turns >= 0; turns++) {
          amount ^= 1;
        }
      }
      default -> {
        var hoard = new ArrayList<byte[]>();
        while (hoard.size() < amount) {
          hoard.add(new byte[1 << 20]);
        }
      }
    }
    return amount;
  }

  @Workflow
  public static void meddles(Flow flow, Job job) {
    flow.put(Channels.named(job.mode(), Text.class).at(""), new Text("mine"));
  }

  private static int nap(Flow flow) {
    flow.sleep(Duration.ofMillis(200));
    return 0;
  }
}
