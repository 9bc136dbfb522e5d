package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.LeaseRenewal;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.worker.calls.ReplyToken;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes what a worker says under its lease to the call's home. */
public final class LeaseSender {
  private final ClientService service;
  private final Loop loop;

  LeaseSender(ClientService service, Loop loop) {
    this.service = service;
    this.loop = loop;
  }

  /** Begins a lease anew. It is refused as gone if the lease or its call has ended. */
  public void heartbeat(String token, long lease, Consumer<Outcome<Receipt>> then) {
    send(
        token,
        then,
        it ->
            HomeRequest.newBuilder()
                .setHeartbeat(
                    LeaseRenewal.newBuilder()
                        .setWorkflow(it.workflow())
                        .setCall(it.call())
                        .setLease(lease)));
  }

  /**
   * Ends a lease with a 202 or a failure, which counts as that response of a pushed call would. So
   * the call's policy decides whether it is offered again.
   */
  public void respond(
      String token,
      long lease,
      int status,
      ByteString body,
      List<HttpHeader> headers,
      Consumer<Outcome<Receipt>> then) {
    var said = Answer.newBuilder().setStatus(status).setBody(body).addAllHeaders(headers);
    var input = Input.newBuilder().setLease(lease).setArrivedWallMillis(loop.arrivalWallMillis());
    send(
        token,
        then,
        it ->
            HomeRequest.newBuilder()
                .setInput(input.setWorkflow(it.workflow()).addAnswers(said.setCall(it.call()))));
  }

  /**
   * Records a worker's success. It is the answer whether or not the lease lasts, but only under a
   * lease that does is it a response, and so no reply of a person.
   */
  public void answer(
      String token,
      long lease,
      int status,
      ByteString body,
      String charset,
      Consumer<Outcome<Receipt>> then) {
    new ReplySender(service, loop).send(token, lease, status, body, charset, false, then);
  }

  private void send(
      String token,
      Consumer<Outcome<Receipt>> then,
      Function<ReplyToken, HomeRequest.Builder> requestOf) {
    var parsed = ReplyToken.parse(token);
    if (parsed.isEmpty()) {
      then.accept(new Outcome.Refused<>(Why.NOT_FOUND, "That is not a reply token."));
      return;
    }
    var id = parsed.get().workflow();
    var asked = requestOf.apply(parsed.get());
    service.begin(
        id,
        loop.timings().request().timeoutMillis,
        then,
        request -> {
          // A heartbeat that was refused for overload could cost its worker the lease.
          if (asked.hasHeartbeat()
              || service.holdAsAnswer(request, id, asked.getInput().getSerializedSize())) {
            request.ask(asked, response -> onReceipt(request, response));
          }
        });
  }

  private static void onReceipt(ClientRequest<Receipt> request, HomeResponse response) {
    if (response.getReceipt() == Receipt.TOO_LATE) {
      request.refuse(Why.GONE, "The lease has ended, or its call has.");
    } else {
      ReplySender.onReceipt(request, response);
    }
  }
}
