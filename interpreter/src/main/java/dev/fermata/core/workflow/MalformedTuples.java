package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.core.schema.Malformed;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.TypeMismatch;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tuples that do not fit their channel's record type, so that matches skip them. Each is
 * reported once while the workflow stays in memory. None of this is journaled.
 */
public final class MalformedTuples {
  private static final int MAX_REMEMBERED_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 64;
  private static final int MAX_PROBLEM_CHARS = 1_000;

  private record Known(Class<?> type, ByteString tuple) {}

  private Set<Known> known = Set.of();
  private long knownBytes;
  private Malformed unreported = Malformed.getDefaultInstance();

  /** Runs the record's constructor, which may reject the tuple too. */
  boolean fits(Channel<?> channel, ByteString tuple) {
    if (!known.isEmpty() && known.contains(new Known(channel.type(), tuple))) {
      return false;
    }
    var mismatch = mismatchOf(channel, tuple);
    if (mismatch != null) {
      note(channel, tuple, mismatch);
    }
    return mismatch == null;
  }

  /**
   * Pauses the workflow if its match would report an absence, a count or a list that leaves out a
   * malformed tuple. That tuple may be good data in an older form. A finding names each such tuple
   * in its floors, which a match that simply finds what it wants does not have.
   */
  static void requireNoneLeftOut(Branch branch, Wait.Matching matching, Finding finding) {
    if (matching.asked().isEmpty()) {
      return;
    }
    for (var floor : finding.getFloorsList()) {
      var channel = matching.asked().get(floor.getWant()).pattern().channel();
      if (floor.getTuple().isEmpty()
          || !channel.shared()
          || channel.type().isAnnotationPresent(SkipsMalformed.class)) {
        continue;
      }
      var mismatch = mismatchOf(channel, floor.getTuple());
      if (mismatch != null) {
        var record = channel.type().getSimpleName();
        throw new Stop(
            Stop.MALFORMED_TUPLE,
            """
            %s: This match would leave out a tuple on '%s' at '%s' that its record cannot read: %s.
            Nothing was committed. If the record has changed, let it read such tuples, as with \
            @Omittable on a new field, then deploy and migrate. If the tuple is wrong, remove it \
            with 'fermata take' and resume. To ignore all such tuples, mark %s @SkipsMalformed.
            The tuple is %s"""
                .formatted(
                    branch.location(),
                    channel.name(),
                    matching.form() == Wait.Form.KEYED ? floor.getKey() : channel.key(),
                    Stop.clip(mismatch.describe(record), MAX_PROBLEM_CHARS),
                    record,
                    floor.getTuple().toStringUtf8()));
      }
    }
  }

  private static @Nullable TypeMismatch mismatchOf(Channel<?> channel, ByteString tuple) {
    try {
      var _ = Decoder.TUPLE.decode(tuple, channel.type());
      return null;
    } catch (TypeMismatch mismatch) {
      return mismatch;
    } catch (IllegalArgumentException _) {
      // The record type is at fault. The program gets that error if it reads the tuple.
      return null;
    }
  }

  void drainInto(Progress.Builder progress) {
    if (unreported.getCount() > 0) {
      progress.setMalformed(unreported);
      unreported = Malformed.getDefaultInstance();
    }
  }

  private void note(Channel<?> channel, ByteString tuple, TypeMismatch mismatch) {
    if (known.isEmpty() || knownBytes > MAX_REMEMBERED_BYTES) {
      known = new HashSet<>();
      knownBytes = 0;
    }
    known.add(new Known(channel.type(), tuple));
    knownBytes += ENTRY_BYTES + tuple.size();
    var why = ByteString.copyFromUtf8(mismatch.describe(channel.type().getSimpleName()));
    unreported =
        Malformed.newBuilder()
            .setCount(unreported.getCount() + 1)
            .setNamespace(channel.namespace().orElse(""))
            .setChannel(channel.name())
            .setKey(channel.key())
            .setTuple(Descriptions.clip(tuple))
            .setProblem(Descriptions.clip(why))
            .build();
  }
}
