package dev.fermata.core.worker.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import java.util.function.Consumer;

/** Takes a call for a ticket to its shard, and gives the verdict as a service would. */
record TicketSender(Router router, TicketRequest request, Consumer<CallTransport.Result> then) {
  private static final CallTransport.Result YES =
      new CallTransport.Responded(200, ByteString.copyFromUtf8("{}"));

  private static final CallTransport.Result NO =
      new CallTransport.Responded(423, ByteString.copyFromUtf8("Too few copies are free."));

  void send() {
    router.askSpace(
        router.shardOf(request.getId().getChannel().getKey()),
        SpaceRequest.newBuilder().setTicket(request),
        0,
        response -> {
          if (response.getVerdict() == Verdict.BUSY) {
            send();
          } else {
            boolean ends = request.getRowsCount() == 0;
            then.accept(ends || response.getVerdict() == Verdict.GRANTED ? YES : NO);
          }
        });
  }
}
