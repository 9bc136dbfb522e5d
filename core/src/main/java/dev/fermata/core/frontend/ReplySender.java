package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.service.CallResults;
import dev.fermata.core.service.Responses;
import dev.fermata.core.worker.calls.ReplyToken;
import java.util.function.Consumer;

/** Takes the answer to a call to its workflow's home. */
record ReplySender(ClientService service, Loop loop) {
  /**
   * @param lease the one that a worker has named, or 0
   */
  void send(
      String token,
      long lease,
      int status,
      ByteString body,
      String charset,
      boolean byHand,
      Consumer<Outcome<Receipt>> then) {
    var parsed = ReplyToken.parse(token);
    if (parsed.isEmpty()) {
      then.accept(new Outcome.Refused<>(Why.NOT_FOUND, "That is not a reply token."));
      return;
    }
    if (Responses.isTooLarge(body.size())) {
      then.accept(new Outcome.Refused<>(Why.INVALID, "A reply may have 1 MiB at most."));
      return;
    }
    var id = parsed.get().workflow();
    var answer = posted(parsed.get().call(), lease, status, body).setCharset(charset);
    var input = inputTo(id, loop).setByHand(byHand).addAnswers(answer);
    service.begin(
        id,
        loop.timings().request().timeoutMillis,
        then,
        clientRequest -> {
          if (service.holdAsAnswer(clientRequest, id, body.size())) {
            clientRequest.ask(
                HomeRequest.newBuilder().setInput(input),
                response -> onReceipt(clientRequest, response));
          }
        });
  }

  static Answer.Builder posted(ByteString call, long lease, int status, ByteString body) {
    return CallResults.answer(call, status, body).toBuilder().setPosted(true).setUnderLease(lease);
  }

  static Input.Builder inputTo(String workflow, Loop loop) {
    return Input.newBuilder()
        .setWorkflow(workflow)
        .setArrivedWallMillis(loop.arrivalWallMillis())
        .setPosted(true)
        .setOutranksFailure(true)
        .setKeepsReceipt(true);
  }

  /** Ends the request if its home is overloaded or read-only. */
  static boolean isTurnedAway(ClientRequest<?> clientRequest, HomeResponse response) {
    switch (response.getRefusal()) {
      case OVERLOADED -> clientRequest.refuseForOverload();
      case READ_ONLY -> clientRequest.deferForReadOnly();
      default -> {
        return false;
      }
    }
    return true;
  }

  static void onReceipt(ClientRequest<Receipt> clientRequest, HomeResponse response) {
    if (isTurnedAway(clientRequest, response)) {
      return;
    }
    if (response.hasUnreadable()) {
      var why = "The program could not read this answer, so it is not recorded: ";
      clientRequest.refuse(Why.INVALID, why + response.getUnreadable() + ".");
      return;
    }
    clientRequest.end(
        outcomeOf(response.getSameAnswer() ? Receipt.RECORDED : response.getReceipt()));
  }

  static Outcome<Receipt> outcomeOf(Receipt receipt) {
    return switch (receipt) {
      case RECORDED, REPEATED -> new Outcome.Done<>(receipt);
      case TOO_LATE ->
          new Outcome.Refused<>(
              Why.GONE,
              "The call has failed or timed out, was lost or cancelled, or its workflow has ended.");
      case MAY_BE_ASKED_AGAIN ->
          new Outcome.Refused<>(
              Why.CONFLICT,
              "The attempt that made this call has ended, so nothing is recorded. Keep the result: its consumer may ask again under the same key.");
      case NO_SUCH_CALL, RECEIPT_UNSPECIFIED, UNRECOGNIZED ->
          new Outcome.Refused<>(Why.NOT_FOUND, "No call has that reply token.");
    };
  }
}
