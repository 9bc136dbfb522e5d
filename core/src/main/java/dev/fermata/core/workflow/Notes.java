package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.MatchNote;
import dev.fermata.core.schema.journal.NameNote;
import dev.fermata.core.schema.journal.NoteBatch;
import dev.fermata.core.schema.journal.Overtaking;
import dev.fermata.core.tuple.Digests;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a workflow has used each of its keys for, in any of its runs. After a rewind, {@link Names}
 * finds here what was cut off. Notes are stored as memos in the call table, which outlives rewinds.
 * A replay makes the notes that are missing, as after an upgrade or a migration.
 */
public final class Notes {
  /**
   * Beyond this many, only new calls and timers get a note, and their number has a limit of its
   * own. Forks and draws are then known by their position alone.
   */
  private static final int MAX_NOTES = 60_000;

  /** A value that more forks than this were given says nothing about any of them. */
  private static final int FEW_NAMES = 8;

  /** How the key of a memo of notes begins. */
  private static final ByteString MARK = ByteString.copyFromUtf8("\0notes\0\0");

  /** A branch, a lambda of a program that it forks, and one of the values given to that. */
  private record Place(int program, long scope, long site, int part) {}

  /** A fork or a draw: its branch, its code, and what it was given or how often it came before. */
  record Identity(long scope, long site, long content) {}

  private final Map<ByteString, CallNote> calls = new HashMap<>();
  private final Map<Long, List<ByteString>> callsByRequest = new HashMap<>();
  private final Map<Long, List<ByteString>> callsByPath = new HashMap<>();
  private final Map<Long, List<ByteString>> sleepsByItems = new HashMap<>(0);
  private final Map<Identity, List<NameNote>> namesByIdentity = new HashMap<>();
  private final Map<Place, List<ByteString>> namesByPart = new HashMap<>();
  private final Map<ByteString, List<NameNote>> usesByName = new HashMap<>();
  private final Map<Identity, NameNote> moves = new HashMap<>();
  private final Set<Integer> programs = new LinkedHashSet<>(2);
  private final Set<Long> movedKeys = new HashSet<>(0);

  /** The first note of each draw's key, by site and in the order in which they were taken. */
  private final Map<Long, List<NameNote>> drawsBySite = new HashMap<>();

  /** The first note of each draw's key, by how the key begins and in the same order. */
  private final Map<Long, NameNote> draws = new LinkedHashMap<>(0);

  private final Map<Long, MatchNote> matches = new HashMap<>();
  private final List<NameNote> provisional = new ArrayList<>(0);
  private final NoteBatch.Builder undrained = NoteBatch.newBuilder();
  private int count;
  private int lastOrder;
  private int lastOrderAtATimersEnd;
  private boolean enabled;
  private boolean full;
  private boolean fullFromTheStart;
  private boolean frozen;

  /**
   * @param enabled whether the cluster's format allows notes
   * @param full whether it allows those of format 8 too
   */
  Notes(boolean enabled, boolean full) {
    this.enabled = enabled;
    this.full = full;
    fullFromTheStart = full;
  }

  public static boolean isKeyOfNotes(ByteString key) {
    return key.startsWith(MARK);
  }

  boolean isEnabled() {
    return enabled;
  }

  boolean isFull() {
    return full;
  }

  /** Whether no note was taken under format 7, whose hashes of forks must stay as they are. */
  boolean isFullFromTheStart() {
    return fullFromTheStart;
  }

  /** Reads a stored memo. That it was stored shows that its format is on. */
  NoteBatch read(ByteString memo) {
    enabled = true;
    try {
      var batch = NoteBatch.parseFrom(memo);
      batch.getCallsList().forEach(this::index);
      batch.getMatchesList().forEach(this::index);
      batch.getNamesList().forEach(this::index);
      batch.getMovesList().forEach(this::indexMove);
      fullFromTheStart = batch.getFullFromTheStart();
      full |= fullFromTheStart;
      return batch;
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("a workflow's notes cannot be read: " + e.getMessage());
    }
  }

  /** While the notes are frozen, nothing is added to them. */
  void setFrozen(boolean frozen) {
    this.frozen = frozen;
  }

  boolean isHalfFull() {
    return count >= MAX_NOTES / 2;
  }

  private boolean hasRoom() {
    return !frozen && count < MAX_NOTES;
  }

  /** Returns the memo that holds the new notes, if there are any. */
  @Nullable Intent drain() {
    provisional.forEach(this::add);
    provisional.clear();
    if (undrained.getCallsCount() + undrained.getNamesCount() + undrained.getMatchesCount() == 0
        && undrained.getOvertakingsCount() + undrained.getMovesCount() == 0) {
      return null;
    }
    var memo = undrained.setFullFromTheStart(fullFromTheStart).build().toByteString();
    undrained.clear();
    var key = MARK.concat(Digests.sha256(memo).substring(0, MARK.size()));
    return Intent.newBuilder().setCall(key).setKind(Intent.Kind.MEMO).setRequest(memo).build();
  }

  @Nullable CallNote call(ByteString key) {
    return calls.get(key);
  }

  int lastOrder() {
    return lastOrder;
  }

  Collection<CallNote> calls() {
    return calls.values();
  }

  List<ByteString> callsAsking(long request) {
    return callsByRequest.getOrDefault(request, List.of());
  }

  /** Returns the sleeps that were the same wait as this one, for the same items of its loops. */
  List<ByteString> sleepsLike(CallNote sleep) {
    return sleepsByItems.getOrDefault(waitAndItems(sleep), List.of());
  }

  private static long waitAndItems(CallNote sleep) {
    return Keys.mix(Keys.mix(sleep.getRequest(), sleep.getLine()), sleep.getLoopItems());
  }

  /** Notes that a call or a timer starts now, after all that have a note already. */
  void started(CallNote call) {
    add(call.toBuilder().setOrder(lastOrder + 1).build());
  }

  void add(CallNote call) {
    if (hasRoom() || (!frozen && !calls.containsKey(call.getCall()))) {
      index(call);
      undrained.addCalls(call);
    }
  }

  /** Returns the calls that the branch with this path has made. */
  List<ByteString> callsOf(long path) {
    return callsByPath.getOrDefault(path, List.of());
  }

  void add(Overtaking overtaking) {
    if (full && hasRoom()) {
      count++;
      undrained.addOvertakings(overtaking);
    }
  }

  @Nullable MatchNote match(long identity) {
    return matches.get(identity);
  }

  /** No call after the one of this order has been awaited while a timer ended. */
  int lastOrderAtATimersEnd() {
    return lastOrderAtATimersEnd;
  }

  void add(MatchNote match) {
    if (hasRoom() && !match.equals(matches.get(match.getMatch()))) {
      index(match);
      undrained.addMatches(match);
    }
  }

  /** Returns the names that were given to just this fork or draw, its own program's first. */
  List<ByteString> namesOf(NameNote wanted) {
    return namesByIdentity.getOrDefault(identity(wanted), List.of()).stream()
        .filter(note -> holdsFor(note, wanted.getProgram()))
        .sorted(Comparator.comparing(note -> note.getProgram() != wanted.getProgram()))
        .map(NameNote::getName)
        .toList();
  }

  /**
   * Lambdas are numbered through their class, so another program's note may mean another lambda. It
   * counts only for a name of which this program has no note.
   */
  private boolean holdsFor(NameNote note, int program) {
    return note.getProgram() == program || !isNotedBy(program, note.getName());
  }

  private boolean isNotedBy(int program, ByteString name) {
    return usesOf(name).stream().anyMatch(use -> use.getProgram() == program);
  }

  /**
   * Looks among the forks that the same branch has made with the same code. Returns the name of the
   * one that has this part, or null unless there is exactly one.
   */
  @Nullable ByteString onlyNameWith(NameNote wanted, int part) {
    var names = namesWith(wanted, part);
    return names.size() == 1 ? names.getFirst() : null;
  }

  /** Likewise returns the names of those that have this part, or none if they are many. */
  List<ByteString> namesWith(NameNote wanted, int part) {
    var names = namesWith(wanted.getProgram(), wanted, part);
    if (names.isEmpty()) {
      names =
          programs.stream()
              .map(other -> namesWith(other, wanted, part))
              .filter(others -> others.size() <= FEW_NAMES)
              .flatMap(List::stream)
              .filter(name -> !isNotedBy(wanted.getProgram(), name))
              .distinct()
              .toList();
    }
    return names.size() > FEW_NAMES ? List.of() : names;
  }

  private List<ByteString> namesWith(int program, NameNote wanted, int part) {
    var place = new Place(program, wanted.getScope(), wanted.getSite(), part);
    return namesByPart.getOrDefault(place, List.of());
  }

  /** Returns one note for each key that was ever drawn at this site. */
  List<NameNote> drawsAt(long site) {
    return drawsBySite.getOrDefault(site, List.of());
  }

  Map<Long, NameNote> draws() {
    return draws;
  }

  /** Returns the key that a {@link DrawSearch} has given to this draw or fork, if any. */
  @Nullable ByteString movedTo(NameNote draw) {
    var move = moves.get(identity(draw));
    return move != null && holdsFor(move, draw.getProgram()) ? move.getName() : null;
  }

  /** Makes sure that the draw takes this key, whichever others it has had. */
  void move(NameNote draw) {
    var moved = movedTo(draw);
    if (!List.of(draw.getName()).equals(moved == null ? namesOf(draw) : List.of(moved))) {
      undrained.addMoves(draw).setSequence(count);
      indexMove(draw);
    }
  }

  boolean wasMoved(long key) {
    return movedKeys.contains(key);
  }

  private void indexMove(NameNote draw) {
    moves.put(identity(draw), draw);
    movedKeys.add(Keys.number(draw.getName()));
    if (usesOf(draw.getName()).contains(draw)) {
      count++;
    } else {
      index(draw);
    }
  }

  List<NameNote> usesOf(ByteString name) {
    return usesByName.getOrDefault(name, List.of());
  }

  void add(NameNote name) {
    if (hasRoom() && !usesOf(name.getName()).contains(name)) {
      index(name);
      undrained.addNames(name);
    }
  }

  /** Adds a note with the next drain, unless a {@link DrawSearch} undoes the step that took it. */
  void addProvisionally(NameNote name) {
    if (hasRoom() && !usesOf(name.getName()).contains(name)) {
      provisional.add(name);
    }
  }

  void dropProvisional() {
    provisional.clear();
  }

  private void index(MatchNote match) {
    count++;
    matches.put(match.getMatch(), match);
    if (!match.getCancelled()) {
      lastOrderAtATimersEnd = Math.max(lastOrderAtATimersEnd, match.getLastOrder());
    }
  }

  private void index(CallNote call) {
    count++;
    lastOrder = Math.max(lastOrder, call.getOrder());
    var earlier = calls.put(call.getCall(), call);
    if (call.getOperation() != 0 && (earlier == null || !earlier.equals(call))) {
      callsByPath.computeIfAbsent(call.getPath(), _ -> new ArrayList<>(1)).add(call.getCall());
    }
    if (call.getLoopItems() != 0) {
      sleepsByItems
          .computeIfAbsent(waitAndItems(call), _ -> new ArrayList<>(1))
          .add(call.getCall());
    }
    if (earlier == null) {
      callsByRequest
          .computeIfAbsent(call.getRequest(), _ -> new ArrayList<>(1))
          .add(call.getCall());
    }
  }

  private void index(NameNote name) {
    count++;
    if (name.getPartsCount() == 0
        && usesOf(name.getName()).stream().noneMatch(use -> use.getSite() == name.getSite())) {
      drawsBySite.computeIfAbsent(name.getSite(), _ -> new ArrayList<>(1)).add(name);
      draws.putIfAbsent(Keys.number(name.getName()), name);
    }
    namesByIdentity.computeIfAbsent(identity(name), _ -> new ArrayList<>(1)).add(name);
    programs.add(name.getProgram());
    name.getPartsList().forEach(part -> index(name, part));
    usesByName.computeIfAbsent(name.getName(), _ -> new ArrayList<>(1)).add(name);
  }

  private void index(NameNote name, int part) {
    var place = new Place(name.getProgram(), name.getScope(), name.getSite(), part);
    var names = namesByPart.computeIfAbsent(place, _ -> new ArrayList<>(1));
    if (names.size() <= FEW_NAMES && !names.contains(name.getName())) {
      names.add(name.getName());
    }
  }

  static Identity identity(NameNote name) {
    return new Identity(name.getScope(), name.getSite(), name.getContent());
  }
}
