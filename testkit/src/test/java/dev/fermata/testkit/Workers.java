package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Sandbox;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The ways in which a worker may run a workflow. None of them may change what it does. */
public enum Workers {
  /** Asks the shard for every match, and keeps the workflow in memory. */
  PLAIN,

  /** Guesses every take and read that it may, as a worker does that has served many sales. */
  GUESSING,

  /** Runs all code in a sandbox, as a worker does once that has computed for long. */
  SANDBOXED,

  /** Guesses too, takes a checkpoint at every wait, and then forgets the workflow. */
  EVICTING;

  public TestCluster cluster(Class<?>... workflows) {
    return cluster(false, workflows);
  }

  /**
   * @param resumes see {@link TestCluster#resumingAtEveryWait}
   */
  public TestCluster cluster(boolean resumes, Class<?>... workflows) {
    boolean guesses = this == GUESSING || this == EVICTING;
    return new TestCluster(
        List.of(workflows),
        resumes || this == EVICTING ? Program::resumingAtEveryWait : program -> program,
        settings -> settings.withSpeculateAfter(guesses ? 0 : Integer.MAX_VALUE),
        this::isolation);
  }

  /** As an operator's {@code fermata pause} would. */
  public static void pause(Run run) {
    run.pause();
  }

  private Isolation isolation(Loop loop) {
    return switch (this) {
      case PLAIN, GUESSING -> Isolation.NONE;
      case SANDBOXED ->
          new Isolation(new Overrunning(), new Sandboxes(loop, new HashMap<>()), Long.MAX_VALUE);
      case EVICTING -> new Isolation(new ShortOfHeap(), null, Long.MAX_VALUE);
    };
  }

  /** Stops every program. The test's own puts and takes stay on the lane. */
  private static final class Overrunning implements Guard {
    @Override
    public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
      if (usage.workflow().matches("(put|take)-\\d+")) {
        return code.get();
      }
      throw new Overrun(false, Overrun.NOWHERE, "the test allows");
    }
  }

  /** While its heap is low, a worker drops each idle workflow that has allocated much. */
  private static final class ShortOfHeap implements Guard {
    private static final long MUCH_BYTES = 2 << 20;

    @Override
    public <T> T call(Usage usage, Limits limits, Supplier<T> code) {
      usage.add(0, Math.max(0, MUCH_BYTES - usage.bytes()));
      return code.get();
    }

    @Override
    public boolean isHeapLow() {
      return true;
    }
  }

  private record Sandboxes(Loop loop, Map<ByteString, LoadResult> programs) implements Sandbox {
    @Override
    public Session open(boolean urgent) {
      var server =
          new SandboxServer(
              Guard.NONE, jar -> programs.computeIfAbsent(jar, LoadResult::of), Long.MAX_VALUE);
      return new Session() {
        @Override
        public void ask(SandboxRequest request, Consumer<SandboxResponse> then) {
          var response = server.serve(request);
          loop.soon(() -> then.accept(response));
        }

        @Override
        public void close() {}
      };
    }
  }
}
