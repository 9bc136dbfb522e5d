package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Send;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.Mail;
import java.util.function.Consumer;

/** Takes a client's message to its workflow's home, and waits there for the reply. */
public final class MessageSender {
  private static final String FULL =
      "The mailbox is full. Send this message again once the workflow has taken some.";

  private static final String EXHAUSTED =
      "The message is not recorded: a workflow takes %d in its life, of %d MiB in all."
          .formatted(Mail.MAX_MESSAGES, Mail.MAX_TOTAL_BYTES >> 20);

  private final ClientService service;
  private final Loop loop;

  MessageSender(ClientService service, Loop loop) {
    this.service = service;
    this.loop = loop;
  }

  /**
   * Answers once the message has its reply or refusal, or else once it is durable and the wait is
   * over.
   */
  public void send(
      String workflow,
      String mailbox,
      String id,
      ByteString body,
      long waitMillis,
      Consumer<Outcome<MessageStatus>> then) {
    var send = Send.newBuilder().setWorkflow(workflow).setMailbox(mailbox).setId(id).setBody(body);
    var asked = HomeRequest.newBuilder().setSend(send.setWallMillis(loop.wallMillis()));
    long untilMillis = loop.millis() + waitMillis;
    service.begin(
        workflow,
        waitMillis + loop.timings().request().timeoutMillis,
        then,
        request -> {
          if (!Limits.isId(mailbox) || !Limits.isId(id)) {
            request.refuse(Why.INVALID, Limits.RULE_FOR_IDS);
          } else if (body.size() > Mail.MAX_MESSAGE_BYTES) {
            request.refuse(
                Why.INVALID,
                "A message may have %d bytes at most, but this has %d."
                    .formatted(Mail.MAX_MESSAGE_BYTES, body.size()));
          } else if (service.holdAsAnswer(request, workflow, body.size())) {
            request.ask(asked, new Delivery(request, workflow, untilMillis)::onResponse);
          }
        });
  }

  private final class Delivery {
    private final ClientRequest<MessageStatus> request;
    private final String workflow;
    private final long untilMillis;

    Delivery(ClientRequest<MessageStatus> request, String workflow, long untilMillis) {
      this.request = request;
      this.workflow = workflow;
      this.untilMillis = untilMillis;
    }

    void onResponse(HomeResponse response) {
      request.releaseBody();
      if (response.hasMessage()) {
        onStatus(response.getMessage());
      } else if (response.getUnreadable().equals(Mail.NOT_CHECKED)) {
        request.refuseForOverload(Mail.NOT_CHECKED);
      } else if (response.hasUnreadable()) {
        request.refuse(Why.INVALID, "The message is not recorded: " + response.getUnreadable());
      } else if (response.getRefusal() == HomeResponse.Refusal.NO_SUCH_WORKFLOW) {
        request.refuse(Why.NOT_FOUND, "There is no workflow '" + workflow + "'.");
      } else if (response.getRefusal() == HomeResponse.Refusal.ID_USED) {
        gone(Why.FORGOTTEN, "is not running, and no outcome of it is kept any longer.");
      } else if (response.getRefusal() == HomeResponse.Refusal.READ_ONLY) {
        request.deferForReadOnly();
      } else {
        request.refuseForOverload();
      }
    }

    private void onStatus(MessageStatus status) {
      switch (status.getState()) {
        case REPLIED, REFUSED -> request.done(status);
        case UNREAD -> onUnanswered(status, "has ended without reading this message.");
        case READ -> onUnanswered(status, "has read this message, and has ended without a reply.");
        case TOO_LATE ->
            gone(Why.GONE, "has ended. The message was not recorded, and is not read.");
        case FORGOTTEN -> gone(Why.FORGOTTEN, "has ended, and its messages are no longer kept.");
        case ID_TAKEN ->
            request.refuse(Why.CONFLICT, "That id was used for another message. Choose a new one.");
        case FULL -> request.refuseForOverload(FULL);
        case EXHAUSTED -> request.refuse(Why.INVALID, EXHAUSTED);
        case MIGRATING ->
            request.refuseForOverload(
                "The workflow is being migrated. Send the message again shortly.");
        case MIGRATED, UNRECOGNIZED -> request.refuseForOverload();
      }
    }

    private void onUnanswered(MessageStatus status, String ifEnded) {
      long leftMillis = untilMillis - loop.millis();
      if (status.getEnded()) {
        gone(Why.UNANSWERED, ifEnded);
      } else if (leftMillis <= 0) {
        request.done(status);
      } else {
        // A poll that is sent again to a new leader would wait for all of its time again.
        long slackMillis = loop.timings().request().waitSlackMillis;
        var over = loop.after(leftMillis + slackMillis, () -> request.done(status));
        request.atEnd(over::cancel);
        var poll = Await.newBuilder().setWorkflow(workflow).setMessage(status.getKey());
        request.ask(
            HomeRequest.newBuilder().setAwait(poll.setWaitMillis(leftMillis)), this::onResponse);
      }
    }

    private void gone(Why why, String how) {
      request.refuse(why, "The workflow '" + workflow + "' " + how);
    }
  }
}
