package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Scripted.MOMENT;
import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.LAMPS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.UNIT;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Scripted.Script;
import dev.fermata.testkit.rules.Scripted.Step;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a random script among the same random events on each kind of {@link Workers}. At every
 * moment, all that the outside sees must be the same. Run more with {@code -Dfrom=0 -Dseeds=1000}.
 */
class WorkersAgreeTest {
  private enum Happening {
    NEW_PRICE,
    OLD_PRICE,
    LAMP_SOLD,
    LAMP_DELIVERED,
    MESSAGE,
    TUPLE,
    POST,
    NOTHING
  }

  private static final List<Step> FIRST_STEPS =
      List.of(Step.READ_PRICE, Step.SEE_LAMP, Step.TAKE_LAMP, Step.AWAIT_LAMP);

  private record Seen(String state, List<Text> mails, Map<String, List<String>> labels) {}

  static LongStream seeds() {
    long from = Long.getLong("from", 0);
    return LongStream.range(from, from + Long.getLong("seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noKindOfWorkerShowsInWhatAWorkflowDoes(long seed) {
    var random = new Random(new Random(seed).nextLong());
    var steps = new ArrayList<>(pick(random, FIRST_STEPS, 1));
    steps.addAll(pick(random, List.of(Step.values()), random.nextInt(3, 8)));
    var happenings = pick(random, List.of(Happening.values()), 9);
    int lamps = random.nextInt(3);

    var expected = new Trial(Workers.PLAIN, steps, lamps).through(happenings);

    for (var workers : List.of(Workers.GUESSING, Workers.SANDBOXED, Workers.EVICTING)) {
      assertThat(new Trial(workers, steps, lamps).through(happenings))
          .as("%s, on %s with %d lamps among %s", workers, steps, lamps, happenings)
          .isEqualTo(expected);
    }
  }

  private static <T> List<T> pick(Random random, List<T> choices, int count) {
    return Stream.generate(() -> choices.get(random.nextInt(choices.size()))).limit(count).toList();
  }

  private static final class Trial extends OnEachWorker {
    private final Stub<Text, Text> approver = cluster.stub(Scripted.APPROVE, Text.class);
    private final long began;
    private final Run run;
    private int posted;

    Trial(Workers workers, List<Step> steps, int lamps) {
      super(workers, Scripted.class);
      List.of(quotes, told, cluster.stub(Scripted.FETCH, Text.class))
          .forEach(stub -> stub.answer(it -> it));
      cluster.put(PRICE, new Price(0));
      if (lamps > 0) {
        cluster.put(LAMPS, UNIT, lamps);
      }
      began = millis();
      run = cluster.start("follow", new Script(steps, began));
    }

    List<Seen> through(List<Happening> happenings) {
      var seen = new ArrayList<Seen>();
      for (var happening : happenings) {
        long due = began + (seen.size() + 1) * MOMENT.toMillis();
        cluster.skip(Duration.ofMillis(due - millis()));
        seen.add(new Seen(state(), List.copyOf(told.requests()), run.labels()));
        if (!run.isRunning() || run.status().hasPaused()) {
          break;
        }
        happen(happening, seen.size());
      }
      return seen;
    }

    private String state() {
      var status = run.status();
      assertThat(status.getEnding().getDetail()).as("the script's failure").isEmpty();
      return status.getPaused().getReason()
          + status.getEnding().getReason()
          + status.getEnding().getResult().toStringUtf8()
          + status.getReport().getProgress().toStringUtf8();
    }

    private void happen(Happening happening, int moment) {
      switch (happening) {
        case NEW_PRICE -> setPrice(moment);
        case OLD_PRICE -> setPrice(0);
        case LAMP_SOLD -> start("sell");
        case LAMP_DELIVERED -> cluster.put(LAMPS, UNIT);
        case MESSAGE -> run.send(INBOX, "m" + moment, new Text("message " + moment));
        case TUPLE -> cluster.put(APPROVALS, new Text("tuple " + moment));
        case POST -> {
          for (; posted < approver.requests().size(); posted++) {
            approver.next().answer(YES);
          }
        }
        case NOTHING -> {}
      }
    }

    private void setPrice(long cents) {
      cluster.start("reprice", new Price(cents)).committed();
    }
  }
}
