import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Hand-off, as Go's scheduler does it for a blocking call: when one step lasts too long, a fresh
 * thread takes the lane over. Run with {@code java -Xmx512m HandOff.java spin|leak|none}.
 */
public class HandOff {
  /** Odd while a step runs. Whoever moves it on from an odd value owns the lane. */
  static final AtomicLong step = new AtomicLong();

  static final AtomicLong culprits = new AtomicLong();
  static volatile long steps, longestGap, lastStepAt = System.nanoTime();
  static volatile Object garbage;

  public static void main(String[] arguments) throws Exception {
    Runnable culprit =
        switch (arguments[0]) {
          case "spin" -> () -> LongStream.range(0, Long.MAX_VALUE).sum();
          case "leak" -> () -> IntStream.range(0, Integer.MAX_VALUE).boxed().distinct().toList();
          default -> () -> {};
        };
    startLane(culprit);
    long seen = 0, since = 0, began = System.nanoTime();
    for (int tick = 1; tick <= 1_000; tick++) {
      Thread.sleep(10);
      if (tick % 100 == 0 && tick <= 800) {
        culprits.incrementAndGet();
      }
      long now = step.get();
      since = now == seen ? since + 10 : 0;
      seen = now;
      if (now % 2 == 1 && since >= 80 && step.compareAndSet(now, now + 1)) {
        startLane(culprit);
      }
    }
    long cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    System.out.printf(
        "%d honest steps in %d ms, longest gap %d ms, %d ms of CPU, %d lane threads alive%n",
        steps,
        (System.nanoTime() - began) / 1_000_000,
        longestGap / 1_000_000,
        cpu,
        Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().equals("lane")).count());
  }

  static void startLane(Runnable culprit) {
    Thread.ofPlatform().daemon().name("lane").start(() -> {
      while (true) {
        long mine = step.incrementAndGet();
        if (culprits.getAndSet(0) > 0) {
          culprit.run();
        }
        garbage = new ArrayList<>(100);
        if (!step.compareAndSet(mine, mine + 1)) {
          return; // The lane has another thread now.
        }
        long now = System.nanoTime();
        longestGap = Math.max(longestGap, now - lastStepAt);
        lastStepAt = now;
        steps++;
      }
    });
  }
}
