package dev.fermata.cli.workflows;

import dev.fermata.client.Ids;
import dev.fermata.client.UnknownOutcomeException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The id of the workflow, transaction or message that a command begins. */
final class WorkflowId {
  @Option(
      names = "--id",
      showDefaultValue = Visibility.NEVER,
      description = "Makes it safe to repeat this command. A new one is made if left out.")
  @Nullable String given;

  /**
   * Sends the request. An unknown outcome reports the id, since a retry with a new id could act
   * twice.
   */
  <T> T begin(Function<String, T> request) {
    var id = given == null ? Ids.timed() : given;
    try {
      return request.apply(id);
    } catch (UnknownOutcomeException e) {
      throw new IllegalStateException(e.getMessage() + " Here that is --id " + id, e);
    }
  }
}
