package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Pattern;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.matching.OwnChannels;
import java.util.List;

/**
 * Refuses a match on a value that the workflow has seen stored in another way than it is read, as
 * when a record's constructor makes it lower case. A shard compares what is stored, so such a match
 * would miss the very tuple that was read.
 *
 * <p>The paths of those values are kept as notes in {@link OwnChannels}.
 */
final class AlteredValues {
  /** From this many paths on, only the record's own fields are noted. A map has any number. */
  private static final int MAX_PATHS = 64;

  private final OwnChannels channels;

  AlteredValues(OwnChannels channels) {
    this.channels = channels;
  }

  void matched(int branch, Wait.Matching matching, Finding finding) {
    if (matching.asked().isEmpty()) {
      return;
    }
    for (var pick : finding.getPicksList()) {
      var channel = matching.asked().get(pick.getWant()).pattern().channel();
      if (channel.shared()) {
        Conditions.alteredPaths(channel.type(), pick.getTuple())
            .forEach(path -> note(branch, channel, path));
      }
    }
  }

  /** Throws an {@link IllegalArgumentException} if the pattern tests such a value. */
  void check(Pattern<?> pattern) {
    if (!channels.hasNotes() || !pattern.channel().shared()) {
      return;
    }
    var channel = pattern.channel();
    for (var note : channels.firstNotes(placeOf(channel), Integer.MAX_VALUE).keySet()) {
      var altered = note.toStringUtf8();
      if (pattern instanceof Pattern.Exactly<?>) {
        throw refusal(channel, altered);
      }
      for (var condition : pattern.conditions()) {
        var tested = textOf(Conditions.pathOf(channel, condition.field()));
        if (tested.startsWith(altered) || altered.startsWith(tested)) {
          throw refusal(channel, altered);
        }
      }
    }
  }

  private void note(int branch, Channel<?> channel, List<String> path) {
    var known = channels.firstNotes(placeOf(channel), Integer.MAX_VALUE);
    var kept = known.size() < MAX_PATHS || path.isEmpty() ? path : path.subList(0, 1);
    var note = ByteString.copyFromUtf8(textOf(kept));
    if (!known.containsKey(note)) {
      channels.note(branch, placeOf(channel), note, 1);
    }
  }

  private static ChannelId placeOf(Channel<?> channel) {
    var name = "ALTERED " + channel.type().getName();
    return ChannelId.newBuilder().setName(name).setKey(channel.name()).build();
  }

  /** Each name has a dot on both sides, so the text of a path begins with that of any outer one. */
  private static String textOf(List<String> path) {
    return path.isEmpty() ? "." : "." + String.join(".", path) + ".";
  }

  private static IllegalArgumentException refusal(Channel<?> channel, String path) {
    var record = channel.type().getSimpleName();
    return new IllegalArgumentException(
        path.equals(".")
            ? ("A tuple with fields was read from '%s' as %s, which has none. `exactly` matches {}"
                    + " alone, and would miss it. Match the channel itself.")
                .formatted(channel.name(), record)
            : ("The constructor of %s has changed the field %.100s of a tuple on '%s'. A match"
                    + " compares what is stored, and would miss that tuple. Match on another field,"
                    + " or have its writer store what the constructor makes.")
                .formatted(record, path.substring(1, path.length() - 1), channel.name()));
  }
}
