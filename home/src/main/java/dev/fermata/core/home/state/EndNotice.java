package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonWriter;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.values.CanonicalWriter;
import java.util.List;

/**
 * The call that tells a workflow's {@code onEnd} of its ending. Its key covers its body, since a
 * restored workflow can end once more, and in another way.
 */
final class EndNotice {
  private EndNotice() {}

  static Intent of(Start start, Status ended) {
    var body = bodyOf(ended);
    var target = start.getOnEnd().split("/", 2);
    return Intent.newBuilder()
        .setCall(Notices.keyFor(start.getSecret().concat(body)))
        .setKind(Intent.Kind.KEYED)
        .setService(Namespace.of(start.getWorkflow()).stored(target[0]))
        .setOperation(target[1])
        .setRequest(body)
        .setTellsEnd(true)
        .build();
  }

  private static ByteString bodyOf(Status status) {
    var ending = status.getEnding();
    var position = ending.hasPosition() ? SerialOrder.text(ending.getPosition()) : "";
    var json = new JsonWriter();
    json.beginObject();
    json.name("id").text(Namespace.localName(status.getWorkflow()));
    json.name("type").text(Namespace.localName(status.getType()));
    json.name("state").text(ending.getCommitted() ? "committed" : "aborted");
    write(json.name("position"), ByteString.copyFromUtf8(position));
    write(json.name("reason"), ending.getReasonBytes());
    write(json.name("detail"), ending.getDetailBytes());
    json.name("labels").beginObject();
    for (var label : Labels.byName(status.getReport().getLabelsList()).entrySet()) {
      json.name(label.getKey()).beginArray();
      label.getValue().forEach(json::text);
      json.endArray();
    }
    json.endObject();
    // The result is JSON already, and may be nested as deeply as the writer allows.
    var result = ending.getResult().isEmpty() ? Json.Literal.NULL.canonical() : ending.getResult();
    return ByteString.copyFrom(
        List.of(
            json.bytes(),
            ByteString.copyFromUtf8(",\"result\":"),
            result,
            ByteString.copyFromUtf8("}")));
  }

  /** Takes bytes, since a program's string may hold half a character, and the log's never does. */
  private static void write(CanonicalWriter json, ByteString text) {
    if (text.isEmpty()) {
      json.nothing();
    } else {
      json.text(text.toStringUtf8());
    }
  }
}
