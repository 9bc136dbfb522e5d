package dev.fermata.examples.recipes;

import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A job that is polled: the service's 202 names the job, and the service never calls back. */
public final class Export {
  public record Wish(String month) {}

  public record Job(String id) {}

  public record Progress(String state) {}

  public record Csv(@Http.Body String text) {}

  static final Operation<Wish, Job> BEGIN =
      Operation.of("reports", "exports", Job.class).keyed().acceptedIsAnswer();
  static final Operation<Job, Progress> POLL =
      Operation.of("reports", "exports/{id}", Progress.class).method("GET").keyed();
  static final Operation<Job, Csv> FETCH =
      Operation.of("reports", "exports/{id}/file", Csv.class).method("GET").keyed();

  @Workflow
  public static String export(Flow flow, Wish wish) {
    var job = flow.call(BEGIN, wish);
    for (int polls = 1; polls <= 100; polls++) {
      flow.sleep(Duration.ofSeconds(polls));
      switch (flow.call(POLL, job).state()) {
        case "done" -> {
          return flow.call(FETCH, job).text();
        }
        case "failed" -> throw flow.abort("export-failed");
        default -> {}
      }
    }
    throw flow.abort("export-too-slow");
  }

  private Export() {}
}
