package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request that posts many answers. Each is recorded or refused by itself, exactly as if it had
 * been posted alone, and the response has a status for each.
 */
final class ReplyBatch {
  static final int MAX_REPLIES = 1_000;

  private static final List<String> FIELDS =
      List.of("token", "status", "body", "text", "lease", "retryAfter", "busy");

  private final Exchange exchange;
  private final List<JsonBody> entries;
  private final Poster alone;
  private final List<Outcome<Receipt>> outcomes;
  private int unanswered;

  interface Poster {
    void post(Reply reply, Consumer<Outcome<Receipt>> then);
  }

  private ReplyBatch(Exchange exchange, List<JsonBody> entries, Poster alone) {
    this.exchange = exchange;
    this.entries = entries;
    this.alone = alone;
    outcomes = new ArrayList<>(Collections.nCopies(entries.size(), new Outcome.Unknown<>("")));
    unanswered = entries.size();
  }

  /**
   * Checks the whole request before it posts any answer, so that a 400 has changed nothing.
   *
   * @param together takes the first answer to each call, before this returns
   * @param alone takes a further answer to a call, once the one before it has been judged
   */
  static void post(Exchange exchange, Poster together, Poster alone) {
    var body = JsonBody.withAnswers(exchange.body(), List.of("replies"));
    var entries = body.objects("replies", "A reply", FIELDS);
    if (entries.isEmpty() || entries.size() > MAX_REPLIES) {
      throw new IllegalArgumentException(
          "'replies' must have from 1 to %d replies.".formatted(MAX_REPLIES));
    }
    var byCall = new LinkedHashMap<String, Queue<Entry>>();
    for (int i = 0; i < entries.size(); i++) {
      var reply = termsOf(entries.get(i));
      byCall.computeIfAbsent(reply.token(), _ -> new ArrayDeque<>(1)).add(new Entry(i, reply));
    }
    var batch = new ReplyBatch(exchange, entries, alone);
    byCall.values().forEach(answers -> batch.postNext(answers, together));
  }

  /** A reply without its body, and its place in the request. */
  private record Entry(int index, Reply terms) {}

  private void postNext(Queue<Entry> answers, Poster poster) {
    while (!answers.isEmpty()) {
      var entry = answers.remove();
      var reply = withBody(entry);
      if (reply != null) {
        poster.post(reply, outcome -> onOutcome(entry, outcome, answers));
        return;
      }
    }
  }

  /** A later answer must not overtake one that is to be sent again, or whose token is no token. */
  private void onOutcome(Entry entry, Outcome<Receipt> outcome, Queue<Entry> later) {
    note(entry.index, outcome);
    if (outcome instanceof Outcome.Unknown<Receipt>
        || (outcome instanceof Outcome.Refused<Receipt>(var why, _)
            && (why == Why.OVERLOADED || why == Why.NOT_FOUND))) {
      later.forEach(it -> note(it.index, outcome));
    } else {
      postNext(later, alone);
    }
  }

  /** Null if the body is flawed, which refuses only this reply. */
  private @Nullable Reply withBody(Entry entry) {
    var json = entries.get(entry.index);
    try {
      return entry.terms.withBody(
          json.has("text") ? ByteString.copyFromUtf8(json.text("text")) : json.source("body"));
    } catch (IllegalArgumentException e) {
      note(entry.index, new Outcome.Refused<>(Why.INVALID, String.valueOf(e.getMessage())));
      return null;
    }
  }

  private static Reply termsOf(JsonBody entry) {
    var lease = entry.optionalText("lease");
    int status = Reply.statusOf(Integer.toString(entry.count("status", 200, 599)), lease);
    if (entry.has("body") && entry.has("text")) {
      throw new IllegalArgumentException("A reply may have a 'body' or a 'text', but not both.");
    }
    int retryAfter = entry.count("retryAfter", 0, Integer.MAX_VALUE);
    var headers = Reply.headersOf(retryAfter, entry.has("busy") && entry.flag("busy"));
    return new Reply(entry.text("token"), status, ByteString.EMPTY, "", lease, headers);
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
