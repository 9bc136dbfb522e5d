package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Invariants;
import dev.fermata.http.Netty;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LaneLoopTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final Threads threads = new Threads(2, failures::add);
  private final LaneLoop loop = threads.loops().getFirst();

  @AfterEach
  void close() {
    threads.close();
  }

  @Test
  void eachLaneHasAThreadOfItsOwn() {
    assertThat(threads.loops()).extracting(LaneLoop::thread).doesNotHaveDuplicates();
  }

  @Test
  void programsThatLoadHoldUpNoOtherSlowWork() {
    var loaded = new CompletableFuture<String>();
    var read = new CompletableFuture<String>();
    try {
      for (int program = 0; program < 10; program++) {
        loop.offloadProgram(loaded::join, _ -> {});
      }
      loop.offload(() -> "an entry of the log", read::complete);

      assertThat(read.join()).isEqualTo("an entry of the log");
    } finally {
      loaded.cancel(false);
    }
  }

  @Test
  void writesComeAfterTheTasksOfTheirTurn() {
    var order = new ArrayList<String>();
    var done = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          loop.last(() -> done.complete(List.copyOf(order)));
          loop.soon(() -> loop.soon(() -> order.add("third")));
          loop.soon(() -> order.add("second"));
          order.add("first");
        });
    assertThat(done.join()).containsExactly("first", "second", "third");
  }

  @Test
  void aLateTaskComesBetweenTheOthersAndTheWrites() {
    var order = new ArrayList<String>();
    var done = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          loop.last(() -> done.complete(List.copyOf(order)));
          loop.late(() -> order.add("late"));
          loop.soon(() -> loop.soon(() -> order.add("soon")));
        });
    assertThat(done.join()).containsExactly("soon", "late");
  }

  @Test
  void aTaskThatNeverStopsDoesNotStarveALateOne() {
    var ran = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          spinUntil(ran);
          loop.late(() -> ran.complete(true));
        });
    assertThat(ran.join()).isTrue();
  }

  @Test
  void aTaskThatNeverStopsDoesNotStarveTheSockets() throws IOException {
    var heard = new CompletableFuture<Boolean>();
    var hearing =
        new SimpleChannelInboundHandler<>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Object message) {
            heard.complete(true);
          }
        };
    var listening =
        new ServerBootstrap()
            .group(loop.thread())
            .channelFactory(Netty.listeners(loop.thread()))
            .childHandler(hearing)
            .bind("127.0.0.1", 0)
            .syncUninterruptibly();
    int port = ((InetSocketAddress) listening.channel().localAddress()).getPort();
    loop.execute(() -> spinUntil(heard));
    try (var socket = new Socket("127.0.0.1", port)) {
      socket.getOutputStream().write(1);
      assertThat(heard.join()).isTrue();
    }
  }

  private void spinUntil(CompletableFuture<?> done) {
    if (!done.isDone()) {
      loop.soon(() -> spinUntil(done));
    }
  }

  @Test
  void aCancelledTimerDoesNotFire() {
    var fired = new CompletableFuture<String>();
    loop.execute(
        () -> {
          loop.after(1, () -> fired.complete("cancelled")).cancel();
          loop.after(20, () -> fired.complete("kept"));
        });
    assertThat(fired.join()).isEqualTo("kept");
  }

  @Test
  void noFailureIsSwallowed() throws InterruptedException {
    Runnable fail = () -> Invariants.invariant(false, "broken");
    loop.execute(
        () -> {
          loop.soon(fail);
          loop.after(1, fail);
          loop.offload(() -> 1, _ -> fail.run());
          loop.offload(() -> List.of().getFirst(), _ -> {});
          fail.run();
        });
    for (int i = 0; i < 5; i++) {
      assertThat(failures.take()).isNotNull();
    }
  }
}
