package dev.fermata.core.inspect;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.Request;
import java.util.function.Consumer;

/** Fetches one workflow's history page by page, while the workflow may still be running. */
public final class HistoryExporter<T> {
  public static final long MAX_BYTES = 128 << 20;

  private final Router router;
  private final Extract first;
  private final Consumer<Outcome<T>> then;
  private final Loop.Timer deadline;
  private Extracted.Builder whole = Extracted.newBuilder();
  private long bytes;
  private Runnable stopWaiting = () -> {};
  private boolean over;

  public HistoryExporter(Router router, Loop loop, Extract first, Consumer<Outcome<T>> then) {
    this.router = router;
    this.first = first;
    this.then = then;
    var late =
        "No answer came in time. Shard %d, the home of '%s', may lack a majority."
            .formatted(router.homeOf(first.getWorkflow()), first.getWorkflow());
    this.deadline =
        loop.after(
            router.timings().request().longTimeoutMillis, () -> end(new Outcome.Unknown<>(late)));
  }

  public void fetch(Consumer<Extracted> fetched) {
    ask(first, fetched);
  }

  /** Sets the task that cancels the current request if the deadline passes. */
  void waitFor(Runnable cancel) {
    stopWaiting = cancel;
  }

  public void end(Outcome<T> outcome) {
    if (!over) {
      over = true;
      deadline.cancel();
      stopWaiting.run();
      then.accept(outcome);
    }
  }

  private void ask(Extract extract, Consumer<Extracted> fetched) {
    var request = Request.newBuilder().setInspect(InspectRequest.newBuilder().setExtract(extract));
    var pending =
        router.ask(
            Groups.ofShard(router.homeOf(extract.getWorkflow())),
            request.build(),
            response -> {
              if (response.getHome().getRefusal() == HomeResponse.Refusal.ID_USED) {
                var why =
                    "'"
                        + first.getWorkflow()
                        + "' is not running, and no outcome of it is kept any longer.";
                end(new Outcome.Refused<>(Why.FORGOTTEN, why));
              } else if (response.hasHome()) {
                end(
                    new Outcome.Unknown<>(
                        "Its parent has announced it, but it has not started yet."));
              } else {
                add(response.getInspect().getExtracted(), fetched);
              }
            });
    waitFor(pending::cancel);
  }

  private void add(Extracted piece, Consumer<Extracted> fetched) {
    bytes += piece.getSerializedSize();
    if (!piece.hasStatus()) {
      end(
          new Outcome.Refused<>(
              Why.NOT_FOUND, "There is no workflow '" + first.getWorkflow() + "'."));
    } else if (piece.getFormat() > router.format()) {
      end(new Outcome.Unknown<>("Its home runs a later release. Ask a node that runs it too."));
    } else if (bytes > MAX_BYTES) {
      end(
          new Outcome.Refused<>(
              Why.CONFLICT, "Its history is over 128 MiB, which is too much to fetch."));
    } else if (whole.hasStatus() && !continues(piece)) {
      whole = Extracted.newBuilder();
      bytes = 0;
      ask(first, fetched);
    } else {
      if (whole.hasStatus()) {
        whole.mergeHistory(piece.getHistory());
      } else {
        whole = piece.toBuilder().clearNext();
      }
      if (piece.hasNext()) {
        ask(piece.getNext(), fetched);
      } else {
        fetched.accept(whole.build());
      }
    }
  }

  /**
   * Whether a page continues the earlier ones. Only a rewind or a purge changes existing events.
   */
  private boolean continues(Extracted piece) {
    return piece.hasHistory() && piece.getStatus().getRewinds() == whole.getStatus().getRewinds();
  }
}
