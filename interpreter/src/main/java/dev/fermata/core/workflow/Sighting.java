package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What one peek has seen.
 *
 * @param stored as its event and its memo have it: a tuple, or the picks of a peek at every key. It
 *     is empty if nothing matched
 */
record Sighting(Wait.Peeking peek, ByteString stored) {
  static Sighting of(Wait.Peeking peek, Finding finding) {
    if (peek.isOfEveryKey()) {
      var picks = Finding.newBuilder().addAllPicks(finding.getPicksList());
      return new Sighting(peek, picks.build().toByteString());
    }
    return new Sighting(
        peek, finding.getPicksCount() == 0 ? ByteString.EMPTY : finding.getPicks(0).getTuple());
  }

  Finding finding() {
    if (peek.isOfEveryKey()) {
      return Stored.parse(Finding.parser(), stored.toByteArray()).toBuilder()
          .setAlternative(1)
          .build();
    }
    var finding = Finding.newBuilder();
    if (!stored.isEmpty()) {
      finding.addPicksBuilder().setTuple(stored).setCopies(1);
    }
    return finding.setAlternative(1).build();
  }

  /** What the program gets. */
  Object value() {
    if (peek.isOfEveryKey()) {
      return Replies.keyed(peek.asked(), finding());
    }
    var type = peek.asked().pattern().channel().type();
    return stored.isEmpty() ? Optional.empty() : Optional.of(Decoder.TUPLE.decode(stored, type));
  }

  boolean fits(MalformedTuples malformed) {
    var channel = peek.asked().pattern().channel();
    return finding().getPicksList().stream().allMatch(it -> malformed.fits(channel, it.getTuple()));
  }

  /** Each tuple, on the channel where it was seen. */
  List<Pattern> tuples() {
    return finding().getPicksList().stream().map(this::exactly).toList();
  }

  private Pattern exactly(SeenCopies pick) {
    var asked = peek.want().channel();
    var channel = peek.isOfEveryKey() ? asked.toBuilder().setKey(pick.getKey()).build() : asked;
    return Patterns.exactly(channel, pick.getTuple());
  }

  /** A match and its finding, as the {@link ReplyGuard} judges them. */
  record Look(Wait.Matching match, Finding finding) {}

  /**
   * An earlier run may have awaited a tuple at its key or at every key. So a peek at every key
   * picks each tuple for its own want, and once more for a want on the tuple's channel.
   */
  Look asLook() {
    var finding = finding();
    if (!peek.isOfEveryKey()) {
      return new Look(peek.asMatch(), finding);
    }
    var wants = new ArrayList<>(List.of(peek.want()));
    var picks = finding.toBuilder();
    for (var pick : finding.getPicksList()) {
      picks.addPicks(pick.toBuilder().setWant(wants.size()));
      wants.add(new Want(1, Want.Verb.READ, exactly(pick), true, 1));
    }
    var asked = Collections.<dev.fermata.api.Match.Want<?>>nCopies(wants.size(), peek.asked());
    return new Look(new Wait.Matching(wants, asked, Wait.Form.KEYED, false, null), picks.build());
  }
}
