package dev.fermata.triggers;

import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tuples that a consumer or an expiry looks at: those of one key, or of every key.
 *
 * @param owner null for the trigger's own namespace
 */
record TupleSource(@Nullable Namespace owner, Pattern pattern, boolean everyKey) {
  private static final int DIGEST_BYTES = 12;

  static TupleSource parse(JsonObject spec) {
    var channel =
        Limits.channel(
            Namespace.checkLocal(spec.text("channel")), spec.has("key") ? spec.text("key") : "");
    if (channel.getName().startsWith(Definition.CHANNEL)) {
      throw new IllegalArgumentException("A trigger cannot watch the channels that hold triggers.");
    }
    return new TupleSource(
        spec.has("namespace") ? Namespace.named(spec.text("namespace")) : null,
        ClientQueries.comparingTimes(Patterns.ofMatch(channel, spec.object("match").json())),
        !spec.has("key"));
  }

  /** All tuples of the channel with this stored name. */
  static TupleSource allOf(String storedChannel) {
    var local = Limits.channel(Namespace.localName(storedChannel), "");
    return new TupleSource(Namespace.of(storedChannel), Patterns.any(local), true);
  }

  /** Identifies a tuple under its key, whatever its count. */
  static String digest(Row row) {
    var hash = Digests.sha256(row.toBuilder().clearCount().clearReserved().build().toByteString());
    return HexFormat.of().formatHex(hash.substring(0, DIGEST_BYTES).toByteArray());
  }

  static long freeCopies(Row row) {
    return row.getCount() - row.getReserved();
  }

  Namespace ownerFor(Namespace user) {
    return owner == null ? user : owner;
  }

  List<ChannelUse> usesOutside(Namespace user) {
    return ownerFor(user).equals(user)
        ? List.of()
        : List.of(new ChannelUse(ownerFor(user).stored(channel()), ChannelUse.Right.TAKE));
  }

  String channel() {
    return pattern.getChannel().getName();
  }

  String storedChannel(Namespace user) {
    return ownerFor(user).stored(channel());
  }

  /** False only if no tuple can be of both. */
  boolean mayOverlap(TupleSource other, Namespace user) {
    return channel().equals(other.channel())
        && ownerFor(user).equals(other.ownerFor(user))
        && (everyKey || other.covers(pattern.getChannel().getKey()))
        && pattern.getConditionsList().stream().noneMatch(other::contradicts);
  }

  private boolean contradicts(Condition other) {
    return pattern.getConditionsList().stream()
        .filter(it -> it.getOutline().equals(other.getOutline()))
        .anyMatch(it -> it.getPathList().equals(other.getPathList()) && !it.equals(other));
  }

  /** For a row of its channel. */
  boolean has(Row row) {
    return covers(row.getKey()) && Patterns.matches(pattern, row.getTuple());
  }

  /**
   * Whether it looks at the channel and the key of a run's tuple.
   *
   * @param ofRun that of the run's consumer, since earlier releases have stored no channel
   */
  boolean mayHave(Run run, TupleSource ofRun, Namespace user) {
    return covers(run.key()) && storedChannel(user).equals(ofRun.channelOf(run, user));
  }

  /** The stored name of the channel of one of its consumer's runs. */
  String channelOf(Run run, Namespace user) {
    var stored = run.series().channel();
    return stored.isEmpty() ? storedChannel(user) : stored;
  }

  Query query() {
    return Query.newBuilder()
        .setPattern(pattern)
        .setEveryKey(everyKey)
        .setShowsReserved(true)
        .build();
  }

  boolean covers(String key) {
    return everyKey || pattern.getChannel().getKey().equals(key);
  }

  Query queryAt(String key) {
    var query = Query.newBuilder().setPattern(pattern);
    query.getPatternBuilder().getChannelBuilder().setKey(key);
    return query.build();
  }

  /** Checks the name of a channel to which tuples are to be moved from here. */
  @Nullable String destination(@Nullable String name) {
    if (name != null
        && (Limits.channel(Namespace.checkLocal(name), "").getName().equals(channel())
            || name.startsWith(Definition.CHANNEL))) {
      throw new IllegalArgumentException("Tuples cannot be moved to '" + name + "'. Name another.");
    }
    return name;
  }
}
