package dev.fermata.node.sandbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.sandbox.Guard;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.sandbox.Usage;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a call is stopped, and what may come out of it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadGuardTest {
  private static final long NO_LIMIT = 1L << 50;

  @AutoClose private final Watchdog watchdog = new Watchdog((_, _) -> {});

  private <T> T call(long cpuMillis, Supplier<T> code) {
    return watchdog.guard().call(new Usage("w"), new Guard.Limits(cpuMillis, NO_LIMIT), code);
  }

  private static Supplier<Pause> workflow(String type) throws Program.Refused {
    var program = Program.load(Program.pack(List.of(GuardedPrograms.class)));
    var start =
        Start.newBuilder().setWorkflow("w").setType(type).setInput(ByteString.copyFromUtf8("{}"));
    return () -> Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);
  }

  private static boolean spin(long nanos) {
    for (long end = System.nanoTime() + nanos; System.nanoTime() - end < 0; ) {
      Thread.onSpinWait();
    }
    return true;
  }

  @Test
  void codeThatComesToACheckIsStoppedThereAndNotByForce() {
    var errors = new ArrayList<Error>();
    Supplier<Object> loop =
        () -> {
          try {
            while (true) {
              Frames.current().burn(0);
            }
          } catch (Error error) {
            errors.add(error);
            throw error;
          }
        };

    assertThatThrownBy(() -> call(20, loop)).isInstanceOf(Overrun.class);
    assertThat(errors).singleElement().isNotInstanceOf(UnknownError.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"meetsABrokenClass", "carriesOnWithoutABrokenClass"})
  void anOutcomeThatRestsOnAnErrorOfThisJvmIsDiscarded(String type) throws Program.Refused {
    var workflow = workflow(type);

    assertThatThrownBy(() -> call(NO_LIMIT, workflow))
        .isInstanceOf(Overrun.class)
        .hasMessageContaining("NoClassDefFoundError");
  }

  @Test
  void aStackOverflowIsAnOverrunAndNoOutcome() throws Program.Refused {
    var workflow = workflow("recursesInsideTheJdk");

    assertThatThrownBy(() -> call(NO_LIMIT, workflow))
        .isInstanceOf(Overrun.class)
        .hasMessageContaining("a thread's stack");
  }

  @Test
  void aLoopBeneathAnAtomicBoxIsStopped() throws Program.Refused {
    var workflow = workflow("computesBeneathAnAtomicBox");

    assertThatThrownBy(() -> call(50, workflow)).isInstanceOf(Overrun.class);
  }

  @Test
  void anErrorThatIsSwallowedIsSentAgain() {
    var finished = new AtomicBoolean();
    Supplier<Object> stubborn =
        () -> {
          for (int i = 0; i < 3; i++) {
            try {
              finished.set(spin(SECONDS.toNanos(20)));
            } catch (UnknownError _) {
              // As SLF4J does around a toString.
            }
          }
          return finished;
        };

    assertThatThrownBy(() -> call(20, stubborn)).isInstanceOf(Overrun.class);
    assertThat(finished).isFalse();
  }

  /** Calls end at about the moment at which they are forced. */
  @Test
  void aForcedErrorNeverEscapesFromItsCall() {
    long nanos = MILLISECONDS.toNanos(15);
    for (int i = 0; i < 200; i++) {
      var finished = new AtomicBoolean();
      long length = nanos;
      try {
        var _ = call(0, () -> finished.getAndSet(spin(length)));
      } catch (Overrun _) {
        // It may be stopped or not.
      }
      nanos += finished.get() ? 300_000 : -300_000;
      var _ = spin(100_000);
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  @Test
  void noErrorComesOutButABrokenInvariant() {
    assertThatThrownBy(() -> call(NO_LIMIT, throwing(new AssertionError("a program's"))))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("a program's")
        .hasNoCause();
    assertThatThrownBy(() -> call(NO_LIMIT, throwing(new Invariants.Broken("ours"))))
        .isInstanceOf(Invariants.Broken.class);
  }

  private static Supplier<Object> throwing(Error error) {
    return () -> {
      throw error;
    };
  }
}
