package dev.fermata.core.worker.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.service.TicketCalls;
import java.util.function.Consumer;

/** Takes a call for a ticket to its shard, and gives the verdict as a service would. */
record TicketSender(
    Router router, Loop loop, TicketRequest request, Consumer<CallTransport.Result> then) {
  private static final CallTransport.Result YES =
      new CallTransport.Responded(200, ByteString.copyFromUtf8("{}"));

  private static final CallTransport.Result TOOK_OVER =
      new CallTransport.Responded(200, TicketCalls.TOOK_OVER);

  private static final CallTransport.Result NO =
      new CallTransport.Responded(423, ByteString.copyFromUtf8("Too few copies are free."));

  private static final CallTransport.Result DOWN = new CallTransport.Broken("its shard is down");

  void send() {
    if (request.getRowsCount() == 0) {
      new Ending().watch();
      return;
    }
    var _ =
        ask(
            response -> {
              switch (response.getVerdict()) {
                case BUSY -> send();
                case GRANTED -> then.accept(response.getTookOver() ? TOOK_OVER : YES);
                default -> then.accept(NO);
              }
            });
  }

  /**
   * A home has only so many endings under way. So one does not wait for a shard that is down, but
   * goes back to be retried.
   */
  private final class Ending {
    private final PendingRequest pending = ask(_ -> finish(YES));
    private boolean isOver;

    void watch() {
      loop.after(
          loop.timings().rpc().retryPauseMillis,
          () -> {
            if (!isOver && Outages.mayBeDown(router, Groups.ofShard(shard()))) {
              pending.cancel();
              finish(DOWN);
            } else if (!isOver) {
              watch();
            }
          });
    }

    private void finish(CallTransport.Result result) {
      isOver = true;
      then.accept(result);
    }
  }

  private PendingRequest ask(Consumer<SpaceResponse> answered) {
    var asked = SpaceRequest.newBuilder().setTicket(request);
    return router.askSpace(shard(), asked, 0, answered);
  }

  private int shard() {
    return router.shardOf(request.getId().getChannel().getKey());
  }
}
