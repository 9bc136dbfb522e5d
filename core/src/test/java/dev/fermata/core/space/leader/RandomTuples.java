package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import java.util.List;
import java.util.Random;

/** Random tuples and patterns, from a set so small that they often collide. */
final class RandomTuples {
  private static final List<String> CHANNELS =
      List.of("a/x", "a/x", "a/x", "a/", "a/\uffff", "a/🎵", "b/x");

  /** With neighbours that an index cannot tell apart. */
  private static final List<String> VALUES =
      List.of(
          "-2.5",
          "0",
          "1",
          "7",
          "9007199254740992",
          "9007199254740993",
          "1e-400",
          "-1e-400",
          "1e400",
          "''",
          "'k'",
          "'\uffff'",
          "'🎵'",
          "'" + "z".repeat(130) + "a'",
          "'" + "z".repeat(130) + "b'",
          "null",
          "true",
          "[1]");

  private final Random random;
  private final int variety;

  RandomTuples(Random random, int variety) {
    this.random = random;
    this.variety = variety;
  }

  String channel() {
    return pick(CHANNELS);
  }

  String tuple() {
    var drawn = new Random(random.nextInt(variety) * 0x9e3779b97f4a7c15L);
    var inner =
        drawn.nextBoolean() ? "{'w':" + VALUES.get(drawn.nextInt(VALUES.size())) + "}" : "3";
    return "{'u':%d,'v':%s,'in':%s}"
        .formatted(drawn.nextInt(3), VALUES.get(drawn.nextInt(VALUES.size())), inner);
  }

  Pattern pattern() {
    int kind = random.nextInt(6);
    var pattern = Messages.pattern(channel(), kind == 0 ? tuple() : "*").toBuilder();
    for (int i = 0; i < kind / 2; i++) {
      pattern.addConditions(condition());
    }
    return pattern.build();
  }

  <T> T pick(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }

  private Condition.Builder condition() {
    var path = pick(List.of(List.of("u"), List.of("v"), List.of("in", "w")));
    var condition = Condition.newBuilder().addAllPath(path);
    if (random.nextBoolean()) {
      return condition.setEqual(
          path.contains("u") ? Messages.json("" + random.nextInt(3)) : value());
    }
    return condition.setRange(
        Range.newBuilder()
            .setLow(random.nextBoolean() ? value() : ByteString.EMPTY)
            .setHigh(random.nextBoolean() ? value() : ByteString.EMPTY)
            .setLowExcluded(random.nextBoolean())
            .setHighExcluded(random.nextBoolean()));
  }

  private ByteString value() {
    return Messages.json(pick(VALUES));
  }
}
