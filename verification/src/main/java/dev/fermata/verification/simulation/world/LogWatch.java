package dev.fermata.verification.simulation.world;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.rpc.validation.PacketValidator;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/** Takes over the logging of any thread that is running a simulation. An error fails the run. */
public final class LogWatch extends TurboFilter {
  private static final ScopedValue<World> WORLD = ScopedValue.newInstance();

  static {
    var watch = new LogWatch();
    watch.start();
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(watch);
  }

  private LogWatch() {}

  /** Runs a simulation. Whatever it logs as an error, or throws, is one of its failures. */
  public static void over(World world, Runnable simulation) {
    try {
      ScopedValue.where(WORLD, world).run(simulation);
    } catch (RuntimeException | AssertionError | Invariants.Broken | StackOverflowError thrown) {
      world.fail(Check.INVARIANT, traceOf(thrown));
    }
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object[] arguments,
      @Nullable Throwable thrown) {
    if (!level.isGreaterOrEqual(Level.INFO) || !WORLD.isBound()) {
      return FilterReply.NEUTRAL;
    }
    // All simulated nodes are correct, so a packet that fails validation is a bug.
    if (format != null
        && (level == Level.ERROR || logger.getName().equals(PacketValidator.class.getName()))) {
      WORLD.get().fail(Check.NO_ERRORS, line(format, arguments, thrown, LogWatch::traceOf));
    } else if (format != null) {
      // A stack trace would show who started the simulation, and so differ between runs of a seed.
      WORLD.get().trace(() -> "log: " + line(format, arguments, thrown, Throwable::toString));
    }
    return FilterReply.DENY;
  }

  private static String line(
      String format,
      Object[] arguments,
      @Nullable Throwable thrown,
      Function<Throwable, String> describe) {
    var line = MessageFormatter.arrayFormat(format, arguments);
    var cause = thrown == null ? line.getThrowable() : thrown;
    return cause == null ? line.getMessage() : line.getMessage() + ": " + describe.apply(cause);
  }

  private static String traceOf(Throwable thrown) {
    var text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString();
  }
}
