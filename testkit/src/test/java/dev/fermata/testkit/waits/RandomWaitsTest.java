package dev.fermata.testkit.waits;

import static dev.fermata.testkit.waits.Scripts.PRICES;
import static dev.fermata.testkit.waits.Scripts.TOKENS;
import static dev.fermata.testkit.waits.Scripts.VALUES;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.waits.Scripts.Done;
import dev.fermata.testkit.waits.Scripts.Note;
import dev.fermata.testkit.waits.Scripts.Part;
import dev.fermata.testkit.waits.Scripts.Price;
import dev.fermata.testkit.waits.Scripts.Report;
import dev.fermata.testkit.waits.Scripts.Script;
import dev.fermata.testkit.waits.Scripts.Step;
import dev.fermata.testkit.waits.Scripts.Token;
import dev.fermata.testkit.waits.Scripts.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random scripts of timed waits, among tuples that come and go. Each must come to an end once the
 * space is at rest, and what it reports must be true of the space at its commit.
 */
@ParameterizedClass
@EnumSource(Workers.class)
class RandomWaitsTest {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final List<Verb> VERBS =
      Stream.concat(Collections.nCopies(6, Verb.WAIT).stream(), Stream.of(Verb.values())).toList();

  @Parameter private Workers workers = Workers.PLAIN;

  private final List<Token> space = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private SplittableRandom random;
  private TestCluster cluster;
  private int price;

  static IntStream seeds() {
    int first = Integer.getInteger("waits.from", 0);
    return IntStream.range(first, first + Integer.getInteger("waits.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aScriptEndsAndIsTrueAtItsCommit(int seed) {
    random = new SplittableRandom(seed);
    cluster = workers.cluster(random.nextInt(3) == 0, Scripts.class);
    var deeds = cluster.stub(Scripts.DEED, Note.class).answer(it -> it);
    cluster.stub(Scripts.QUESTION, Note.class).answer(it -> it);
    cluster.put(PRICES.at(""), new Price(price));
    int shape = random.nextInt(5);
    boolean sharesKeys = shape >= 3;
    var side = shape < 2 ? List.<Step>of() : steps(sharesKeys ? List.of("a") : List.of("c"));
    var script = new Script(steps(List.of("a", "a", "a", "b")), side, shape == 4);
    story.add("seed " + seed + ": " + script);

    var run = cluster.start("script", script);
    for (int events = random.nextInt(2, 14); events > 0 && pass(run, 12); events--) {
      disturb(run);
    }
    for (int turns = 0; turns < 100 && pass(run, 120); turns++) {
      assertThat(run.status().getRewinds()).as("%s", story).isLessThan(100);
    }

    assertThat(run.isRunning()).as("%s, then %s", story, run.status()).isFalse();
    assertThat(deeds.requests()).as("%s", story).doesNotHaveDuplicates();
    if (script.cancels() && run.ending().getReason().equals("entangled")) {
      return;
    }
    var report = run.result(Report.class);
    story.add(report.toString());
    if (!sharesKeys || script.cancels()) {
      checkInTurn(script.main(), report.main());
      checkInTurn(script.side(), report.side());
    } else {
      var all = Stream.concat(report.main().stream(), report.side().stream()).toList();
      all.forEach(done -> space.addAll(done.put()));
      all.forEach(done -> done.taken().forEach(this::remove));
    }
    assertThat(committedTokens()).as("%s", story).containsExactlyInAnyOrderElementsOf(space);
  }

  /** Lets some seconds pass, and returns whether the workflow is still running. */
  private boolean pass(Run run, int mostSeconds) {
    int seconds = random.nextInt(1, mostSeconds);
    story.add(seconds + " s");
    cluster.skip(ofSeconds(seconds).plusMillis(137));
    if (run.isRunning() && run.status().hasPaused()) {
      assertThat(run.status().getPaused().getReason()).as("%s", story).isEqualTo("conflict");
      story.add("waive");
      run.waive();
      cluster.skip(ofSeconds(1));
    }
    return run.isRunning();
  }

  private void disturb(Run run) {
    int choice = random.nextInt(10);
    if (choice < 6) {
      var token = new Token(KEYS.get(Math.max(0, random.nextInt(-2, 3))), random.nextInt(VALUES));
      story.add("put " + token);
      cluster.put(TOKENS.at(token.key()), token);
      space.add(token);
    } else if (choice < 7 && !space.isEmpty()) {
      var token = space.remove(random.nextInt(space.size()));
      story.add("take " + token);
      cluster.take(TOKENS.at(token.key()), token, 1);
    } else if (choice < 9) {
      story.add("price " + ++price);
      cluster.put(PRICES.at(""), new Price(price));
      cluster.take(PRICES.at(""), new Price(price - 1), 1);
    } else {
      story.add("failover");
      cluster.failOver();
    }
  }

  /** Runs the steps alone on the space. A timeout may overlook what later steps take. */
  private void checkInTurn(List<Step> steps, List<Done> report) {
    for (int at = 0; at < report.size(); at++) {
      var done = report.get(at);
      var step = steps.get(done.step());
      if (!done.found()) {
        var visible = new ArrayList<>(space);
        if (step.verb() == Verb.WAIT) {
          takenFromOthers(report.subList(at, report.size())).forEach(visible::remove);
        }
        assertThat(isServed(step, visible)).as("step %d of %s", done.step(), story).isFalse();
      }
      assertThat(space).as("%s", story).containsAll(done.read());
      done.taken().forEach(this::remove);
      space.addAll(done.put());
    }
  }

  /** A take that the script's own later put serves makes no copy less spare. */
  private static List<Token> takenFromOthers(List<Done> steps) {
    var own = new ArrayList<Token>();
    var taken = new ArrayList<Token>();
    for (var done : steps) {
      done.taken().stream().filter(token -> !own.remove(token)).forEach(taken::add);
      own.addAll(done.put());
    }
    return taken;
  }

  /** The parts of a join have different keys. */
  private static boolean isServed(Step step, List<Token> tokens) {
    long served =
        step.parts().stream()
            .filter(part -> tokens.stream().filter(part::matches).count() >= part.copies())
            .count();
    return step.either() ? served > 0 : served == step.parts().size();
  }

  private void remove(Token token) {
    assertThat(space.remove(token)).as("%s is there in %s", token, story).isTrue();
  }

  private List<Token> committedTokens() {
    return KEYS.stream()
        .flatMap(key -> cluster.readAll(TOKENS.at(key)).stream())
        .flatMap(it -> Collections.nCopies((int) it.count(), it.tuple()).stream())
        .toList();
  }

  private List<Step> steps(List<String> keys) {
    var steps = new ArrayList<Step>();
    if (random.nextBoolean()) {
      steps.add(new Step(Verb.READ_PRICE, List.of(), false, -1));
    }
    for (int more = random.nextInt(1, 8); more > 0; more--) {
      var parts = new ArrayList<>(List.of(part(keys.get(random.nextInt(keys.size())))));
      boolean either = random.nextBoolean();
      var other = part(keys.get(random.nextInt(keys.size())));
      if (random.nextInt(3) == 0 && (either || !other.key().equals(parts.getFirst().key()))) {
        parts.add(other);
      }
      var verb = VERBS.get(random.nextInt(VERBS.size()));
      steps.add(new Step(verb, parts, either, Math.max(-1, random.nextInt(-8, 2))));
    }
    return steps;
  }

  private Part part(String key) {
    boolean narrow = random.nextInt(3) == 0;
    int least = narrow ? random.nextInt(VALUES) : 0;
    int most = narrow ? random.nextInt(least, VALUES) : VALUES - 1;
    return new Part(key, least, most, random.nextInt(5) == 0 ? 2 : 1, random.nextInt(4) > 0);
  }
}
