package dev.fermata.core.trigger;

import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import org.jspecify.annotations.Nullable;

/** The tuples that a consumer or an expiry looks at: those of one key, or of every key. */
record TupleSource(Pattern pattern, boolean everyKey) {
  static TupleSource parse(JsonObject spec) {
    var channel = Limits.channel(spec.text("channel"), spec.has("key") ? spec.text("key") : "");
    if (channel.getName().startsWith(Definition.CHANNEL)) {
      throw new IllegalArgumentException("A trigger cannot watch the channels that hold triggers.");
    }
    return new TupleSource(
        Patterns.ofMatch(channel, spec.object("match").json()), !spec.has("key"));
  }

  String channel() {
    return pattern.getChannel().getName();
  }

  Query query() {
    return Query.newBuilder().setPattern(pattern).setEveryKey(everyKey).build();
  }

  Query queryAt(String key) {
    var query = Query.newBuilder().setPattern(pattern);
    query.getPatternBuilder().getChannelBuilder().setKey(key);
    return query.build();
  }

  /** Checks the name of a channel to which tuples are to be moved from here. */
  @Nullable String destination(@Nullable String name) {
    if (name != null
        && (Limits.channel(name, "").getName().equals(channel())
            || name.startsWith(Definition.CHANNEL))) {
      throw new IllegalArgumentException("Tuples cannot be moved to '" + name + "'. Name another.");
    }
    return name;
  }
}
