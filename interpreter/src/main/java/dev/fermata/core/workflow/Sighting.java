package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.matching.PassedOver;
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

  /** Whether the peek's pattern matches these tuples. Another program may have seen them. */
  boolean matches() {
    var fit = new RecordFit(peek.asMatch(), new MalformedTuples(), ByteString.EMPTY);
    return PassedOver.picksMatch(finding(), List.of(peek.want()), fit);
  }

  boolean fits(MalformedTuples malformed) {
    var channel = peek.asked().pattern().channel();
    return finding().getPicksList().stream().allMatch(it -> malformed.fits(channel, it.getTuple()));
  }
}
