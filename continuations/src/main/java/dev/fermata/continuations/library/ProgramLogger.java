package dev.fermata.continuations.library;

import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Location;
import java.text.MessageFormat;
import java.util.Locale;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * The logger that a program gets from SLF4J and from {@code System.getLogger}. It hands its lines
 * to the host, which knows whether the run is a replay. Levels from INFO up are always on, and the
 * others off, since a program can see that and must do the same on every node.
 */
public final class ProgramLogger extends LegacyAbstractLogger implements System.Logger {
  private static final long serialVersionUID = 1;

  public ProgramLogger(String name) {
    this.name = name;
  }

  @StandsIn(LoggerFactory.class)
  public static Logger getLogger(String name) {
    return new ProgramLogger(name);
  }

  @StandsIn(LoggerFactory.class)
  public static Logger getLogger(Class<?> owner) {
    return new ProgramLogger(owner.getName());
  }

  /**
   * A separate class, since this {@code getLogger} differs from SLF4J's only in its return type.
   */
  public static final class OfSystem {
    private OfSystem() {}

    @StandsIn(System.class)
    public static System.Logger getLogger(String name) {
      return new ProgramLogger(name);
    }
  }

  @Override
  protected void handleNormalizedLoggingCall(
      org.slf4j.event.Level level,
      @Nullable Marker marker,
      @Nullable String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable thrown) {
    var printed = arguments == null ? null : Printed.deeply(arguments);
    write(level.name(), MessageFormatter.basicArrayFormat(pattern, printed), thrown);
  }

  @Override
  public void log(
      Level level, @Nullable ResourceBundle bundle, String message, @Nullable Throwable thrown) {
    if (isLoggable(level)) {
      write(level == Level.WARNING ? "WARN" : level.name(), message, thrown);
    }
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      String pattern,
      Object @Nullable ... arguments) {
    if (isLoggable(level)) {
      boolean plain = arguments == null || arguments.length == 0;
      var message =
          plain
              ? pattern
              : new MessageFormat(pattern, Locale.ROOT).format(Printed.forMessage(arguments));
      log(level, bundle, message, (Throwable) null);
    }
  }

  private static void write(String level, @Nullable String message, @Nullable Throwable thrown) {
    var cause = thrown == null ? "" : " (" + Location.of(thrown) + ": " + Printed.of(thrown) + ")";
    Frames.current().log(level, message + cause);
  }

  @Override
  public boolean isLoggable(Level level) {
    return level != Level.OFF && level.getSeverity() >= Level.INFO.getSeverity();
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public boolean isInfoEnabled() {
    return true;
  }

  @Override
  public boolean isWarnEnabled() {
    return true;
  }

  @Override
  public boolean isErrorEnabled() {
    return true;
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public String toString() {
    return "Logger[" + name + "]";
  }
}
