package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.runtime.Step;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import toy.programs.Hazards;
import toy.programs.Language;
import toy.programs.Library;

/** A program gives one result, wherever it is interrupted and wherever it goes on. */
class EveryWaitTest {
  private static final Map<String, Suspendable> PROGRAMS =
      Stream.of(Language.class, Library.class, Hazards.class)
          .collect(Collectors.toMap(Class::getSimpleName, Run::load));

  record Case(Class<?> type, String name) {
    Suspendable program() {
      return PROGRAMS.get(type.getSimpleName());
    }

    /** What the code gives as javac compiled it; a hazard checks itself. */
    String expected() throws ReflectiveOperationException {
      return new Step.Returned(type == Hazards.class ? true : Run.original(type, name)).toString();
    }
  }

  static List<Case> cases() {
    return Stream.of(Language.class, Library.class, Hazards.class)
        .flatMap(
            type ->
                Arrays.stream(type.getDeclaredMethods())
                    .filter(method -> Modifier.isPublic(method.getModifiers()))
                    .map(Method::getName)
                    .sorted()
                    .map(name -> new Case(type, name)))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void rewritingChangesNoResult(Case test) throws Exception {
    assertThat(Run.straight(test.program(), test.name())).hasToString(test.expected());
    assertThat(Run.start(test.program(), test.name()).finish()).hasToString(test.expected());
  }

  @ParameterizedTest
  @MethodSource("cases")
  void movingAtEveryWaitChangesNeitherTheResultNorTheBytes(Case test) throws Exception {
    var staying = Run.start(test.program(), test.name());
    var moving = Run.start(test.program(), test.name());
    while (staying.isSuspended()) {
      byte[] checkpoint = moving.save();
      assertThat(checkpoint).isEqualTo(staying.save());
      moving = Run.restore(test.program(), checkpoint);
      moving.resume();
      staying.resume();
    }
    assertThat(moving.finish()).hasToString(test.expected());
  }

  @Test
  void aCheckpointFromEveryWaitFinishesInAnotherJvm(@TempDir Path folder) throws Exception {
    List<String> checkpoints = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (Case test : cases()) {
      for (var run = Run.start(test.program(), test.name()); run.isSuspended(); run.resume()) {
        checkpoints.add(
            test.type().getSimpleName() + " " + Base64.getEncoder().encodeToString(run.save()));
        expected.add(test.expected());
      }
    }
    Path in = Files.write(folder.resolve("checkpoints"), checkpoints);
    Path out = folder.resolve("results");
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.language=ar",
                "-Duser.country=EG",
                "-cp",
                System.getProperty("java.class.path"),
                EveryWaitTest.class.getName(),
                in.toString(),
                out.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(other.getInputStream().readAllBytes());

    assertThat(other.waitFor()).as(output).isZero();
    assertThat(Files.readAllLines(out)).hasSizeGreaterThan(150).isEqualTo(expected);
  }

  @Test
  void manyThreadsRunOneProgramAtOnce() throws Exception {
    var test = new Case(Language.class, "recursion");
    assertThat(
            IntStream.range(0, 2_000)
                .parallel()
                .mapToObj(_ -> Run.start(test.program(), test.name()).finish().toString()))
        .containsOnly(test.expected());
  }

  /** The other JVM: finishes each checkpoint in one file, and writes the results to another. */
  public static void main(String[] files) throws IOException {
    Function<String[], Run> restore =
        line -> Run.restore(PROGRAMS.get(line[0]), Base64.getDecoder().decode(line[1]));
    Files.write(
        Path.of(files[1]),
        Files.readAllLines(Path.of(files[0])).stream()
            .map(line -> restore.apply(line.split(" ")).finish().toString())
            .toList());
  }
}
