package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import org.jspecify.annotations.Nullable;

/** Short ways to write the schema's messages. */
public final class Messages {
  private Messages() {}

  /** From {@code name} or {@code name/key}. */
  public static ChannelId channel(String text) {
    var parts = text.split("/", 2);
    return Limits.channel(parts[0], parts.length > 1 ? parts[1] : "");
  }

  /** From JSON, in which single quotes may stand for double ones. */
  public static ByteString json(String text) {
    return Json.canonical(ByteString.copyFromUtf8(text.replace('\'', '"')));
  }

  /** {@code *} is any tuple, {@code ~{...}} is a match object, and anything else is exact. */
  public static Pattern pattern(String channel, String text) {
    if (text.equals("*")) {
      return Patterns.any(channel(channel));
    }
    return text.startsWith("~")
        ? Patterns.ofMatch(channel(channel), Json.parse(json(text.substring(1))))
        : Patterns.exactly(channel(channel), json(text));
  }

  public static Delta delta(String channel, String tuple, long change) {
    return Delta.newBuilder()
        .setChannel(channel(channel))
        .setTuple(json(tuple))
        .setChange(change)
        .build();
  }

  public static Claim atLeast(long min, Pattern pattern) {
    return Claim.newBuilder().setPattern(pattern).setMin(min).build();
  }

  static Position position(long counter) {
    return Position.newBuilder().setTerm(1).setCounter(counter).build();
  }

  static AttemptId attempt(int home, long counter) {
    return AttemptId.newBuilder().setHome(home).setTerm(1).setCounter(counter).build();
  }

  static SpaceCommand prepare(AttemptId attempt, Part part) {
    return SpaceCommand.newBuilder()
        .setPrepare(Prepare.newBuilder().setAttempt(attempt).setPart(part))
        .build();
  }

  static SpaceCommand settle(AttemptId attempt, @Nullable Position position) {
    var decision = Decision.newBuilder().setAttempt(attempt);
    if (position != null) {
      decision.setPosition(position);
    }
    return SpaceCommand.newBuilder().setSettle(Settle.newBuilder().addDecisions(decision)).build();
  }

  static SpaceCommand lowWater(AttemptId attempt) {
    return SpaceCommand.newBuilder().setSettle(Settle.newBuilder().setLowWater(attempt)).build();
  }

  /** The usual budgets, but with slices of this many tuples. */
  public static Budgets slicesOf(int tuples) {
    var usual = Budgets.DEFAULT;
    return new Budgets(
        usual.minLimit(),
        usual.idleLimit(),
        usual.maxLimit(),
        usual.queueBytes(),
        tuples,
        usual.sliceBytes(),
        usual.readBytes());
  }
}
