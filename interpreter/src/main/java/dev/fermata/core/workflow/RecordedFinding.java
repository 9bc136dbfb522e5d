package dev.fermata.core.workflow;

import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.matching.Alternatives;
import dev.fermata.core.workflow.matching.Fit;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PassedOver;
import org.jspecify.annotations.Nullable;

/** A journaled finding, and the match that a replay is about to give it to. */
record RecordedFinding(Finding finding, Wait.Matching match, Fit fit, OwnChannels channels) {
  /**
   * Returns why this match cannot have found that, or null.
   *
   * @param isOnTrial whether to try the tuples too, which runs the program's constructors
   */
  @Nullable String objection(boolean isOnTrial) {
    var alternatives = new Alternatives(match.wants(), finding);
    if (channels.isOfOtherMode(finding, match.wants())) {
      return "the workflow is " + (channels.isReadOnly() ? "read-only" : "no longer read-only");
    } else if (match.isBlockedBy(finding)) {
      return "the match waits until it finds something";
    } else if (!alternatives.explainTheFinding()) {
      return "the match has other alternatives";
    } else if (!isOnTrial) {
      return null;
    } else if (!alternatives.holdPrivatelyIn(channels)) {
      return "a private channel of the match has other tuples";
    } else if (fitsWhatWasPassedOver()) {
      return "a tuple that it passed over as malformed fits";
    }
    return rejectsAPick() ? "a tuple that it found does not fit its record" : null;
  }

  private boolean fitsWhatWasPassedOver() {
    return !match.asked().isEmpty() && PassedOver.wouldNowCount(finding, match.wants(), fit);
  }

  /** A match does not test the tuples that the workflow itself has put, so neither does this. */
  private boolean rejectsAPick() {
    for (var pick : finding.getPicksList()) {
      var want = pick.getWant() < match.wants().size() ? match.wants().get(pick.getWant()) : null;
      if (want != null
          && want.shared()
          && channels.staged(want.channel(), pick.getTuple()) <= 0
          && !fit.test(pick.getWant(), pick.getTuple())) {
        return true;
      }
    }
    return false;
  }
}
