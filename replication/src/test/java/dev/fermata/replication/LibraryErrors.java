package dev.fermata.replication;

import java.util.function.Consumer;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * A logger that passes MicroRaft's errors to the test. MicroRaft logs its tasks' exceptions and
 * goes on.
 */
public final class LibraryErrors extends LegacyAbstractLogger implements SLF4JServiceProvider {
  static final ThreadLocal<Consumer<Throwable>> HANDLER =
      ThreadLocal.withInitial(() -> Throwable::printStackTrace);

  @Override
  protected void handleNormalizedLoggingCall(
      Level level, Marker marker, String text, Object[] values, Throwable cause) {
    HANDLER.get().accept(cause == null ? new AssertionError(text) : cause);
  }

  @Override
  public boolean isErrorEnabled() {
    return true;
  }

  @Override
  public boolean isWarnEnabled() {
    return false;
  }

  @Override
  public boolean isInfoEnabled() {
    return false;
  }

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> this;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}
}
