package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Participation;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.util.Map;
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

  /** Returns all of the prepare but its key. */
  public static Intent.Builder prepare(
      ChannelId channel, Map<ByteString, Long> copies, long millis) {
    var tuples = new TreeMap<String, Json>();
    copies.forEach((tuple, count) -> tuples.put(tuple.toStringUtf8(), number(count)));
    var request = new TreeMap<String, Json>();
    request.put("channel", new Json.Text(channel.getName()));
    request.put("key", new Json.Text(channel.getKey()));
    request.put("millis", number(millis));
    request.put("tuples", new Json.Fields(tuples));
    var group = channel.getName().length() + " " + channel.getName() + channel.getKey();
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
      request
          .setMillis(millis.longValue())
          .addAllSupersedes(call.getPrepares().getSupersedesList());
      tuples.forEach(
          (tuple, count) ->
              request
                  .addRowsBuilder()
                  .setTuple(ByteString.copyFromUtf8(tuple))
                  .setCount(((Json.Decimal) count).value().longValue()));
    }
    return request.build();
  }

  private static Json number(long value) {
    return new Json.Decimal(BigDecimal.valueOf(value));
  }
}
