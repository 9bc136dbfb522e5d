package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.service.Retries;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Namespace;
import java.util.List;

/**
 * The deeds of a consumer's attempts at one tuple. Those are workflows of their own that share
 * their keys, so each ends with this in its status, and the trigger starts the next one with it.
 * That one <em>owes</em> each deed until it has asked for it again, since any of them may undo
 * another.
 *
 * <p>Invariant: a deed that may have acted stays listed, or else the list says that it lacks some.
 * No key is taken for younger than it is.
 */
public final class DeedHistory {
  public static final int MAX_DEEDS = 1_000;

  private final String workflow;
  private final SentKeys.Builder sent;

  /** What this attempt was started with. Its keys are the first of {@link #sent}. */
  private final SentKeys earlier;

  /** Never true between two commands, and so not stored. */
  private boolean debtHasShrunk;

  DeedHistory(String workflow, SentKeys sent, SentKeys earlier) {
    this.workflow = workflow;
    this.sent = sent.toBuilder();
    this.earlier = earlier;
  }

  /** What the next attempt is started with. A waiver does not pass on. */
  public static SentKeys forNextAttempt(SentKeys sent) {
    var next = sent.toBuilder().setBinding(true).clearWaived();
    next.getKeysBuilderList().forEach(SentKeys.Key.Builder::clearRepeated);
    return next.build();
  }

  public static boolean hasDeeds(SentKeys sent) {
    return sent.getKeysCount() > 0 || sent.getOthersWallMillis() != 0;
  }

  /** Says only that deeds may have been made, and none before this time. */
  public static SentKeys unknownSince(long wallMillis) {
    return SentKeys.newBuilder().setOthersWallMillis(Math.max(1, wallMillis)).build();
  }

  /** Whether an earlier release has started this attempt, after others that made deeds. */
  boolean needsBinding() {
    return !sent.getBinding() && hasDeeds(earlier);
  }

  /** Makes such an attempt owe all but the deeds with these keys. */
  void bind(List<String> asked) {
    sent.setBinding(true);
    asked.stream().map(this::indexOf).filter(this::isEarlier).forEach(this::repeat);
  }

  /** Notes that this attempt asks for a deed. Returns its past, with what the others have done. */
  PastSends ask(Intent deed, String key, PastSends past) {
    int index = indexOf(key);
    long first = index < 0 ? earlier.getOthersWallMillis() : sent.getKeys(index).getWallMillis();
    var known = first == 0 ? past : past.sentByEarlierRunAt(first);
    if (index < 0) {
      var _ = add(deed, key);
    } else if (isEarlier(index) && sent.getBinding()) {
      repeat(index);
      var listed = sent.getKeys(index);
      // A key from before format 10 has no digest, and does not say whether it was withdrawn.
      known = known.madeBefore(listed.getWithdrawn() || listed.getDigest() == 0);
    } else if (first != 0 && sent.getBinding()) {
      known = known.madeBefore(false); // By another call of this attempt, under a business key.
    }
    return known.outOfTurn(isOutOfTurn(key));
  }

  /** Whether a deed is owed that came before this one. All came before a new one. */
  boolean isOutOfTurn(String key) {
    int index = indexOf(key);
    return isEarlier(index) ? isBound() && !owedAmong(index).isEmpty() : isInDebt();
  }

  boolean isInDebt() {
    return isBound() && (lacksSome() || !owedAmong(earlier.getKeysCount()).isEmpty());
  }

  boolean lacksSome() {
    return earlier.getOthersWallMillis() != 0;
  }

  /** The operations of the deeds that are owed, with the attempts that made them. */
  List<String> owed() {
    return owedAmong(earlier.getKeysCount()).stream()
        .map(it -> it.getMaker() == 0 ? "a call" : sent.getMakers(it.getMaker() - 1))
        .distinct()
        .toList();
  }

  void waive() {
    sent.setWaived(true);
    debtHasShrunk = true;
  }

  /** Returns whether a deed's turn may have come since the last call. */
  boolean takeNews() {
    boolean news = debtHasShrunk;
    debtHasShrunk = false;
    return news;
  }

  /**
   * Notes a deed that is closed, and may have acted.
   *
   * @param wallMillis replaces the known time, since an operator may have begun the key's lifetime
   *     anew. It is 0 if the deed was answered by hand, and never sent
   */
  void mayHaveActed(Intent deed, String key, long wallMillis, boolean withdrawn) {
    int index = indexOf(key);
    index = index < 0 ? add(deed, key) : index;
    if (index >= 0) {
      sent.getKeysBuilder(index).setWallMillis(wallMillis).setWithdrawn(withdrawn);
    } else if (sent.getOthersWallMillis() == 0 || wallMillis < sent.getOthersWallMillis()) {
      sent.setOthersWallMillis(Math.max(1, wallMillis));
    }
  }

  /** Notes that the service has got a 410 for this deed, or will. */
  void withdraw(String key) {
    int index = indexOf(key);
    if (index >= 0) {
      sent.getKeysBuilder(index).setWithdrawn(true);
    }
  }

  /** Whether a later attempt would send this key again unasked. */
  boolean maySendAgain(String key) {
    int index = indexOf(key);
    return index < 0 || !sent.getKeys(index).getWithdrawn();
  }

  boolean maySendAnyAgain() {
    return !sent.getKeysList().stream().allMatch(SentKeys.Key::getWithdrawn);
  }

  /** Strikes off a deed that has surely done nothing, unless another call had the same key. */
  void didNothing(String key) {
    int index = indexOf(key);
    if (index >= earlier.getKeysCount() && sent.getKeys(index).getWallMillis() == 0) {
      sent.removeKeys(index);
    }
    invariant(sent.getKeysCount() >= earlier.getKeysCount(), "%s forgets a deed", workflow);
  }

  SentKeys stored() {
    return sent.build();
  }

  private boolean isBound() {
    return sent.getBinding() && !sent.getWaived();
  }

  private boolean isEarlier(int index) {
    return index >= 0 && index < earlier.getKeysCount();
  }

  private void repeat(int index) {
    sent.getKeysBuilder(index).setRepeated(true);
    debtHasShrunk = true;
  }

  private List<SentKeys.Key> owedAmong(int first) {
    return sent.getKeysList().subList(0, first).stream().filter(it -> !it.getRepeated()).toList();
  }

  /** Returns its index, or -1 if there is no room. */
  private int add(Intent deed, String key) {
    if (sent.getKeysCount() >= MAX_DEEDS) {
      return -1;
    }
    var maker =
        "%s/%s of %s"
            .formatted(
                Namespace.localName(deed.getService()),
                deed.getOperation(),
                Namespace.localName(workflow));
    if (!sent.getMakersList().contains(maker)) {
      sent.addMakers(maker);
    }
    sent.addKeysBuilder().setDigest(digest(key)).setMaker(sent.getMakersList().indexOf(maker) + 1);
    return sent.getKeysCount() - 1;
  }

  private int indexOf(String key) {
    long digest = digest(key);
    for (int i = 0; i < sent.getKeysCount(); i++) {
      var listed = sent.getKeysOrBuilder(i);
      if (listed.getDigest() == 0
          ? listed.getHash() == key.hashCode()
          : listed.getDigest() == digest) {
        return i;
      }
    }
    return -1;
  }

  private static long digest(String key) {
    return Digests.sha256(ByteString.copyFromUtf8(key)).asReadOnlyByteBuffer().getLong() | 1;
  }

  /** Notes what has become of a deed, just before it is closed. */
  void note(Delivery deed, Answer answer) {
    var stage = deed.stage();
    var past = deed.past();
    var intent = deed.intent;
    boolean isOut = stage == Stage.SENDING || stage == Stage.ACCEPTED;
    boolean givenUp =
        answer.getKind() == Answer.Kind.CANCELLED || answer.getKind() == Answer.Kind.TIMED_OUT;
    boolean refused =
        answer.getKind() == Answer.Kind.FAILED
            && !answer.getAfterUnknownOutcome()
            && !Retries.mayFollowAction(answer.getStatus());
    if (past.isInDoubt() || (givenUp ? isOut : !refused)) {
      // A service that has said 202 is told by the 410 to its post, whenever that comes.
      boolean isTold = stage == Stage.ACCEPTED || (isOut && !intent.getOnCancel().isEmpty());
      boolean withdrawn = past.state().getWithdrawnBefore() || (givenUp && isTold);
      mayHaveActed(intent, deed.idempotencyKey(), past.firstWallMillis(), withdrawn);
    } else {
      didNothing(deed.idempotencyKey());
    }
  }
}
