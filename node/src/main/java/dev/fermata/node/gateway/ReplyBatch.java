package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One request that posts many answers. Each is recorded or refused by itself, exactly as if it had
 * been posted alone, and the response has a status for each.
 */
final class ReplyBatch {
  static final int MAX_REPLIES = 1_000;

  private static final List<String> FIELDS =
      List.of("token", "status", "body", "text", "lease", "retryAfter", "busy");

  private final Exchange exchange;
  private final List<Outcome<Receipt>> outcomes;
  private int unanswered;

  private ReplyBatch(Exchange exchange, int replies) {
    this.exchange = exchange;
    outcomes = new ArrayList<>(Collections.nCopies(replies, new Outcome.Unknown<>("")));
    unanswered = replies;
  }

  /** Reads the whole request before it posts any answer, so that a 400 has changed nothing. */
  static void post(Exchange exchange, BiConsumer<Reply, Consumer<Outcome<Receipt>>> poster) {
    var entries =
        JsonBody.ofBody(exchange.body(), List.of("replies")).objects("replies", "A reply", FIELDS);
    if (entries.isEmpty() || entries.size() > MAX_REPLIES) {
      throw new IllegalArgumentException(
          "'replies' must have from 1 to %d replies.".formatted(MAX_REPLIES));
    }
    var replies = entries.stream().map(ReplyBatch::parse).toList();
    var batch = new ReplyBatch(exchange, replies.size());
    for (int i = 0; i < replies.size(); i++) {
      int index = i;
      poster.accept(replies.get(i), outcome -> batch.note(index, outcome));
    }
  }

  private static Reply parse(JsonBody entry) {
    var lease = entry.optionalText("lease");
    int status = Reply.statusOf(Integer.toString(entry.count("status", 200, 599)), lease);
    if (entry.has("body") && entry.has("text")) {
      throw new IllegalArgumentException("A reply may have a 'body' or a 'text', but not both.");
    }
    var body =
        entry.has("text")
            ? ByteString.copyFromUtf8(entry.text("text"))
            : entry.has("body") || status == 200 ? entry.stored("body") : ByteString.EMPTY;
    int retryAfter = entry.count("retryAfter", 0, Integer.MAX_VALUE);
    var headers = Reply.headersOf(retryAfter, entry.has("busy") && entry.flag("busy"));
    return new Reply(entry.text("token"), status, body, "", lease, headers);
  }

  private void note(int index, Outcome<Receipt> outcome) {
    outcomes.set(index, outcome);
    if (--unanswered == 0) {
      exchange.answer(200, Documents.object(results()));
    }
  }

  private Documents.Fields results() {
    return json -> {
      json.writeArrayFieldStart("results");
      for (var outcome : outcomes) {
        json.writeStartObject();
        switch (outcome) {
          case Outcome.Done<Receipt>(var receipt) -> {
            json.writeNumberField("status", 200);
            json.writeBooleanField("repeat", receipt == Receipt.REPEATED);
          }
          case Outcome.Refused<Receipt>(var why, var detail) -> {
            json.writeNumberField("status", Problem.of(why, detail).status());
            json.writeStringField("detail", exchange.namespace().readable(detail));
          }
          case Outcome.Unknown<Receipt>(var detail) -> {
            json.writeNumberField("status", 503);
            json.writeStringField("detail", exchange.namespace().readable(detail));
          }
        }
        json.writeEndObject();
      }
      json.writeEndArray();
    };
  }
}
