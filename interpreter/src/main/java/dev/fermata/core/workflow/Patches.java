package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.journal.KnownPatches;
import dev.fermata.core.schema.journal.KnownPatches.Patch;
import dev.fermata.core.schema.journal.KnownPatches.Spans;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers {@code flow.patched}. See journal/patches.md.
 *
 * <p>Only a migration makes an answer false. Its replay counts the {@link PassedPlaces} of each
 * name that is new to the workflow, by branch, and stores those counts in a memo, which outlasts
 * rewinds. So a call has no event, and can be deleted from the code once no workflow needs its old
 * side.
 *
 * <p>Invariant: the memo has each name that has been answered with true before a drain. A later
 * migration therefore does not take that name for a new one. If a program lacks the name, the memo
 * keeps which of its passes were true.
 */
public final class Patches {
  /** What a program has asked while it replays the journal of another. */
  static final class Trial {
    final PassedPlaces places;
    private final MigrationBaseline old;
    private final Set<String> oldNames;

    /** By each name that it has asked, the places that this trial has found passed. */
    private final Map<String, Map<Long, Integer>> asked = new TreeMap<>();

    private Trial(PassedPlaces places, MigrationBaseline old) {
      this.places = places;
      this.old = old;
      // The memo can lack some, if the last append came in the middle of a slice.
      oldNames = Set.copyOf(old.getPatchesList());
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

  /** Prepares for {@link #addTo}. It must precede the replay. */
  public void followTheOldProgram() {
    interpreter.ledger().notes.steps = new Steps(journal);
  }

  /** Says which names the workflow's own program has, and how far that has come. */
  public void addTo(MigrationBaseline.Builder baseline) {
    var patches = known.getPatchesMap().entrySet().stream();
    patches
        .filter(it -> !it.getValue().getIsDormant())
        .forEach(it -> baseline.addPatches(it.getKey()));
    steps().addTo(baseline, interpreter.tree());
  }

  /**
   * Says that another program has written this history. It must precede the replay.
   *
   * @param firstUnreached what earlier trials have {@linkplain PassedPlaces#disproved disproved}
   */
  public PassedPlaces takeOver(
      History history, MigrationBaseline old, Map<Long, Integer> firstUnreached) {
    boolean hasRun = history.getUntil() > 0 || history.getAppended();
    var places = new PassedPlaces(old, hasRun, firstUnreached);
    interpreter.ledger().notes.steps = new Steps(journal);
    interpreter.ledger().notes.patches = new Trial(places, old);
    return places;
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
    var names = new TreeSet<>(known.getPatchesMap().keySet());
    names.addAll(trial.old.getPatchPassesMap().keySet());
    for (var name : names) {
      var patch = patchOf(name).toBuilder();
      if (!isAnOlderDebt) {
        patch.setPrecedesTheDebt(isInDebt && !patch.getIsDormant());
      }
      // A rewind may have cut off its places. If not, the new program lacks the name. Its answers
      // can then be kept only if the old program has told them.
      if (isInDebt || trial.asked.containsKey(name) || !trial.old.getReplayed()) {
        next.putPatches(name, patch.build());
        continue;
      }
      trial
          .old
          .getPatchPassesOrDefault(name, MigrationBaseline.Passes.getDefaultInstance())
          .getByBranchMap()
          .forEach((path, passes) -> keepTrue(patch, path, passes));
      if (patch.getPassedCount() > 0 || patch.getKeptTrueCount() > 0) {
        next.putPatches(name, patch.setIsDormant(true).build());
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
    boolean isKeptTrue = isKeptTrue(patch, branch.path, pass);
    boolean isCounted = isKeptTrue || pass < patch.getPassedOrDefault(branch.path, 0);
    boolean owes = !isCounted && owesOldDeeds();
    boolean isPassed = owes && !patch.getPrecedesTheDebt();
    boolean isNew = !known.containsPatches(name) || patch.getIsDormant();
    var notes = interpreter.ledger().notes;
    var trial = notes.patches;
    if (trial == null && notes.steps != null) {
      notes.steps.notePatch(branch, name, pass + 1);
    }
    if (trial != null) {
      var passed = trial.asked.computeIfAbsent(name, _ -> new TreeMap<>());
      Budget.PATCHES.check(trial.asked.size());
      if (isNew && !trial.oldNames.contains(name) && !isCounted && !isPassed) {
        isPassed = trial.places.isPassed(interpreter, branch, steps().of(branch));
      }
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
    return isKeptTrue || (!isCounted && !isPassed);
  }

  /** The branch has asked so often, and has got true wherever the memo does not count a pass. */
  private static void keepTrue(Patch.Builder patch, long path, int passes) {
    var spans = patch.getKeptTrueOrDefault(path, Spans.getDefaultInstance());
    int kept = spans.getUntilCount() == 0 ? 0 : spans.getUntilList().getLast();
    int from = Math.max(kept, patch.getPassedOrDefault(path, 0));
    if (from < passes) {
      patch.putKeptTrue(path, spans.toBuilder().addFrom(from).addUntil(passes).build());
    }
  }

  private static boolean isKeptTrue(Patch patch, long path, int pass) {
    var spans = patch.getKeptTrueMap().get(path);
    return spans != null
        && IntStream.range(0, spans.getFromCount())
            .anyMatch(it -> spans.getFrom(it) <= pass && pass < spans.getUntil(it));
  }

  private Steps steps() {
    return Objects.requireNonNull(interpreter.ledger().notes.steps);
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
