package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.SUBMIT;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Mail;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** The route by which clients speak to running workflows. */
record MessageRoutes(BodyParser bodies) {
  List<Route> routes() {
    return List.of(
        new Route(
            NAMESPACE,
            SUBMIT,
            PUT,
            "/v1/workflows/{id}/mailboxes/{mailbox}/{messageId}",
            this::send));
  }

  /** Writes the part of an inspection that shows the workflow's messages. */
  static void write(JsonGenerator json, WorkflowExport workflow) throws IOException {
    json.writeArrayFieldStart("messages");
    for (var message : workflow.messages()) {
      var envelope = message.getEnvelope();
      json.writeStartObject();
      json.writeStringField("mailbox", envelope.getMailbox());
      json.writeStringField("id", envelope.getId());
      json.writeStringField("state", message.getState().name().toLowerCase(Locale.ROOT));
      json.writeStringField("body", message.getBody());
      json.writeStringField("reply", message.getReply().isEmpty() ? null : message.getReply());
      json.writeStringField("time", Instant.ofEpochMilli(envelope.getWallMillis()).toString());
      json.writeEndObject();
    }
    json.writeEndArray();
    var history = workflow.history();
    long all =
        history == null ? 0 : history.getAnswersList().stream().filter(Answer::hasEnvelope).count();
    json.writeNumberField("messagesOmitted", Math.max(0, all - workflow.messages().size()));
  }

  private void send(Exchange exchange) {
    long waitMillis = Parameters.waitMillis(exchange.parameter("wait"));
    var workflow = exchange.segment(2);
    var mailbox = exchange.segment(4);
    var id = exchange.subject();
    bodies.parse(
        exchange,
        body -> Json.parse(body).withScale(),
        json ->
            exchange
                .tenant()
                .send(
                    workflow,
                    mailbox,
                    id,
                    json,
                    waitMillis,
                    exchange.whenDone(status -> answer(exchange, status))));
  }

  private static void answer(Exchange exchange, MessageStatus status) {
    switch (status.getState()) {
      case REPLIED -> exchange.answer(200, status.getReply().size(), status::getReply);
      case REFUSED -> exchange.refuse(new Problem(Mail.REFUSED, Mail.reasonIn(status.getReply())));
      default -> {
        boolean read = status.getState() == MessageStatus.State.READ;
        exchange.answer(202, Documents.object(json -> json.writeBooleanField("read", read)));
      }
    }
  }
}
