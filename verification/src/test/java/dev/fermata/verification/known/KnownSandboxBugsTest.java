package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The README's known issue about a line at which another workflow has run away. */
class KnownSandboxBugsTest {
  private static final String LINE = "Pages.java:7";

  /** Judges each call as if it took 2 s at that line. */
  private final Guard guard =
      new Guard() {
        @Override
        public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
          if (limits.runawayLines().contains(LINE) && limits.runawayCpuMillis() < 2_000) {
            throw new Overrun(false, LINE, "its CPU time");
          }
          return code.get();
        }
      };

  @Test
  @KnownBug(number = 131, failsWith = "at a line where another workflow")
  void aWorkflowHasItsWholeTimeWhereAnotherHasRunAway() {
    var request = SandboxRequest.newBuilder().addRunawayLines(LINE);
    request.setJar(Program.pack(List.of(LateTear.class)));
    request.getHistoryBuilder().getStartBuilder().setWorkflow("w").setType("look");

    var response = new SandboxServer(guard, LoadResult::of, 15_000).serve(request.build());

    assertThat(response.getOverrun().getLimit()).isEmpty();
  }
}
