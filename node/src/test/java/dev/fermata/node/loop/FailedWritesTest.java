package dev.fermata.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FailedWritesTest {
  @Test
  void aFailedWriteClosesTheConnectionAndIsReportedToNobody() {
    var brokenPipe =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            promise.setFailure(new IOException("Broken pipe"));
          }
        };
    var channel = new EmbeddedChannel(brokenPipe, new FailedWrites());

    assertThat(channel.writeAndFlush("answer").isSuccess()).isTrue();
    assertThat(channel.isOpen()).isFalse();
  }
}
