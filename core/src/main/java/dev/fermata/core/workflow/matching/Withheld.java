package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.Map;

/** The committed copies that one read by a wait must pass over, since they came too late for it. */
public final class Withheld {
  public static final Withheld NOTHING = new Withheld((_, _, _) -> 0);

  /** Passes over every committed copy, without fetching any. */
  public static final Withheld ALL = new Withheld((_, _, committed) -> committed, true);

  public interface Rule {
    /** Returns how many of these committed copies to pass over. It may say more than there are. */
    long among(ChannelId channel, ByteString tuple, long committed);
  }

  private record Tuple(ChannelId channel, ByteString bytes) {}

  private final Rule rule;
  final boolean isAll;

  /** What the read has passed over. It stays empty in the two constants. */
  private final Map<Tuple, Long> met = new LinkedHashMap<>(0);

  public Withheld(Rule rule) {
    this(rule, false);
  }

  private Withheld(Rule rule, boolean isAll) {
    this.rule = rule;
    this.isAll = isAll;
  }

  /** Returns a rule that also passes over what another does. The same copies may serve both. */
  Withheld or(Rule other) {
    return new Withheld(
        (channel, tuple, committed) ->
            Math.max(among(channel, tuple, committed), other.among(channel, tuple, committed)));
  }

  /** Whether the read may have failed although its tuples are there. */
  boolean hidAny() {
    return isAll || !met.isEmpty();
  }

  /** Returns how many of these committed copies the read passes over. */
  long among(ChannelId channel, ByteString tuple, long committed) {
    long withheld = committed <= 0 ? 0 : Math.min(committed, rule.among(channel, tuple, committed));
    if (withheld > 0 && !isAll) {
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
