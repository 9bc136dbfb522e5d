package dev.fermata.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import dev.fermata.suite.Result.Kind;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The JVM of one job. Its arguments are the file for the results, and the classes to run. */
public final class Fork implements TestExecutionListener {
  /** For a planted bug, which is caught as soon as one test fails. */
  private static final boolean STOPS_AT_FIRST_FAILURE =
      Boolean.getBoolean("fermata.stopAtFirstFailure");

  private final PrintStream results;
  private final String className;

  private Fork(PrintStream results, String className) {
    this.results = results;
    this.className = className;
  }

  public static void main(String[] arguments) throws IOException {
    try (var results = new PrintStream(arguments[0], UTF_8)) {
      for (var className : List.of(arguments).subList(1, arguments.length)) {
        new Fork(results, className).run();
      }
    } catch (RuntimeException | Error e) {
      System.err.print(traceOf(e));
      System.exit(1);
    }
    System.exit(0); // Tests leave threads behind.
  }

  private void run() {
    System.out.println("Running " + className);
    long started = System.nanoTime();
    var request = LauncherDiscoveryRequestBuilder.request().selectors(selectClass(className));
    LauncherFactory.create().execute(request.build(), this);
    write(Kind.ENDED, "", Long.toString(Math.ceilDiv(System.nanoTime() - started, 1_000_000_000)));
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    write(Kind.SKIPPED, nameOf(test), reason);
  }

  /** A container counts only if it fails or is given up, since its tests then do not run. */
  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    var thrown = result.getThrowable();
    switch (result.getStatus()) {
      case FAILED -> {
        write(Kind.FAILED, nameOf(test), thrown.map(Fork::traceOf).orElse(""));
        if (STOPS_AT_FIRST_FAILURE) {
          System.exit(0);
        }
      }
      case ABORTED ->
          write(Kind.SKIPPED, nameOf(test), thrown.map(Throwable::getMessage).orElse(""));
      case SUCCESSFUL -> {
        if (test.isTest()) {
          write(Kind.PASSED, nameOf(test), "");
        }
      }
    }
  }

  private void write(Kind kind, String test, String detail) {
    results.println(new Result(className, kind, test, detail).line());
    results.flush();
  }

  private static String nameOf(TestIdentifier test) {
    var shown = test.getDisplayName();
    return test.getSource().orElse(null) instanceof MethodSource method
            && !shown.startsWith(method.getMethodName())
        ? method.getMethodName() + " " + shown
        : shown;
  }

  private static String traceOf(Throwable thrown) {
    var trace = new StringWriter();
    thrown.printStackTrace(new PrintWriter(trace));
    return trace.toString();
  }
}
