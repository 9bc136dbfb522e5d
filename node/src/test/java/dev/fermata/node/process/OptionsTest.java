package dev.fermata.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class OptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--neighbours 10000,           false",
    "--neighbours 10000 --prelude, true",
    "--no-jit-warmup,              false",
    "--no-prelude,                 false",
  })
  void aNodeThatIsShortOfCoresRunsTheWarmupOnlyIfItIsToldTo(String flags, boolean plays) {
    var options =
        CommandLine.populateCommand(new Options(), ("--id n --data d " + flags).split(" "));
    assertThat(options.runsWarmup()).isEqualTo(plays);
  }
}
