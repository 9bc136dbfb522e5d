package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.NameNote;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the branches and the <em>draws</em> (readings of the clock, and random numbers) of one run.
 * A branch's name is its path, and a draw's is its key.
 *
 * <p>The usual name follows from a position: the third fork, the second draw. A rewind can shift
 * positions, so a fork or a draw that the {@link Notes} know under another name takes that one.
 * Each such renaming is an event. So a replay never depends on the notes, which grow, or on the
 * lines and lambdas that they speak of, which a migration changes.
 *
 * <p>The steps after the last event are replayed without the journal's help. They keep their usual
 * names then too, since those are preferred, and are noted as soon as anything depends on them.
 */
final class Names {
  record Saved(long[] used, long[] taken, int latestOnPrivateChannels, ByteString lastAnswer) {}

  /**
   * A draw of this run.
   *
   * @param event how many events came before it
   * @param isNew whether no draw had its key before
   * @param usual the key of its position
   */
  record Draw(NameNote note, boolean unique, long event, boolean isNew, ByteString usual) {
    Notes.Identity identity() {
      return Notes.identity(note);
    }
  }

  /**
   * A fork that no cut-off one resembles enough, but that shares a value with some. It may be an
   * item that has changed a lot, which only a {@link DrawSearch} can show.
   *
   * @param fork it, as a draw whose key is its path
   * @param paths those of the cut-off forks, the most similar first
   */
  record Lookalike(Draw fork, List<ByteString> paths) {}

  /** A wait for a timer, which came after so many events. */
  record Timer(CallNote note, long path, long event) {}

  /** Further draws in a row are known by their position alone, since finding a line is slow. */
  private static final int MAX_NOTED_DRAWS = 200;

  /** From format 8, this bit of {@link Branch#item} says that the item is no bare number. */
  private static final int NO_INDEX = 1;

  private final Notes notes;
  private final JournalTail journal;
  private final ByteString secret;
  private final int program;

  /** The noted draws since the last checkpoint. */
  final List<Draw> draws = new ArrayList<>(0);

  /** Likewise. */
  final List<Lookalike> lookalikes = new ArrayList<>(0);

  final List<Timer> timers = new ArrayList<>(0);

  /** Hears of each fork on whose path a key depends. */
  Consumer<NameNote> forkListener = _ -> {};

  /** In a {@link Rehearsal}, the keys that draws must take. */
  private Map<Notes.Identity, ByteString> imposed = Map.of();

  /** The keys of draws that a rehearsal is trying in other places. */
  private final Set<Long> shifted = new HashSet<>(0);

  /** Whether an imposed key has made two random numbers the same. */
  boolean hasTwinDraws;

  /** The noted paths and keys that this run has used. All others were cut off. */
  private final Set<Long> used = new LinkedHashSet<>();

  /** The names that this run has given by an event. They are skipped as usual names. */
  private final Set<Long> taken = new LinkedHashSet<>();

  /** The branches that are forked and have not started, by their {@link #identity}. */
  private final Set<Long> unstarted = new HashSet<>();

  private final Map<Long, Branch> byPath = new HashMap<>();
  private final Map<String, Long> longTexts = new WeakHashMap<>(0);

  /** The highest {@link Branch#latestCall} of any branch at a put on a private channel. */
  int latestOnPrivateChannels;

  /** The key of the last call or timer whose answer was delivered. */
  ByteString lastAnswer = ByteString.EMPTY;

  Names(Notes notes, JournalTail journal, ByteString secret, ByteString programHash) {
    this.notes = notes;
    this.journal = journal;
    this.secret = secret;
    program = programHash.hashCode();
  }

  /** A short hash of the program. Lines and lambdas can be compared only within one program. */
  int program() {
    return program;
  }

  /** Forgets what came before a checkpoint, since no search can go back there. */
  void checkpointed() {
    draws.clear();
    lookalikes.clear();
    timers.clear();
  }

  long drainedEvents() {
    return journal.drained();
  }

  boolean isReplaying() {
    return journal.expected() != null;
  }

  void waitsForTimer(Branch branch, CallNote note) {
    timers.add(new Timer(note, branch.path, journal.position()));
  }

  boolean isUsed(ByteString name) {
    return used.contains(Keys.number(name));
  }

  void use(ByteString name) {
    used.add(Keys.number(name));
  }

  /** Returns the usual key, or its first successor that this run has not given to another. */
  ByteString untaken(ByteString key) {
    return untaken(key, this::successor);
  }

  ByteString successor(ByteString key) {
    return Keys.derive(secret, 0, "instead", key);
  }

  /** Records that the branch uses another name in place of the usual one. */
  void rename(Branch branch, ByteString usual, ByteString name) {
    var event = Event.newBuilder().setVerb(Event.Verb.RENAME).setDigest(usual.hashCode());
    journal.record(branch, event.setName(name));
    taken.add(Keys.number(name));
  }

  /**
   * @param given what tells this fork from others of the same task: its item, or what it captures
   */
  void forked(Branch parent, Branch child, Object task, @Nullable Object given) {
    if (notes.isEnabled()) {
      child.site = Keys.mix(0, task.getClass().getName().hashCode());
      child.hasItem = given != task;
      var fingerprint = Fingerprints.of(given, task);
      long whole =
          notes.isFullFromTheStart()
              ? Fingerprints.ofAll(given, task, longTexts)
              : fingerprint.whole();
      int repeats = parent.repeatsOf(Keys.mix(child.site, whole), this::isSiteOfDraws);
      actsOnDraws(parent);
      child.recentDraws = parent.recentDraws;
      child.content = Keys.mix(whole, repeats);
      child.item = child.hasItem ? Long.hashCode(child.content) : parent.item;
      if (child.hasItem && notes.isFullFromTheStart()) {
        child.item = given instanceof Number ? child.item & ~NO_INDEX : child.item | NO_INDEX;
      }
      if (notes.isFull()) {
        child.loopItems = parent.loopItems + LoopItems.capturedBy(task);
      }
      child.parts = Arrays.copyOf(fingerprint.parts(), fingerprint.parts().length + 1);
      child.parts[fingerprint.parts().length] = repeats;
      unstarted.add(identity(note(parent, child)));
    }
  }

  /** No branch is ready, so any that has not started was cancelled. */
  void allStarted() {
    if (!unstarted.isEmpty()) {
      unstarted.clear();
    }
  }

  /** Settles a branch's path, before its first step. */
  void starting(Branch branch) {
    var parent = branch.parent;
    if (parent == null) {
      byPath.put(branch.path, branch);
      return;
    }
    var wanted = note(parent, branch);
    unstarted.remove(identity(wanted));
    var usual = untaken(wanted.getName(), Names::nextPath);
    var name =
        journal.expected() == null && branch.site != 0 ? choosePath(wanted, usual, branch) : usual;
    name = settle(branch, usual, name);
    branch.path = Keys.number(name);
    if (!notes.usesOf(name).isEmpty()) {
      use(name);
      byPath.put(branch.path, branch);
    }
  }

  /** Returns the running branch that has this path from an earlier run, if there is one. */
  @Nullable Branch living(long path) {
    var branch = byPath.get(path);
    return branch == null || branch.outcome != null ? null : branch;
  }

  boolean hasFailed(long path) {
    var branch = byPath.get(path);
    return branch != null && branch.outcome instanceof Reply.Failure;
  }

  /** Notes the paths of a branch and its ancestors, since a key now depends on them. */
  void derivesKey(Branch branch) {
    for (var next = branch; next.parent != null && !next.noted; next = next.parent) {
      next.noted = true;
      if (next.site != 0) {
        var note = note(next.parent, next);
        forkListener.accept(note);
        var uses = notes.usesOf(note.getName());
        // It may have taken over a path only because it was given another item's draws.
        if (next.isLookalike
            || (next.recentDraws.keys().length > 0
                && journal.expected() == null
                && notes.isFullFromTheStart()
                && !uses.isEmpty()
                && uses.stream().allMatch(use -> use.getProgram() == program))) {
          notes.addProvisionally(note);
        } else {
          notes.add(note);
        }
        if (!notes.usesOf(note.getName()).isEmpty()) {
          use(note.getName());
        }
      }
    }
  }

  /**
   * Returns the key of a draw: the one that it had with this stack in an earlier run, if it had
   * one.
   *
   * @param unique whether it must differ from all others. Two readings of the clock may be equal.
   */
  ByteString draw(Branch branch, ByteString key, boolean unique) {
    var usual = untaken(key);
    if (!notes.isEnabled() || branch.draws >= MAX_NOTED_DRAWS) {
      return settle(branch, usual, usual);
    }
    branch.draws++;
    long site = Keys.mix(Keys.mix(program, unique ? 1 : 0), Location.hashOfStack());
    var wanted = note(branch.path, site, branch.repeatsOf(site, this::isSiteOfDraws), usual);
    long event = journal.position();
    var name =
        settle(branch, usual, journal.expected() == null ? chooseKey(wanted, unique) : usual);
    var note = wanted.toBuilder().setName(name).build();
    draws.add(new Draw(note, unique, event, notes.usesOf(name).isEmpty(), usual));
    notes.add(note);
    if (notes.isFull()) {
      branch.recentDraws = branch.recentDraws.with(site, Keys.number(name));
    }
    if (!notes.usesOf(name).isEmpty()) {
      hasTwinDraws |= unique && !imposed.isEmpty() && isUsed(name);
      use(name);
    }
    if (!unique && notes.movedTo(note) != null) {
      used.add(identity(note));
    }
    return name;
  }

  void impose(Map<Notes.Identity, ByteString> keys) {
    imposed = keys;
    var seen = new HashSet<ByteString>();
    for (var key : keys.values()) {
      if (!seen.add(key)) {
        shifted.add(Keys.number(key));
      }
    }
  }

  /** The branch makes a call or a fork, so its next draws may matter to another one. */
  void actsOnDraws(Branch branch) {
    branch.recentDraws = branch.recentDraws.afterACallOrFork();
    if (notes.isFullFromTheStart() && !notes.isHalfFull()) {
      branch.draws = 0;
    }
  }

  private boolean isSiteOfDraws(long hash) {
    return notes.isFullFromTheStart() && !notes.drawsAt(hash).isEmpty();
  }

  private ByteString chooseKey(NameNote wanted, boolean unique) {
    var own = ownKey(wanted, unique);
    var key = imposed.getOrDefault(Notes.identity(wanted), own);
    if (!key.equals(own)) {
      shifted.add(Keys.number(key));
    }
    return key;
  }

  private ByteString ownKey(NameNote wanted, boolean unique) {
    var usual = wanted.getName();
    var own = notes.namesOf(wanted);
    var moved = notes.movedTo(wanted);
    // A search may give two readings one key. But a line's count can begin again, so only once.
    if (moved != null && (unique ? !isUsed(moved) : !used.contains(identity(wanted)))) {
      return moved;
    }
    return Stream.concat(own.stream().filter(usual::equals), own.stream())
        .filter(name -> !isUsed(name))
        .findFirst()
        .orElseGet(() -> unique || notes.isFull() ? unnoted(usual, this::successor) : usual);
  }

  Saved save() {
    return new Saved(toArray(used), toArray(taken), latestOnPrivateChannels, lastAnswer);
  }

  void restore(Saved saved) {
    Arrays.stream(saved.used()).forEach(used::add);
    Arrays.stream(saved.taken()).forEach(taken::add);
    latestOnPrivateChannels = saved.latestOnPrivateChannels();
    lastAnswer = saved.lastAnswer();
  }

  void restored(Branch branch) {
    if (branch.parent != null && branch.waitingFor == null && branch.outcome == null) {
      unstarted.add(identity(note(branch.parent, branch)));
    } else {
      byPath.put(branch.path, branch);
    }
  }

  /**
   * Prefers a cut-off branch with the same code and values. Next is one with the same code that a
   * value singles out, since the others may have changed with the match. An item must also resemble
   * the old one, or it is another item.
   */
  private ByteString choosePath(NameNote wanted, ByteString usual, Branch branch) {
    var moved = notes.movedTo(wanted);
    if (moved != null && isFree(moved)) {
      return moved;
    }
    var own = notes.namesOf(wanted);
    // After a migration a lambda may have another name or other captures, and be the same fork.
    var uses = notes.usesOf(usual);
    boolean migrated = !uses.isEmpty() && uses.stream().allMatch(it -> it.getProgram() != program);
    if (own.contains(usual)
        || (migrated && uses.stream().anyMatch(it -> it.getContent() == wanted.getContent()))) {
      return usual;
    }
    for (var name : own) {
      if (isFree(name)) {
        return name;
      }
    }
    if (migrated) {
      return isSpare(usual) ? usual : unnoted(nextPath(usual), Names::nextPath);
    }
    // A shifted draw among its values must not be all that makes it look like another.
    boolean doubtful =
        Arrays.stream(branch.recentDraws.keys())
            .anyMatch(key -> shifted.contains(key) || notes.wasMoved(key));
    for (int part : wanted.getPartsList()) {
      var name = notes.onlyNameWith(wanted, part);
      if (name != null
          && isSpare(name)
          && ((!branch.hasItem && !doubtful) || resembles(wanted, name, doubtful))) {
        return name;
      }
    }
    return newPath(wanted, unnoted(usual, Names::nextPath), branch);
  }

  /** Notes a {@link Lookalike}. In a rehearsal, that may have to take a cut-off fork's path. */
  private ByteString newPath(NameNote wanted, ByteString unused, Branch branch) {
    if (!notes.isFullFromTheStart()) {
      return unused;
    }
    var shared = new LinkedHashMap<ByteString, Integer>();
    for (int part : wanted.getPartsList()) {
      notes.namesWith(wanted, part).stream()
          .filter(this::isSpare)
          .forEach(name -> shared.merge(name, 1, Integer::sum));
    }
    if (shared.isEmpty()) {
      return unused;
    }
    var paths = new ArrayList<>(shared.keySet());
    paths.sort(Comparator.comparing((ByteString it) -> shared.getOrDefault(it, 0)).reversed());
    var tried = imposed.getOrDefault(Notes.identity(wanted), unused);
    var name = paths.contains(tried) ? tried : unused;
    var note = wanted.toBuilder().setName(name).build();
    lookalikes.add(new Lookalike(new Draw(note, true, journal.position(), true, unused), paths));
    branch.isLookalike = true;
    return name;
  }

  /** Whether half of the values are the same, or strictly more. The last part is no value. */
  private boolean resembles(NameNote wanted, ByteString name, boolean strictly) {
    var values = wanted.getPartsList().subList(0, wanted.getPartsCount() - 1);
    return notes.usesOf(name).stream()
        .anyMatch(
            use ->
                2 * values.stream().filter(use.getPartsList()::contains).count()
                    >= values.size() + (strictly ? 1 : 0));
  }

  /** Whether the path is free, and no sibling that is about to start has had it. */
  private boolean isSpare(ByteString name) {
    return isFree(name)
        && notes.usesOf(name).stream().noneMatch(use -> unstarted.contains(identity(use)));
  }

  /** Journals the chosen name if it is not the usual one. In a replay, the journal decides. */
  private ByteString settle(Branch branch, ByteString usual, ByteString chosen) {
    var recorded = journal.expected();
    boolean renamed =
        recorded != null
            && recorded.getVerb() == Event.Verb.RENAME
            && recorded.getBranch() == branch.number()
            && recorded.getDigest() == usual.hashCode();
    var name = recorded != null && renamed ? recorded.getName() : chosen;
    if (!name.equals(usual)) {
      rename(branch, usual, name);
    }
    return name;
  }

  private boolean isFree(ByteString name) {
    return !isUsed(name) && !taken.contains(Keys.number(name));
  }

  private ByteString untaken(ByteString first, UnaryOperator<ByteString> next) {
    var name = first;
    while (!taken.isEmpty() && taken.contains(Keys.number(name))) {
      name = next.apply(name);
    }
    return name;
  }

  /** Skips the names that belong to something else in this program, which may yet come for them. */
  private ByteString unnoted(ByteString first, UnaryOperator<ByteString> next) {
    var name = first;
    while (notes.usesOf(name).stream().anyMatch(use -> use.getProgram() == program)
        || !isSpare(name)) {
      name = next.apply(name);
    }
    return name;
  }

  private NameNote note(Branch parent, Branch child) {
    var note = note(parent.path, child.site, child.content, nameOf(child.path)).toBuilder();
    Arrays.stream(child.parts).forEach(note::addParts);
    boolean forAnItem = notes.isFullFromTheStart() && child.hasItem && (child.item & NO_INDEX) != 0;
    return note.setForAnItem(forAnItem).build();
  }

  /** Whether the draw is the first at its line in a branch that says which item it is for. */
  boolean hasKnownItem(long key) {
    var draw = notes.draws().get(key);
    return draw != null
        && draw.getContent() == 0
        && notes.usesOf(nameOf(draw.getScope())).stream().anyMatch(NameNote::getForAnItem);
  }

  private NameNote note(long scope, long site, long content, ByteString name) {
    return NameNote.newBuilder()
        .setScope(scope)
        .setSite(site)
        .setContent(content)
        .setName(name)
        .setProgram(program)
        .build();
  }

  private static long identity(NameNote note) {
    return Keys.mix(Keys.mix(note.getScope(), note.getSite()), note.getContent());
  }

  private static ByteString nextPath(ByteString name) {
    return nameOf(Keys.mix(Keys.number(name), Long.MIN_VALUE));
  }

  private static ByteString nameOf(long path) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(path).array());
  }

  private static long[] toArray(Set<Long> numbers) {
    return numbers.stream().mapToLong(Long::longValue).toArray();
  }
}
