package dev.fermata.testkit.libraries;

import static dev.fermata.testkit.libraries.Snippets.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.libraries.Snippets.Snippet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What works in a workflow, and that nothing which works depends on the run or the machine. */
@Isolated("It changes the default locale and time zone.")
class EverydayTest {
  @TempDir private static Path scratch;

  static List<Snippet> everyday() throws Exception {
    return Snippets.compile("everyday.txt", Files.createTempDirectory(scratch, "everyday"));
  }

  static List<Snippet> attacks() throws Exception {
    return Snippets.compile("nondeterministic.txt", Files.createTempDirectory(scratch, "attacks"));
  }

  @ParameterizedTest
  @MethodSource("everyday")
  void aWorkflowGetsWhatPlainJavaDoes(Snippet snippet) throws Exception {
    var outcome = snippet.inWorkflows(1).getFirst();
    if (snippet.mustStop()) {
      assertThat(outcome).as("%s", snippet).startsWith(STOPPED);
    } else {
      assertThat(outcome).as("%s", snippet).isEqualTo(snippet.inPlainJava());
    }
  }

  @ParameterizedTest
  @MethodSource("attacks")
  void noOutcomeDependsOnEarlierWorkflowsOrOnTheMachine(Snippet snippet) {
    var outcomes = new ArrayList<>(snippet.inWorkflows(2));
    if (!outcomes.getFirst().startsWith(STOPPED)) {
      outcomes.addAll(onAnotherMachine(snippet));
    }

    if (snippet.mustStop() || outcomes.getFirst().startsWith(STOPPED)) {
      assertThat(outcomes).as("%s", snippet).allMatch(outcome -> outcome.startsWith(STOPPED));
    } else {
      assertThat(outcomes).as("%s", snippet).containsOnly(outcomes.getFirst());
    }
  }

  /** Its classes are loaded again, so their objects also have other identity hashes. */
  private static List<String> onAnotherMachine(Snippet snippet) {
    var locale = Locale.getDefault();
    var zone = TimeZone.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr-TR"));
    TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Marquesas"));
    try {
      return snippet.inWorkflows(1);
    } finally {
      Locale.setDefault(locale);
      TimeZone.setDefault(zone);
    }
  }
}
