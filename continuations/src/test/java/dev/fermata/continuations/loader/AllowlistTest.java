package dev.fermata.continuations.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.Suspendable;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.loader.TrialRunner.Seen;
import dev.fermata.continuations.loader.TrialRunner.Threw;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.logging.LogManager;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tries every member that the {@link Allowlist} allows. A straight run must see what plain Java
 * sees, what a run sees that is restored after every step, and what either sees in a JVM with other
 * settings. For other trials, run it with {@code -Dallowlist.seed=2}.
 */
class AllowlistTest {
  /** Tells the findings from whatever else a JVM prints. */
  private static final String DIFFERENCE = "Differs, ";

  private static final Pattern IDENTITY =
      Pattern.compile("[\\w;]@\\p{XDigit}+(?<!\\[B@12)|\\$\\$Lambda");

  /** The classes whose order Java leaves open, and a program gets in the order of insertion. */
  private static final Pattern UNORDERED =
      Pattern.compile("java\\.util\\.(Hash(Map|Set)|ImmutableCollections\\$(Set|Map)).*");

  /** The members that docs/allowed-java.md lists under "What behaves differently". */
  private static final Pattern DIFFERENT =
      Pattern.compile(
          """
          .*\\.(hash|hashCode|getClass|[gs]etStackTrace|getLogger|available(Currencies|Locales)|reverseOrder)\\(.*
          |java\\.lang\\.Math\\.(a?(sin|cos|tan)[h2]?|exp(m1)?|log.*|pow|cbrt|hypot)\\(.*
          """,
          Pattern.COMMENTS);

  /** The allowed types of which a program cannot get an instance. */
  private static final Pattern UNOBTAINABLE =
      Pattern.compile(
          "java\\.lang\\.annotation\\..*|.*Spliterators\\$Abstract.*"
              + "|.*\\.(OptionalData|CertificateRevoked)Exception");

  /** The objects that show their class's name, though the JDK has a text for them. */
  private static final Pattern SHOWN_BY_NAME =
      Pattern.compile(
          "java\\.(text\\.\\w+Format|security\\.MessageDigest|time\\.format\\.Parsed|util\\.stream\\.)");

  /** A trial as the first JVM saw it, with its checkpoint from before the last step, if any. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Recorded(Trial trial, Seen seen, byte[] checkpoint) implements Serializable {}

  @Test
  void everyAllowedMemberGivesOneResultWhereverItRunsOrIsRestored(@TempDir Path folder)
      throws Exception {
    var trials = folder.resolve("trials").toString();
    var seed = System.getProperty("allowlist.seed", "1");
    var differences = new ArrayList<>(inJvm(List.of("-Duser.timezone=UTC"), trials, seed));
    var foreign =
        List.of(
            "-Duser.language=tr",
            "-Duser.country=TR",
            "-Duser.extensions=u-nu-arab",
            "-Duser.timezone=Asia/Kathmandu");
    differences.addAll(inJvm(foreign, trials));
    assertThat(String.join("\n", differences)).isEmpty();
  }

  private static List<String> inJvm(List<String> options, String... arguments) throws Exception {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx1g", "-XX:+UseSerialGC", "-XX:-OmitStackTraceInFastThrow"));
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(AllowlistTest.class.getName());
    command.addAll(List.of(arguments));
    var process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var output = process.inputReader()) {
      var lines = output.lines().toList();
      assertThat(process.waitFor()).as(String.join("\n", lines)).isZero();
      return lines.stream().filter(line -> line.startsWith(DIFFERENCE)).toList();
    }
  }

  /** Prints what differs. Given a seed it writes the file of trials, and otherwise it reads it. */
  public static void main(String[] arguments) throws Exception {
    var file = Path.of(arguments[0]);
    if (arguments.length > 1) {
      Locale.setDefault(Locale.ROOT);
    }
    LogManager.getLogManager().reset(); // Plain Java would print what the trials log.
    var jvm = new Jvm();
    if (arguments.length > 1) {
      try (var out =
          new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
        for (var trial : jvm.generate(Long.parseLong(arguments[1]))) {
          out.writeObject(jvm.record(trial));
          out.reset();
        }
        out.writeObject(null);
      }
    } else {
      try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
        while (in.readObject() instanceof Recorded recorded) {
          jvm.repeat(recorded);
        }
      }
    }
    jvm.differences.forEach((what, example) -> System.out.println(DIFFERENCE + what + example));
  }

  private static final class Jvm {
    final AllowlistProgram generated = new AllowlistProgram();
    final Suspendable program = generated.load();
    final TrialRunner runner = new TrialRunner(program.classes().getFirst().getClassLoader());
    final TrialRunner plain = new TrialRunner(generated.loadAsPlainJava());

    /** The shortest example of each difference. */
    final Map<String, String> differences = new TreeMap<>();

    Jvm() throws Exception {}

    List<Trial> generate(long seed) {
      var generator = new TrialGenerator(generated, runner, seed);
      generator.generate();
      for (var member : generated.members) {
        if (!generator.called.contains(member)
            && !UNOBTAINABLE.matcher(member.owner().getName()).matches()) {
          differences.put("No trial has made a " + member.owner().getName(), "");
        }
      }
      return generator.trials;
    }

    Recorded record(Trial trial) {
      Seen seen = runner.look(runner.run(trial));
      var checkpoint = new byte[1][];
      UnaryOperator<Object[]> restoring =
          values -> {
            byte[] saved = TrialRunner.save(program, values);
            checkpoint[0] = values.length < trial.size() ? saved : checkpoint[0];
            return saved == null ? values : restore(saved);
          };
      compare("restored", trial, seen, t -> runner.look(runner.run(t, new Object[0], restoring)));
      byte[] last = checkpoint[0];
      compareWithJava(trial, seen.texts());
      return new Recorded(trial, seen, last);
    }

    void repeat(Recorded recorded) {
      var trial = recorded.trial();
      if (compare("elsewhere", trial, recorded.seen(), runner.look(runner.run(trial)))
          && recorded.checkpoint() != null) {
        var values = runner.run(trial, restore(recorded.checkpoint()), UnaryOperator.identity());
        compare("restored elsewhere", trial, recorded.seen(), runner.look(values));
      }
    }

    private Object[] restore(byte[] checkpoint) {
      return (Object[]) program.restore(checkpoint, HostObjects.NONE);
    }

    private void compareWithJava(Trial trial, List<String> ours) {
      Object[] values = plain.run(trial);
      var java = new ArrayList<>(plain.look(values).texts());
      for (int i = 0; i < values.length; i++) {
        if (mayDifferFromJava(trial, values, i, java.get(i), ours.get(i))) {
          return;
        }
        if (IDENTITY.matcher(java.get(i)).find() || SHOWN_BY_NAME.matcher(ours.get(i)).find()) {
          java.set(i, ours.get(i));
        }
      }
      report("Java", trial, java, ours);
    }

    /** Whether Java leaves this step's result open, or the documents say that it differs. */
    private boolean mayDifferFromJava(
        Trial trial, Object[] values, int i, String java, String ours) {
      Object value = values[i];
      var step = trial.steps().get(i);
      if (DIFFERENT.matcher(nameOf(step)).matches() || List.of(java, ours).contains("threw halt")) {
        return true;
      }
      if (value instanceof Threw) {
        // A call may have two faults, and need not fail if it is unsupported but changes nothing.
        boolean unsupported = (java + ours).contains("UnsupportedOperationException");
        boolean onOurIterator =
            nameOf(step).startsWith("java.util.ListIterator") && java.contains("ClassCast");
        return onOurIterator
            || (!java.equals(ours) && (unsupported || nameOf(step).matches(".*(Set|Map)\\.of.*")))
            || nameOf(step).contains(".toArray");
      }
      if (value instanceof Iterator || value instanceof Map.Entry) {
        if (step.operands().stream().anyMatch(source -> values[source] instanceof PriorityQueue)) {
          return true; // Its order is open.
        }
        // Java does not say what either does once its collection has been changed beside it.
        return trial.steps().stream()
            .skip(i + 1)
            .anyMatch(
                later ->
                    !later.equals(step)
                        && !later.operands().isEmpty()
                        && later.operands().getFirst() != i);
      }
      return value != null
          && (UNORDERED.matcher(value.getClass().getName()).matches()
              || (value instanceof CharSequence
                  && (IDENTITY.matcher(java).find() || SHOWN_BY_NAME.matcher(ours).find())));
    }

    private void compare(String how, Trial trial, Seen straight, Function<Trial, Seen> other) {
      if (!other.apply(trial).equals(straight)) {
        var shortest = shorten(trial, t -> !other.apply(t).equals(runner.look(runner.run(t))));
        compare(how, shortest, runner.look(runner.run(shortest)), other.apply(shortest));
      }
    }

    private static Trial shorten(Trial trial, Predicate<Trial> differs) {
      return IntStream.rangeClosed(1, trial.size())
          .mapToObj(size -> new Trial(trial.steps().subList(0, size)))
          .filter(differs)
          .findFirst()
          .orElse(trial);
    }

    private boolean compare(String how, Trial trial, Seen expected, Seen actual) {
      return report(how, trial, expected.texts(), actual.texts())
          && report(how + ", details", trial, expected.details(), actual.details())
          && report(how + ", ==", trial, expected.identities(), actual.identities());
    }

    /** Returns whether the two are equal. */
    private boolean report(String how, Trial trial, List<?> expected, List<?> actual) {
      for (int i = 0; i < expected.size(); i++) {
        if (!expected.get(i).equals(actual.get(i))) {
          var steps =
              trial.steps().stream()
                  .map(step -> nameOf(step) + (step.operands().isEmpty() ? "" : step.operands()))
                  .toList();
          var example =
              String.format(
                  Locale.ROOT,
                  ": step %d is %s, not %s, in %s",
                  i,
                  actual.get(i),
                  expected.get(i),
                  steps);
          differences.merge(
              how + ": " + nameOf(trial.steps().get(i)).replaceAll("\\(.*", ""),
              example.replaceAll("\\R", " "),
              (a, b) -> a.length() <= b.length() ? a : b);
          return false;
        }
      }
      return true;
    }

    private String nameOf(Trial.Step step) {
      return switch (step.kind()) {
        case MEMBER -> generated.members.get(step.index()).toString();
        case FUNCTION -> generated.functions.get(step.index()).getSimpleName();
        case SAMPLE -> {
          Object sample = runner.onSamples("make", step.index());
          yield (sample == null ? "" : sample.getClass().getSimpleName())
              + runner.onSamples("show", sample);
        }
      };
    }
  }
}
