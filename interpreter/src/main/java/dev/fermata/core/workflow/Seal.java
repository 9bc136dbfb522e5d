package dev.fermata.core.workflow;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.ConversationStateOrBuilder;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MessageRange;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.SealState;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.SerialOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run from getting a reply that may be meant for an earlier run. See journal/the-seal.md.
 *
 * <p>A cut of the journal that removes an output <em>seals</em> the workflow. It is then paused
 * before it gets a message, a posted answer to an earlier run's call, or anything of the space that
 * is not stock and may be newer than the first removed output. The one exception is the match for
 * whose change it was cut. A cut that removes no output seals only the mailboxes in which a message
 * has come since its match.
 *
 * <p>A wrong commit needs both other data and a reply. What the exception finds may be either, so a
 * run that has used it must find all else as the earlier runs did before their outputs.
 *
 * <p>Invariant: only a waiver lifts a seal, and the position of a seal only moves back.
 */
public final class Seal {
  private final Interpreter interpreter;
  private final JournalTail journal;
  private final ConversationState.Builder state;

  Seal(Interpreter interpreter, JournalTail journal, ConversationState.Builder state) {
    this.interpreter = interpreter;
    this.journal = journal;
    this.state = state;
  }

  /** Describes a false match for the exception. Returns null if that needs none or gets none. */
  static SealState.@Nullable Cause causeOf(Wait.Matching match, Finding finding) {
    if (!match.mayCarryAReply() || (match.hasExpired() && finding.getAlternative() == 0)) {
      return null;
    }
    var cause = SealState.Cause.newBuilder();
    match.wants().forEach(it -> cause.addChannels(it.channel().getName()));
    cause.setFoundNothing(finding.getPicksCount() == 0 && finding.getCount() == 0);
    return cause.setMatch(identityOf(match.digest(), finding.getAlternative())).build();
  }

  /**
   * What the exception knows a match by. A tuple for another alternative comes in place of none.
   */
  static long identityOf(int digestOfMatch, int alternative) {
    // A match that finds nothing has the alternative 0.
    return Keys.mix(digestOfMatch, Math.max(1, alternative));
  }

  /** The key of the memo that stands for a {@link Review}'s pause among what the workflow owes. */
  static ByteString keyOfARetryWaiver(Start start, ConversationStateOrBuilder state) {
    return Keys.lasting(start.getSecret(), "retry waiver", state.getRetryWaivers());
  }

  /** The key of a memo by which a migration seals the workflow until the next waiver. */
  public ByteString keyOfAMigrationsSeal() {
    return Keys.lasting(interpreter.start().getSecret(), "changed report", state.getReplyWaivers());
  }

  public ByteString keyOfAWaiver() {
    return Keys.lasting(interpreter.start().getSecret(), "reply waiver", state.getReplyWaivers());
  }

  /** Returns the key of a memo that stands for the seal among what the workflow owes. */
  ByteString askForWaiver() {
    interpreter.calls().updateMemo(keyOfAWaiver(), ByteString.EMPTY);
    return keyOfAWaiver();
  }

  public boolean isSet() {
    return state.hasSeal();
  }

  /** Whether it covers more than some mailboxes. */
  private boolean isWhole() {
    return state.hasSeal() && state.getSeal().getOnlyMailboxesCount() == 0;
  }

  /**
   * Seals the workflow. If it was not, the false match becomes the exception. One that had looked
   * in vain must precede all outputs, since what has come in place of nothing may be a reply to
   * any.
   *
   * @param since a position before every output that the cut removes
   * @param terms null unless a false match has caused the cut
   */
  void set(Position since, @Nullable RetryTerms terms) {
    long said = interpreter.outputs().hash();
    if (!isWhole()
        && terms != null
        && terms.hasCause()
        && (!terms.getCause().getFoundNothing() || said == 0)) {
      state.getSealBuilder().setCause(terms.getCause()).setSaid(said);
    }
    state.getSealBuilder().clearOnlyMailboxes();
    interpreter.conversation().unsay(since);
    invariant(
        !SerialOrder.isBefore(since, state.getUnsaidSince()),
        "the seal of %s lies after an output that is removed",
        interpreter);
    premises().noteRemovedOutputs(journal.length(), state.getSaid(), terms);
  }

  /**
   * Must follow each load, since the state may tell of events that the journal no longer has.
   *
   * @param terms null unless a false match has caused a cut
   */
  void noteLength(long length, @Nullable RetryTerms terms) {
    if (isWhole()) {
      premises().noteCut(length, terms);
    }
  }

  void noteOutput() {
    if (isWhole()) {
      premises().noteOutput(interpreter.outputs().hash(), journal.position());
    }
  }

  /** Seals the mailboxes of these messages, which have come since a false match. */
  void setOn(List<MessageRange> messages) {
    for (var range : messages) {
      if (!isWhole() && !state.getSeal().getOnlyMailboxesList().contains(range.getMailbox())) {
        state.getSealBuilder().addOnlyMailboxes(range.getMailbox());
      }
    }
  }

  /** Seals the workflow where nothing is known of the cuts before. There is then no exception. */
  void setAtTheStart(boolean hasOldReply) {
    set(Position.getDefaultInstance(), null);
    var seal = state.getSealBuilder().clearCause().clearRead();
    seal.setHasOldReply(seal.getHasOldReply() || hasOldReply);
  }

  /** An operator has allowed the run to have its replies. */
  void lift() {
    state.clearSeal();
  }

  /** Whether the run may neither send a new deed nor commit without a waiver. */
  boolean forbidsActing() {
    if (!applies()) {
      return false;
    }
    var seal = state.getSeal();
    return seal.getHasOldReply() || (seal.getHasFoundNew() && !premises().areRepeated());
  }

  /**
   * Says why it {@link #forbidsActing}.
   *
   * @param sender the branch that waits for a new deed, or null if the run has returned
   */
  Stop pauseBefore(@Nullable Branch sender) {
    return state.getSeal().getHasOldReply()
        ? Conflicts.overAnOldReply(sender)
        : Conflicts.overTwoChanges(sender);
  }

  /** Whether it judges what this match finds. */
  boolean covers(Wait.Matching match) {
    return match.mayCarryAReply() && applies() && isWhole();
  }

  /**
   * Whether the run must know when the tuples were put that this match finds. The exception need
   * not, so a crowd on one counter can still commit in chains.
   */
  boolean needsDates(Wait.Matching match) {
    return covers(match)
        && !match.wants().stream().allMatch(it -> isTheException(match, it.alternative()));
  }

  /** Whether a branch waits for a reply at which the workflow would be paused. */
  public boolean standsBeforeAWait() {
    return applies()
        && interpreter.tree().branches().stream()
            .anyMatch(it -> it.waitingFor instanceof Wait.Matching match && standsBefore(match));
  }

  void admitMessage(Branch branch, String mailbox) {
    if (applies() && covers(mailbox)) {
      throw Conflicts.overAReply("a message to " + mailbox, branch.location());
    }
  }

  /** An answer belongs to its request, so that of a deed which this run has sent is safe. */
  void admitPost(Branch branch, Intent deed) {
    if (applies()
        && isWhole()
        && interpreter.conversation().oldCalls.wasOut(deed.getCall())
        && !isTheSameRun()) {
      throw Conflicts.overAReply("the answer to " + Descriptions.subject(deed), branch.location());
    }
  }

  /**
   * Whether the run was cut for stock, and has since found and said just what the earlier runs did.
   * Then there is no other data for an answer to have been given for.
   */
  private boolean isTheSameRun() {
    var seal = state.getSeal();
    return !seal.hasCause() && !seal.getHasOldReply() && premises().isTheSameRun();
  }

  /**
   * Judges what a match, a reservation or a peek has read of the space.
   *
   * @param putBy a position by which those of its tuples were put that are not stock
   */
  void admitFinding(
      Branch branch, Wait.Matching match, Finding finding, Position putBy, long event) {
    if (applies() && isWhole()) {
      premises().noteLook(SealPremises.of(event, match, finding));
    }
    if (finding.hasSnapshot() || !covers(match)) {
      return;
    }
    // Nothing dates the removal of a tuple, which a count, a whole list or a look in vain may show.
    boolean mayShowARemoval =
        !Inputs.listens(match) && (finding.getPicksCount() == 0 || finding.getCeilingsCount() > 0);
    var date = mayShowARemoval ? SerialOrder.UNKNOWN : putBy;
    long read = Inputs.hashOf(match.digest(), finding);
    if (!SerialOrder.isBefore(state.getUnsaidSince(), date) || read == state.getSeal().getRead()) {
      return;
    } else if (branch.waitingFor instanceof Wait.Peeking
        || !isTheException(match, finding.getAlternative())) {
      var what = mayShowARemoval ? "the result of a look at " : "a tuple on ";
      throw Conflicts.overAReply(what + match.subject(), branch.location());
    }
    boolean takes =
        finding.getPicksList().stream().anyMatch(it -> match.wants().get(it.getWant()).takes());
    state
        .getSealBuilder()
        .setHasFoundNew(true)
        .setHasTaken(takes || state.getSeal().getHasTaken())
        .setRead(takes ? 0 : read);
  }

  /**
   * Must precede each read of the space. What the exception has taken may have been the reply, so a
   * run that has spoken since may not look for another like it.
   */
  void admitLook(Branch branch, Wait.Matching match) {
    var seal = state.getSeal();
    if (!seal.getHasTaken() || seal.getSaid() == interpreter.outputs().hash() || !applies()) {
      return;
    }
    for (int i = 0; i < match.wants().size(); i++) {
      var want = match.wants().get(i);
      if (match.mayCarryAReply(i)
          && seal.getCause().getChannelsList().contains(want.channel().getName())
          && interpreter.channels().staged(want.pattern()) < 0) {
        throw Conflicts.overATakenReply(match.subject(), branch.location());
      }
    }
  }

  private boolean covers(String mailbox) {
    return isWhole() || state.getSeal().getOnlyMailboxesList().contains(mailbox);
  }

  private boolean standsBefore(Wait.Matching match) {
    return Conversation.listens(match)
        && match.wants().stream()
            .anyMatch(
                it ->
                    Mailroom.isMailbox(it)
                        ? covers(it.channel().getKey())
                        : isWhole() && it.shared() && !isTheException(match, it.alternative()));
  }

  private boolean isTheException(Wait.Matching match, int alternative) {
    var seal = state.getSeal();
    return seal.hasCause()
        && seal.getCause().getMatch() == identityOf(match.digest(), alternative)
        && seal.getSaid() == interpreter.outputs().hash();
  }

  private SealPremises premises() {
    return new SealPremises(state.getSealBuilder());
  }

  private boolean applies() {
    return interpreter.conversation().getsNewInputs() && state.hasSeal();
  }
}
