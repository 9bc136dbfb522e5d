package dev.fermata.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientSessionTest implements ConnectionLoop, ClientSession.Listener {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Runnable> atEndOfTurn = new ArrayList<>();

  /** A server that has read only the preface takes the connection for idle, and may go away. */
  @Test
  void thePrefaceWaitsForTheRequestsOfItsTurn() {
    channel.pipeline().addLast(ClientSession.of(this, this));
    assertThat(channel.outboundMessages()).isEmpty();

    List.copyOf(atEndOfTurn).forEach(Runnable::run);
    assertThat(channel.releaseOutbound()).isTrue();
  }

  @Override
  public EventLoop thread() {
    return channel.eventLoop();
  }

  @Override
  public void last(Runnable write) {
    atEndOfTurn.add(write);
  }

  @Override
  public void run(Runnable task) {
    task.run();
  }

  @Override
  public void receivedSettings() {}

  @Override
  public void roomChanged() {}
}
