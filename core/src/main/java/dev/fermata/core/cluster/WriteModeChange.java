package dev.fermata.core.cluster;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.WriteMode;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.Stamps;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sets the cluster's write mode. For read-only, it then waits until every shard's last commit has
 * ended.
 */
final class WriteModeChange {

  private final AdminJobs jobs;
  private final boolean readOnly;
  private final Stamp stamp;
  private final AdminJobs.Job<Outcome<Boolean>> job;
  private final Set<Integer> busyShards = new TreeSet<>();

  WriteModeChange(AdminJobs jobs, boolean readOnly, Stamp stamp, Consumer<Outcome<Boolean>> then) {
    this.jobs = jobs;
    this.readOnly = readOnly;
    this.stamp = stamp;
    this.job = jobs.begin(jobs.router.timings().request().adminTimeoutMillis, this::late, then);
  }

  void start() {
    job.atEnd(ControlRequests.refresh(jobs.router, this::ask)::cancel);
  }

  private Outcome<Boolean> late() {
    return new Outcome.Unknown<>(
        busyShards.isEmpty()
            ? "the control group did not answer"
            : "shards %s may still commit. Ask again, and see 'fermata status'."
                .formatted(busyShards));
  }

  private void ask() {
    var mode =
        WriteMode.newBuilder().setReadOnly(readOnly).setSince(jobs.router.view().getVersion());
    var request = Stamps.on(ControlRequest.newBuilder().setWriteMode(mode), stamp);
    job.atEnd(ControlRequests.control(jobs.router, request, this::onSet)::cancel);
  }

  private void onSet(ControlResponse response) {
    if (response.getOvertaken()) {
      job.end(Stamps.overtaken());
    } else if (response.hasRefusal()) {
      job.end(new Outcome.Refused<>(Outcome.Why.CONFLICT, response.getRefusal()));
    } else if (readOnly) {
      var view = response.getView();
      IntStream.range(0, Groups.shardCount(view)).forEach(busyShards::add);
      busyShards.forEach(shard -> awaitQuiet(shard, view.getWriteMode().getSince()));
    } else {
      job.end(new Outcome.Done<>(false));
    }
  }

  private void awaitQuiet(int shard, long since) {
    var request = Request.newBuilder().setCensus(Census.getDefaultInstance()).build();
    var pending =
        jobs.router.ask(
            Groups.ofShard(shard),
            request,
            response -> {
              if (response.getCensus().getQuietSince() < since) {
                job.atEnd(
                    jobs.loop.after(
                            jobs.router.timings().request().adminRoundMillis,
                            () -> awaitQuiet(shard, since))
                        ::cancel);
              } else if (busyShards.remove(shard) && busyShards.isEmpty()) {
                job.end(new Outcome.Done<>(true));
              }
            });
    job.atEnd(pending::cancel);
  }
}
