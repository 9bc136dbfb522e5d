package dev.fermata.examples.classics;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Takes whichever job is waiting and files it as done. However many try at once, one does each. */
public final class JobQueue {
  public record Request(String queue) {}

  public record Job(long number) {}

  public static final Channels<Job> WAITING = Channels.named("jobs", Job.class);
  public static final Channels<Job> DONE = Channels.named("jobs-done", Job.class);

  private JobQueue() {}

  @Workflow
  public static Job doJob(Flow flow, Request request) {
    var job = flow.take(WAITING.at(request.queue()));
    flow.put(DONE.at(request.queue()), job);
    return job;
  }
}
