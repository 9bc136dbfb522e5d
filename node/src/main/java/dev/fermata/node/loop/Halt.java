package dev.fermata.node.loop;

import dev.fermata.node.log.Logging;
import org.slf4j.LoggerFactory;

/**
 * Ends the process at once after an unexpected failure, so that corrupt state is not saved or sent.
 */
public final class Halt {
  /** The exit code of a node that stopped itself: EX_SOFTWARE. */
  public static final int EXIT_CODE = 70;

  private Halt() {}

  public static void because(Throwable failure) {
    try {
      LoggerFactory.getLogger(Halt.class)
          .error(
              "This node stops, so that the failure below cannot spread. Nothing that it"
                  + " acknowledged is lost. Start it again, and please report this.",
              failure);
      Logging.flush();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
