package dev.fermata.stubs;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class LoopWatchTest {
  @Test
  void aLoopIsBehindForItsWholeStallAndNotOnceItHasCaughtUp() throws Exception {
    var loop = new DefaultEventExecutor();
    try {
      var watch = new LoopWatch(loop);
      Callable<Long> behind = () -> watch.behindMicros(loop, Clock.LOCAL.now());
      Callable<Long> stall =
          () -> {
            Thread.sleep(1_000);
            return behind.call();
          };

      assertThat(loop.submit(stall).get()).isGreaterThan(900_000);

      long left = 1;
      for (int look = 0; look < 600 && left > 0; look++) {
        Thread.sleep(100);
        left = loop.submit(behind).get();
      }
      assertThat(left).isZero();
    } finally {
      var _ = loop.shutdownGracefully();
    }
  }
}
