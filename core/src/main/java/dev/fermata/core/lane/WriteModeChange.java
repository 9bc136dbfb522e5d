package dev.fermata.core.lane;

import dev.fermata.core.control.Asks;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.WriteMode;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sets the cluster's mode. For read-only, it then waits until every shard's last commit is over.
 */
final class WriteModeChange {
  private static final long DEADLINE_MILLIS = 10_000;
  private static final long ROUND_MILLIS = 100;

  private final Errands errands;
  private final boolean readOnly;
  private final Errands.Errand<Outcome<Boolean>> errand;
  private final Set<Integer> busyShards = new TreeSet<>();

  WriteModeChange(Errands errands, boolean readOnly, Consumer<Outcome<Boolean>> then) {
    this.errands = errands;
    this.readOnly = readOnly;
    this.errand = errands.begin(DEADLINE_MILLIS, this::late, then);
  }

  void start() {
    errand.atEnd(Asks.refresh(errands.router, this::ask)::cancel);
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
        WriteMode.newBuilder().setReadOnly(readOnly).setSince(errands.router.view().getVersion());
    var request = ControlRequest.newBuilder().setWriteMode(mode);
    errand.atEnd(Asks.control(errands.router, request, this::onSet)::cancel);
  }

  private void onSet(ControlResponse response) {
    if (response.hasRefusal()) {
      errand.end(new Outcome.Refused<>(Outcome.Why.CONFLICT, response.getRefusal()));
    } else if (readOnly) {
      var view = response.getView();
      IntStream.range(0, Groups.shardCount(view)).forEach(busyShards::add);
      busyShards.forEach(shard -> awaitQuiet(shard, view.getWriteMode().getSince()));
    } else {
      errand.end(new Outcome.Done<>(false));
    }
  }

  private void awaitQuiet(int shard, long since) {
    var request = Request.newBuilder().setCensus(Census.getDefaultInstance()).build();
    var asking =
        errands.router.ask(
            Groups.ofShard(shard),
            request,
            response -> {
              if (response.getCensus().getQuietSince() < since) {
                errand.atEnd(
                    errands.loop.after(ROUND_MILLIS, () -> awaitQuiet(shard, since))::cancel);
              } else if (busyShards.remove(shard) && busyShards.isEmpty()) {
                errand.end(new Outcome.Done<>(true));
              }
            });
    errand.atEnd(asking::cancel);
  }
}
