package dev.fermata.node.loop;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DistantTimersTest {
  private final Threads threads = new Threads(1, Throwable::printStackTrace);
  private final LaneLoop loop = threads.loops().getFirst();
  private final DistantTimers timers = new DistantTimers(loop.thread(), Runnable::run);

  @AfterEach
  void close() {
    threads.close();
  }

  private Loop.Timer after(long millis, Runnable task) {
    return timers.after(MILLISECONDS.toNanos(millis), task);
  }

  @Test
  void thoseThatAreNotCancelledFireOnceAndNeverEarly() {
    var fired = new ArrayList<Integer>();
    var done = new CompletableFuture<List<Integer>>();
    loop.execute(
        () -> {
          long began = System.nanoTime();
          var all = new ArrayList<Loop.Timer>();
          for (int i = 0; i < 400; i++) {
            int millis = i;
            long due = began + MILLISECONDS.toNanos(millis);
            all.add(after(millis, () -> fired.add(System.nanoTime() - due >= 0 ? millis : -1)));
          }
          IntStream.range(0, 400).filter(i -> i % 3 != 1).forEach(i -> all.get(i).cancel());
          after(600, () -> done.complete(List.copyOf(fired)));
        });

    assertThat(done.join())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 400).filter(i -> i % 3 == 1).boxed().toList());
  }

  @Test
  void oneCanBeCancelledAfterItsSpanHasBegunAndAgain() {
    var fired = new CompletableFuture<String>();
    loop.execute(
        () -> {
          var cancelled = new Loop.Timer[1];
          after(200, () -> List.of(1, 2).forEach(_ -> cancelled[0].cancel()));
          cancelled[0] = after(201, () -> fired.complete("cancelled"));
          after(400, () -> fired.complete("kept"));
        });

    assertThat(fired.join()).isEqualTo("kept");
  }

  @Test
  void cancelledOnesLeaveNothingBehind() {
    var spans =
        supplyAsync(
            () -> {
              var all =
                  List.of(
                      after(60_000, () -> {}),
                      after(60_000, () -> {}),
                      after(Long.MAX_VALUE, () -> {}));
              int before = timers.spans();
              all.forEach(Loop.Timer::cancel);
              return List.of(before > 1, timers.spans() == 0);
            },
            loop);

    assertThat(spans.join()).containsOnly(true);
  }
}
