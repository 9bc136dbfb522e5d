package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.core.schema.Malformed;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.TypeMismatch;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the tuples that do not fit their channel's record type, so that matches skip them. Each is
 * reported once while the workflow stays in memory. None of this is journaled.
 */
final class MalformedTuples {
  private static final int MAX_REMEMBERED_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 64;

  private record Known(Class<?> type, ByteString tuple) {}

  private Set<Known> known = Set.of();
  private long knownBytes;
  private Malformed unreported = Malformed.getDefaultInstance();

  /** Runs the record's constructor, which may reject the tuple too. */
  boolean fits(Channel<?> channel, ByteString tuple) {
    if (!known.isEmpty() && known.contains(new Known(channel.type(), tuple))) {
      return false;
    }
    try {
      var _ = Decoder.TUPLE.decode(tuple, channel.type());
      return true;
    } catch (TypeMismatch mismatch) {
      note(channel, tuple, mismatch);
      return false;
    } catch (IllegalArgumentException _) {
      return true; // The record type is at fault. The program gets that error if it reads the
      // tuple.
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
