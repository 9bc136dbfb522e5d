package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.KnownPatches;
import dev.fermata.core.schema.journal.KnownPatches.Patch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Answers {@code flow.patched}. See journal/patches.md.
 *
 * <p>Only a migration makes an answer false. Its replay counts how often each branch passes a name
 * that is new to the workflow, and stores those counts in a memo, which outlasts rewinds. So a call
 * has no event, and can be deleted from the code once no workflow needs its old side.
 *
 * <p>Invariant: the memo has each name that has been answered with true before a drain. A later
 * migration therefore does not take that name for a new one.
 */
public final class Patches {
  /** What a program has asked while it replays the journal of another. */
  static final class Trial {
    private final boolean hasRun;
    private final boolean hasStopped;
    private final Set<String> oldNames;

    /** By each name that it has asked, the places that this trial has found passed. */
    private final Map<String, Map<Long, Integer>> asked = new TreeMap<>();

    private Trial(boolean hasRun, boolean hasStopped, Set<String> oldNames) {
      this.oldNames = oldNames;
      this.hasRun = hasRun;
      this.hasStopped = hasStopped;
    }
  }

  private final Interpreter interpreter;
  private final JournalTail journal;
  private final ByteString key;
  private KnownPatches known;

  Patches(Interpreter interpreter, JournalTail journal) {
    this.interpreter = interpreter;
    this.journal = journal;
    key = Keys.lasting(interpreter.start().getSecret(), "patches", 0);
    var memo = interpreter.calls().answerTo(key);
    known =
        memo == null
            ? KnownPatches.getDefaultInstance()
            : Stored.parse(KnownPatches.parser(), memo.getBody().toByteArray());
  }

  /**
   * Says that another program has written this history. It must precede the replay.
   *
   * @param hasStopped whether that program has failed before its next wait, and so may not have
   *     come to the places that follow its last event
   * @param oldNames the {@link #names} of that program's replay. The memo can lack some, if the
   *     last append came in the middle of a slice
   */
  public void takeOver(History history, boolean hasStopped, List<String> oldNames) {
    boolean hasRun = history.getUntil() > 0 || history.getAppended();
    interpreter.ledger().notes.patches = new Trial(hasRun, hasStopped, Set.copyOf(oldNames));
  }

  /** Those that the workflow's own program is known to have. */
  public List<String> names() {
    var patches = known.getPatchesMap().entrySet().stream();
    return patches.filter(it -> !it.getValue().getIsDormant()).map(Map.Entry::getKey).toList();
  }

  /** The memo that a migration must store, if the replay has changed it. */
  public Optional<Intent> afterTheTakeover() {
    var trial = interpreter.ledger().notes.patches;
    if (trial == null) {
      return Optional.empty();
    }
    var next = KnownPatches.newBuilder();
    boolean isInDebt = interpreter.ledger().isInDebt();
    boolean isAnOlderDebt = owesOldDeeds();
    if (isInDebt) {
      owedDeeds().forEach(next::addOwedDeeds);
    }
    for (var entry : known.getPatchesMap().entrySet()) {
      var patch = entry.getValue().toBuilder();
      if (!isAnOlderDebt) {
        patch.setPrecedesTheDebt(isInDebt && !patch.getIsDormant());
      }
      // A rewind may have cut off its places. If not, the new program lacks the name.
      boolean isKept = isInDebt || trial.asked.containsKey(entry.getKey());
      if (isKept || patch.getPassedCount() > 0) {
        next.putPatches(entry.getKey(), (isKept ? patch : patch.setIsDormant(true)).build());
      }
    }
    trial.asked.forEach(
        (name, passed) -> {
          var patch = next.getPatchesOrDefault(name, Patch.getDefaultInstance()).toBuilder();
          if (isInDebt && !isAnOlderDebt && trial.oldNames.contains(name)) {
            patch.setPrecedesTheDebt(true);
          }
          next.putPatches(name, patch.clearIsDormant().putAllPassed(passed).build());
        });
    var memo = Intent.newBuilder().setKind(Intent.Kind.MEMO).setCall(key);
    memo.setReopen(interpreter.calls().isRecorded(key)).setRequest(next.build().toByteString());
    return next.build().equals(known) ? Optional.empty() : Optional.of(memo.build());
  }

  boolean ask(Branch branch, String name) {
    long place = Keys.mix(Keys.number(key), Keys.hash(ByteString.copyFromUtf8(name)));
    int pass = branch.occurrenceOf(place);
    var patch = patchOf(name);
    boolean isCounted = pass < patch.getPassedOrDefault(branch.path, 0);
    boolean owes = !isCounted && owesOldDeeds();
    boolean isPassed = owes && !patch.getPrecedesTheDebt();
    boolean isNew = !known.containsPatches(name) || patch.getIsDormant();
    var trial = interpreter.ledger().notes.patches;
    if (trial != null) {
      var passed = trial.asked.computeIfAbsent(name, _ -> new TreeMap<>());
      Budget.PATCHES.check(trial.asked.size());
      isPassed |=
          isNew && !trial.oldNames.contains(name) && !isCounted && isBehindTheOldProgram(trial);
      if (isPassed) {
        passed.put(branch.path, pass + 1);
      }
    } else if (isNew || isPassed || (!isCounted && !owes && known.getOwedDeedsCount() > 0)) {
      var changed = patch.toBuilder().clearIsDormant();
      var next = known.toBuilder();
      next.putPatches(
          name, (isPassed ? changed.putPassed(branch.path, pass + 1) : changed).build());
      known = (owes || isCounted ? next : next.clearOwedDeeds()).build();
      Budget.PATCHES.check(known.getPatchesCount());
      interpreter.calls().replaceMemo(key, known.toByteString());
    }
    return !isCounted && !isPassed;
  }

  /**
   * The old program has run on from its last event to the waits that are open. If a rewind has cut
   * off its deeds, it has come even further.
   */
  private boolean isBehindTheOldProgram(Trial trial) {
    return interpreter.isReplaying()
        || (trial.hasRun
            && !trial.hasStopped
            && (!journal.hasGrown() || interpreter.ledger().isInDebt()));
  }

  private boolean owesOldDeeds() {
    return known.getOwedDeedsCount() > 0
        && interpreter.ledger().isInDebt()
        && owedDeeds().anyMatch(Set.copyOf(known.getOwedDeedsList())::contains);
  }

  private Stream<Long> owedDeeds() {
    return interpreter.ledger().owed().stream().map(it -> Keys.number(it.getCall()));
  }

  private Patch patchOf(String name) {
    return known.getPatchesOrDefault(name, Patch.getDefaultInstance());
  }
}
