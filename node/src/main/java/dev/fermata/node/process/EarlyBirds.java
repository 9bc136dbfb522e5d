package dev.fermata.node.process;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/**
 * Vert.x binds a port a moment before it has a loop to give connections to, and closes those that
 * come in between. To a client that is as good as the refusal of a moment earlier, so the stack
 * trace would only alarm. Netty's other warnings about accepting, such as lack of descriptors,
 * pass.
 */
final class EarlyBirds extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    var thrown = event.getThrowableProxy();
    boolean early =
        thrown != null
            && event.getLoggerName().equals("io.netty.bootstrap.ServerBootstrap")
            && thrown.getClassName().equals(IllegalStateException.class.getName())
            && event.getMessage().startsWith("Failed to register an accepted channel");
    return early ? FilterReply.DENY : FilterReply.NEUTRAL;
  }
}
