package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Participation;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.TreeMap;

/**
 * The calls by which a workflow gets and ends its tickets. They are prepares, whose service is the
 * shard of their channel. A request is JSON like any other, so people can read it in a journal.
 */
public final class TicketCalls {
  /** No program can give a service this name. */
  public static final String SERVICE = "(space)";

  private TicketCalls() {}

  public static boolean isOne(Intent call) {
    return call.getService().equals(SERVICE);
  }

  /**
   * Returns all of the prepare but its key.
   *
   * @param branch the path of the branch that makes it
   */
  public static Intent.Builder prepare(
      ChannelId channel, List<Row> rows, long millis, long branch) {
    var tuples = new TreeMap<String, Json>();
    var besides = new TreeMap<String, Json>();
    for (var row : rows) {
      tuples.put(row.getTuple().toStringUtf8(), number(row.getCount()));
      if (row.getBesides() > 0) {
        besides.put(row.getTuple().toStringUtf8(), number(row.getBesides()));
      }
    }
    var request = new TreeMap<String, Json>();
    request.put("besides", new Json.Fields(besides));
    // After a rewind an equal request is the same call. Another branch could take it, and drop it.
    request.put("branch", new Json.Text(Long.toHexString(branch)));
    request.put("channel", new Json.Text(channel.getName()));
    request.put("key", new Json.Text(channel.getKey()));
    request.put("millis", number(millis));
    request.put("tuples", new Json.Fields(tuples));
    var group =
        branch + " " + channel.getName().length() + " " + channel.getName() + channel.getKey();
    return Intent.newBuilder()
        .setKind(Intent.Kind.KEYED)
        .setQuestion(true)
        .setService(SERVICE)
        .setOperation("reserve")
        .setRequest(new Json.Fields(request).canonical())
        .setPrepares(
            Participation.newBuilder()
                .setConfirm("confirm")
                .setRelease("release")
                .setGroup(group)
                .setInternal(true));
  }

  /** What a prepare, or its ending, asks of the shard. */
  public static TicketRequest requestOf(String workflow, Intent call) {
    if (!(Json.parse(call.getRequest()) instanceof Json.Fields(var fields)
        && fields.get("besides") instanceof Json.Fields(var besides)
        && fields.get("channel") instanceof Json.Text(var name)
        && fields.get("key") instanceof Json.Text(var key)
        && fields.get("millis") instanceof Json.Decimal(var millis)
        && fields.get("tuples") instanceof Json.Fields(var tuples))) {
      throw new IllegalStateException(workflow + " has a malformed call for a ticket");
    }
    var request = TicketRequest.newBuilder();
    var id = request.getIdBuilder().setWorkflow(workflow).setCall(IdempotencyKeys.subjectOf(call));
    id.getChannelBuilder().setName(name).setKey(key);
    if (call.getEnds() == Intent.Ends.NOTHING) {
      request.setMillis(millis.longValue());
      tuples.forEach(
          (tuple, count) ->
              request
                  .addRowsBuilder()
                  .setTuple(ByteString.copyFromUtf8(tuple))
                  .setCount(number(count))
                  .setBesides(number(besides.getOrDefault(tuple, number(0)))));
    }
    return request.build();
  }

  private static long number(Json value) {
    return ((Json.Decimal) value).value().longValue();
  }

  private static Json number(long value) {
    return new Json.Decimal(BigDecimal.valueOf(value));
  }
}
