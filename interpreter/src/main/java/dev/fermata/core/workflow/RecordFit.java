package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Pattern;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.binding.Constructors;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.binding.TypeMismatch;
import dev.fermata.core.workflow.matching.Fit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Judges the tuples that one match looks at by the program's records, constructors included. */
public record RecordFit(Wait.Matching matching, MalformedTuples malformed, ByteString program)
    implements Fit {
  @Override
  public boolean test(int want, ByteString tuple) {
    return malformed.fits(matching.asked().get(want).pattern().channel(), tuple);
  }

  @Override
  public ByteString readerOf(int want) {
    var record = matching.asked().get(want).pattern().channel().type();
    return Digests.sha256(program.concat(ByteString.copyFromUtf8(record.getName())));
  }

  @Override
  public @Nullable Filter filterOf(int want) {
    var asked = matching.asked().get(want).pattern();
    var channel = asked.channel();
    if (!channel.shared() || !Constructors.mayChange(channel.type())) {
      return null;
    }
    var pattern = matching.wants().get(want).pattern();
    var coarse = Patterns.any(pattern.getChannel()).toBuilder();
    if (asked instanceof Pattern.Exactly<?> exactly) {
      coarse.addAllConditions(Conditions.nearly(channel, exactly.tuple()));
    } else if (!mayChangeTheOrder(channel, pattern)
        && asked.conditions().stream()
            .noneMatch(it -> Constructors.mayChange(channel.type(), it.field()))) {
      return null;
    } else {
      for (var it : asked.conditions()) {
        coarse.addAllConditions(
            Constructors.mayChange(channel.type(), it.field())
                ? Conditions.nearly(channel, it.field(), it.test())
                : Conditions.where(channel, it.field(), it.test()));
      }
    }
    var matches = Patterns.matcher(pattern);
    UnaryOperator<ByteString> asRead = tuple -> asRead(channel, tuple);
    return new Filter(coarse.build(), tuple -> matches.test(asRead.apply(tuple)), asRead);
  }

  @Override
  public Predicate<ByteString> declaresOrderOf(int want) {
    var pattern = matching.wants().get(want).pattern();
    var guards = Patterns.any(pattern.getChannel()).toBuilder();
    if (Ordering.isIn(pattern)) {
      var channel = matching.asked().get(want).pattern().channel();
      guards.addAllConditions(Conditions.declaring(channel, sortedComponentOf(pattern)));
    }
    return Patterns.matcher(guards.build());
  }

  private static String sortedComponentOf(dev.fermata.core.schema.Pattern ordered) {
    return ordered.getConditionsList().getLast().getSort().getComponent();
  }

  private static boolean mayChangeTheOrder(
      Channel<?> channel, dev.fermata.core.schema.Pattern pattern) {
    return Ordering.isIn(pattern)
        && Constructors.mayChange(channel.type(), sortedComponentOf(pattern));
  }

  /** The JSON of what the program reads. A tuple that it cannot read or write stays as it is. */
  private static ByteString asRead(Channel<?> channel, ByteString tuple) {
    try {
      return Encoder.encode(Decoder.TUPLE.decode(tuple, channel.type()));
    } catch (TypeMismatch | IllegalArgumentException _) {
      return tuple;
    }
  }
}
