package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Clients of a {@link Fleet}, which ask any lane of any node until a request is done. */
record Clients(Fleet fleet) {
  /** It must be idempotent. */
  interface Request<T> extends BiConsumer<ClientService, Consumer<Outcome<T>>> {}

  private static final long POLL_MILLIS = 5_000;
  private static final long ASK_AGAIN_MILLIS = 6_000;

  <T> void ask(Request<T> request, Consumer<T> done) {
    var over = new AtomicBoolean();
    Runnable askAgain =
        () -> {
          if (!over.getAndSet(true)) {
            ask(request, done);
          }
        };
    fleet.scheduler.after(ASK_AGAIN_MILLIS, askAgain);
    Consumer<Outcome<T>> then =
        outcome -> {
          if (outcome instanceof Outcome.Refused<T>(var why, var detail)) {
            assertThat(why).as(detail).isNotEqualTo(Outcome.Why.INVALID);
          }
          if (outcome instanceof Outcome.Done<T>(var value) && !over.getAndSet(true)) {
            done.accept(value);
          }
        };
    var node = fleet.node("n" + fleet.random.nextInt(1, fleet.machines.size() + 1));
    int lane = fleet.random.nextInt(node.loops().size());
    node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService(), then));
  }

  <T> T await(Request<T> request) {
    return fleet.await(done -> ask(request, done));
  }

  /** Starts a workflow, and polls for its end. */
  void run(String id, String type, String input, Consumer<Status> ended) {
    var json = ByteString.copyFromUtf8(input);
    this.<Status>ask(
        (service, then) -> service.start(id, type, json, "", then), it -> follow(it, ended));
  }

  private void follow(Status status, Consumer<Status> ended) {
    if (status.hasEnding()) {
      ended.accept(status);
    } else {
      this.<Status>ask(
          (service, then) -> service.status(status.getWorkflow(), POLL_MILLIS, then),
          newer -> follow(newer, ended));
    }
  }
}
