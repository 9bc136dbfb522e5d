package dev.fermata.node.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.workflow.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class SandboxPriorityTest {
  @ParameterizedTest
  @CsvSource({"false, 10", "true, 0"})
  void aSandboxGivesWayToItsNodeUnlessItChecksADeploy(boolean isADeploy, int niceness)
      throws IOException {
    var node = ProcessHandle.current();
    var others = node.children().toList();
    var sandbox = new SandboxProcess(new SandboxPool.Limits(1, 384, Duration.ofMinutes(1)));
    var request = SandboxRequest.newBuilder().setJar(Program.pack(List.of(Idle.class)));
    try {
      sandbox.ask(request.setLoadOnly(isADeploy).build());

      var child = node.children().filter(it -> !others.contains(it)).findFirst().orElseThrow();
      assertThat(nicenessOf(child)).isEqualTo(Math.min(nicenessOf(node) + niceness, 19));
    } finally {
      sandbox.stop();
    }
  }

  /** It is the 17th field after the command's name. */
  private static int nicenessOf(ProcessHandle process) throws IOException {
    var stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
