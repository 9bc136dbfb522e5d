package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds the JSON of a transaction, as a client would send it. */
final class TransactionBody {
  private final Map<String, List<Json>> operations = new TreeMap<>();

  TransactionBody take(ChannelId channel, JsonObject match) {
    return add("take", channel, new JsonObject().with("match", match.json()));
  }

  /**
   * Takes one copy. Takes come before puts, so one that this transaction puts is left out instead.
   */
  TransactionBody remove(ChannelId channel, Json tuple) {
    var put = on(channel, new JsonObject().with("tuple", tuple).with("count", 1));
    return operations.getOrDefault("put", new ArrayList<>()).remove(put)
        ? this
        : add("take", channel, new JsonObject().with("exactly", tuple));
  }

  TransactionBody takeExactly(TupleSource source, String key, Json tuple, long count) {
    var take = new JsonObject().with("exactly", tuple).with("count", count);
    if (source.owner() != null) {
      take.with("namespace", source.owner().name());
    }
    return add("take", Limits.channel(source.channel(), key), take);
  }

  TransactionBody requirePresent(ChannelId channel, JsonObject match) {
    return add("read", channel, new JsonObject().with("match", match.json()));
  }

  TransactionBody requireAbsent(ChannelId channel, JsonObject match) {
    return add("absent", channel, new JsonObject().with("match", match.json()));
  }

  TransactionBody put(ChannelId channel, Json tuple, long count) {
    return add("put", channel, new JsonObject().with("tuple", tuple).with("count", count));
  }

  ByteString build() {
    var body = new JsonObject();
    operations.forEach((verb, list) -> body.with(verb, new Json.Items(list)));
    return body.json().withScale();
  }

  private TransactionBody add(String verb, ChannelId channel, JsonObject operation) {
    operations.computeIfAbsent(verb, _ -> new ArrayList<>()).add(on(channel, operation));
    return this;
  }

  private static Json on(ChannelId channel, JsonObject operation) {
    return operation.with("channel", channel.getName()).with("key", channel.getKey()).json();
  }
}
