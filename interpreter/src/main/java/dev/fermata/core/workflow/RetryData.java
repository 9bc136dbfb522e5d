package dev.fermata.core.workflow;

import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Doubt;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which tuples a retry may get as data, although their dates are those of a reply to the run
 * before it. A new price always has such a date.
 *
 * @param peekedBeforeCut the peeked tuples that the run before a cut had been allowed to see
 */
record RetryData(
    Interpreter interpreter, ConversationState.Builder state, List<Long> peekedBeforeCut) {
  /** What a removed peek was allowed to see may be a reply for the run that follows the cut. */
  static RetryData of(Interpreter interpreter, ConversationState.Builder state, boolean isCut) {
    var peeked = isCut ? List.copyOf(state.getDoubt().getPeekedList()) : List.<Long>of();
    if (!peeked.isEmpty()) {
      state.getDoubtBuilder().clearPeeked();
    }
    return new RetryData(interpreter, state, peeked);
  }

  /**
   * Whether nothing that the last retry has unsaid can have asked for what this match finds. The
   * retry has begun at this look before a word was said, or the run before it had never listened.
   */
  boolean precedesAllQuestions(Wait.Matching match) {
    return (doubt().hasCause() && doubt().getCause() == match.digest() && said() == 0)
        || (doubt().getAskedNobody() && said() == doubt().getSaidAtCut());
  }

  /**
   * @param isInDoubt whether the run has yet to catch up, so that it may read such a tuple again
   *     but not take it
   */
  boolean includes(Wait.Matching match, Finding finding, boolean isInDoubt) {
    boolean mayRepeat = !match.hasExpired() && (!isInDoubt || match.onlyRead() != null);
    boolean isSilent = said() == doubt().getSaidAtCut();
    return isReadAgain(match, finding)
        || (isSilent && !doubt().getKnowsDataChannels() && match.timer() == null)
        || (mayRepeat && hasFoundBefore(match, finding));
  }

  /** Whether a retry reads this before it has said anything, as the run before it did. */
  boolean isReadAgain(Wait.Matching match, Finding finding) {
    return isAtData(match) && !mayHaveBeenAwaited(match, finding);
  }

  /** The same, whatever it may find. */
  boolean isAtData(Wait.Matching match) {
    return isOnData(match) && said() == doubt().getSaidAtCut() && !wasEmpty(match);
  }

  /** Notes what the run takes as data at this event. */
  void noteTakes(Wait.Matching match, Finding finding, long event) {
    for (var pick : finding.getPicksList()) {
      var want = match.wants().get(pick.getWant());
      var channel = want.channel().getName();
      if (want.takes()
          && doubt().getTakesList().stream()
              .noneMatch(it -> it.getChannel().equals(channel) && it.getSaid() == said())) {
        var take = state.getDoubtBuilder().addTakesBuilder();
        take.setEvent(event).setChannel(channel).setSaid(said());
      }
    }
  }

  /** Whether the run has since spoken, and now looks for a tuple like one of those. */
  boolean hasTakenWhatFits(Wait.Matching match) {
    for (var take : doubt().getTakesList()) {
      for (int i = 0; take.getSaid() != said() && i < match.wants().size(); i++) {
        var want = match.wants().get(i);
        if (match.mayCarryAReply(i)
            && want.channel().getName().equals(take.getChannel())
            && interpreter.channels().staged(want.pattern()) < 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** A peek leaves no claim, but the run may go on to pin what it has been allowed to see. */
  void notePeek(Sighting seen) {
    if (!seen.stored().isEmpty() && state.hasDoubt() && isOnData(seen.peek().asMatch())) {
      addPeeked(hashesOf(seen));
    }
  }

  /** A peek that a cut has left in the journal keeps what it was allowed to see. */
  void noteReplayedPeek(Sighting seen) {
    if (!peekedBeforeCut.isEmpty()) {
      addPeeked(hashesOf(seen).filter(peekedBeforeCut::contains));
    }
  }

  private static Stream<Long> hashesOf(Sighting seen) {
    return seen.tuples().stream().map(it -> Keys.hash(it.toByteString()));
  }

  private void addPeeked(Stream<Long> hashes) {
    var peeked = union(hashes.toList(), doubt().getPeekedList());
    var latest = peeked.subList(0, Math.min(peeked.size(), Conversation.REMEMBERED));
    state.getDoubtBuilder().clearPeeked().addAllPeeked(latest);
  }

  /**
   * @param terms null if no review has allowed the cut
   * @param isFresh whether the cut begins a new span
   */
  void noteCut(@Nullable RetryTerms terms, boolean isFresh, boolean wasBehind, long length) {
    var doubt = state.getDoubtBuilder();
    var takes = doubt.getTakesList().stream().filter(it -> it.getEvent() < length).toList();
    doubt.clearTakes().addAllTakes(takes);
    if (isFresh) {
      doubt.clearDataChannels().clearEmptyLooks();
    }
    if (isFresh || said() != doubt.getSaidAtCut()) {
      doubt.setAskedNobody(isFresh && terms != null && terms.getAskedNobody());
    }
    doubt.setSaidAtCut(said());
    if (terms == null) {
      return;
    }
    var channels = union(doubt.getDataChannelsList(), terms.getDataChannelsList());
    var empty = union(doubt.getEmptyLooksList(), terms.getEmptyLooksList());
    // An empty look may find what has come only if each retry that is behind has begun there.
    if (terms.hasCause() && !wasBehind) {
      doubt.setCause(terms.getCause());
    } else if (terms.hasPosition() && terms.getCause() != doubt.getCause()) {
      doubt.clearCause();
    }
    doubt.clearDataChannels().addAllDataChannels(channels);
    if (!wasBehind) {
      doubt.clearAwaited().clearAwaitedChannels();
    }
    AwaitedTuples.add(doubt, terms.getAwaitedList());
    doubt.clearEmptyLooks().addAllEmptyLooks(empty);
  }

  /** After a cut without a review, nothing says which waits have timed out. */
  private boolean mayHaveBeenAwaited(Wait.Matching match, Finding finding) {
    return AwaitedTuples.mayInclude(doubt(), match, finding)
        || (match.timer() != null
            && interpreter.conversation().guard().isBehind()
            && !doubt().getKnowsDataChannels());
  }

  /** Whether the run has already been allowed to see these very copies. */
  private boolean hasFoundBefore(Wait.Matching match, Finding finding) {
    var channels = interpreter.channels();
    if (finding.getPicksCount() == 0) {
      var pattern = match.wants().getFirst().pattern();
      return channels.claims().needs(pattern, finding.getCount() - channels.staged(pattern));
    }
    for (var pick : finding.getPicksList()) {
      var tuple = Patterns.exactly(match.wants().get(pick.getWant()).channel(), pick.getTuple());
      long copies = pick.getCopies() - channels.staged(tuple);
      if (!channels.claims().needs(tuple, copies) && !(copies == 1 && hasPeeked(tuple))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasPeeked(Pattern tuple) {
    return doubt().getPeekedList().contains(Keys.hash(tuple.toByteString()));
  }

  private boolean isOnData(Wait.Matching match) {
    return !match.hasExpired() && doubt().getDataChannelsList().contains(match.subject());
  }

  private boolean wasEmpty(Wait.Matching match) {
    return doubt().getEmptyLooksList().contains(match.digest());
  }

  private long said() {
    return interpreter.outputs().hash();
  }

  private Doubt doubt() {
    return state.getDoubt();
  }

  private static <T> List<T> union(List<T> some, List<T> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
