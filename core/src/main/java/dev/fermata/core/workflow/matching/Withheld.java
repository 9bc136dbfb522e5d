package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;

/** The committed copies that one read by a wait must pass over, since they came too late for it. */
public final class Withheld {
  public static final Withheld NOTHING = new Withheld((_, _) -> 0);
  public static final Withheld EVERYTHING = new Withheld((_, _) -> Long.MAX_VALUE);

  private record Tuple(ChannelId channel, ByteString bytes) {}

  private final ToLongBiFunction<ChannelId, ByteString> copies;

  /** What the read has passed over. It stays empty in the two constants. */
  private final Map<Tuple, Long> met = new LinkedHashMap<>(0);

  public Withheld(ToLongBiFunction<ChannelId, ByteString> copies) {
    this.copies = copies;
  }

  /** Whether the read may have failed although its tuples are there. */
  public boolean hidAny() {
    return this == EVERYTHING || !met.isEmpty();
  }

  /** Returns how many of these committed copies the read passes over. */
  long among(ChannelId channel, ByteString tuple, long committed) {
    long withheld = Math.min(committed, copies.applyAsLong(channel, tuple));
    if (withheld > 0 && this != EVERYTHING) {
      met.put(new Tuple(channel, tuple), withheld);
    }
    return Math.max(0, withheld);
  }

  long metOf(Pattern pattern) {
    return met.entrySet().stream()
        .filter(it -> it.getKey().channel().equals(pattern.getChannel()))
        .filter(it -> Patterns.matcher(pattern).test(it.getKey().bytes()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
