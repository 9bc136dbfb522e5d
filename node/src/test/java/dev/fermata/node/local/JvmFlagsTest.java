package dev.fermata.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JvmFlagsTest {
  @ParameterizedTest
  @CsvSource({
    "3, 2048, 1280",
    "4, 6400, 3072",
    "4, 16000, 4000",
    "4, 24000, 6000",
    "3, 24000, 4608"
  })
  void onlyANodeWithAmpleMemoryCollectsLessOften(int cores, long heap, long soft) {
    assertThat(JvmFlags.softHeapMebibytes(cores, heap)).isEqualTo(soft);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx512m", "-XX:MaxHeapSize=256m", "-Xms64m"})
  void aJvmStartsWithTheHeapThatItsOperatorChose(String own)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(JvmFlags.forOneOf(1, 4, List.of(own)));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-version");
    var jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var output = jvm.inputReader()) {
      var said = output.readAllAsString();
      assertThat(jvm.waitFor()).as(said).isZero();
    }
  }
}
