package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Participation;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which a workflow gets and ends its tickets. They are prepares, whose service is the
 * shard of their channel. A request is JSON like any other, so people can read it in a journal.
 */
public final class TicketCalls {
  /** No program can give a service this name. */
  public static final String SERVICE = "(space)";

  /** The body of the yes to a ticket that was granted while all that it replaces were live. */
  public static final ByteString TOOK_OVER = ByteString.copyFromUtf8("{\"tookOver\":true}");

  private static final String ADD_UP = "add-up";
  private static final String FREE = "free";

  private TicketCalls() {}

  public static boolean isOne(Intent call) {
    return call.getService().equals(SERVICE);
  }

  /**
   * Returns all of the prepare but its key.
   *
   * @param branch the path of the branch that makes it
   * @param endsWith the ticket whose deadline it gets while that is live, or empty
   */
  public static Intent.Builder prepare(
      ChannelId channel, List<Row> rows, long millis, long branch, ByteString endsWith) {
    var request = new TreeMap<String, Json>();
    if (!endsWith.isEmpty()) {
      request.put("endsWith", hex(endsWith));
    }
    return prepare(channel, rows, millis, branch, request);
  }

  /**
   * Returns the prepare that renews a ticket. It names that one, so that a run which renews another
   * does not get the yes, and the deadline, of an earlier run.
   */
  public static Intent.Builder renew(
      ChannelId channel, List<Row> rows, long millis, long branch, ByteString ticket) {
    var request = new TreeMap<String, Json>();
    request.put("renews", hex(ticket));
    return prepare(channel, rows, millis, branch, request);
  }

  /** Returns the question by which the cut of a reservation ends one of its old tickets. */
  public static Intent.Builder free(ChannelId channel, long lot, ByteString ticket) {
    var request = new TreeMap<String, Json>();
    request.put("lot", new Json.Text(Long.toHexString(lot)));
    request.put("ticket", hex(ticket));
    return call(FREE, channel, List.of(), request);
  }

  /** The reservation whose cut makes this call, or 0 if none does. */
  public static long lotCutBy(Intent call) {
    return isOne(call)
            && Json.parse(call.getRequest()) instanceof Json.Fields(var fields)
            && fields.get("lot") instanceof Json.Text(var lot)
        ? Long.parseUnsignedLong(lot, 16)
        : 0;
  }

  private static Intent.Builder prepare(
      ChannelId channel,
      List<Row> rows,
      long millis,
      long branch,
      SortedMap<String, Json> request) {
    // After a rewind an equal request is the same call. Another branch could take it, and drop it.
    request.put("branch", new Json.Text(Long.toHexString(branch)));
    request.put("millis", number(millis));
    var terms = Participation.newBuilder().setConfirm("confirm").setRelease("release");
    return call("reserve", channel, rows, request).setPrepares(terms.setInternal(true));
  }

  /**
   * Returns the question whether some tickets can keep so many copies together. A yes holds for as
   * long as those tickets do, so it needs no release.
   *
   * @param tickets a hash of their keys, so that a run with other tickets asks anew
   */
  public static Intent.Builder addUp(ChannelId channel, List<Row> totals, long tickets) {
    var request = new TreeMap<String, Json>();
    request.put("tickets", new Json.Text(Long.toHexString(tickets)));
    return call(ADD_UP, channel, totals, request);
  }

  private static Intent.Builder call(
      String operation, ChannelId channel, List<Row> rows, SortedMap<String, Json> request) {
    var tuples = new TreeMap<String, Json>();
    rows.forEach(row -> tuples.put(row.getTuple().toStringUtf8(), number(row.getCount())));
    request.put("channel", new Json.Text(Namespace.localName(channel.getName())));
    if (!Namespace.DEFAULT.owns(channel.getName())) {
      request.put("namespace", new Json.Text(Namespace.of(channel.getName()).name()));
    }
    request.put("key", new Json.Text(channel.getKey()));
    request.put("tuples", new Json.Fields(tuples));
    return Intent.newBuilder()
        .setKind(Intent.Kind.KEYED)
        .setQuestion(true)
        .setService(SERVICE)
        .setOperation(operation)
        .setRequest(new Json.Fields(request).canonical());
  }

  /** What one of these calls, or a prepare's ending, asks of the shard. */
  public static TicketRequest requestOf(String workflow, Intent call) {
    if (!(Json.parse(call.getRequest()) instanceof Json.Fields(var fields)
        && fields.get("channel") instanceof Json.Text(var name)
        && fields.get("key") instanceof Json.Text(var key)
        && fields.get("tuples") instanceof Json.Fields(var tuples))) {
      throw new IllegalStateException(workflow + " has a malformed call for a ticket");
    }
    var request = TicketRequest.newBuilder().setAddsUp(call.getOperation().equals(ADD_UP));
    var id = request.getIdBuilder().setWorkflow(workflow).setCall(IdempotencyKeys.subjectOf(call));
    var owner =
        fields.get("namespace") instanceof Json.Text(var text)
            ? Namespace.named(text)
            : Namespace.DEFAULT;
    id.getChannelBuilder().setName(owner.stored(name)).setKey(key);
    if (call.getOperation().equals(FREE)) {
      id.setCall(bytes(fields.get("ticket")));
    } else if (call.getEnds() == Intent.Ends.NOTHING) {
      request.setEndsWith(bytes(fields.get("endsWith")));
      request.addAllReplaces(call.getPrepares().getReplacesList());
      request.setMillis(number(fields.getOrDefault("millis", number(0))));
      tuples.forEach(
          (tuple, count) ->
              request
                  .addRowsBuilder()
                  .setTuple(ByteString.copyFromUtf8(tuple))
                  .setCount(number(count)));
    }
    return request.build();
  }

  private static Json hex(ByteString key) {
    return new Json.Text(HexFormat.of().formatHex(key.toByteArray()));
  }

  private static ByteString bytes(@Nullable Json hex) {
    return hex instanceof Json.Text(var text) ? ByteString.fromHex(text) : ByteString.EMPTY;
  }

  private static long number(Json value) {
    return ((Json.Decimal) value).value().longValue();
  }

  private static Json number(long value) {
    return new Json.Decimal(BigDecimal.valueOf(value));
  }
}
