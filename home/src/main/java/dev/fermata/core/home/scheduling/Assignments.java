package dev.fermata.core.home.scheduling;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The workflows that a home has given to workers, and the room that there is for more.
 *
 * <p>Invariant: the memory that is charged is that of the assignments which are here.
 */
final class Assignments {
  /** About what an assignment costs here, and at a worker that has no room to run it. */
  static final int ENTRY_BYTES = 1 << 10;

  static final class Assignment {
    final String worker;
    final String type;

    /** The calls whose answers the worker has been sent. */
    final Set<ByteString> sentAnswers = new HashSet<>();

    /** Answers that were sent ahead of the log, and that it has not applied yet. */
    final List<List<Answer>> earlyAnswers = new ArrayList<>(0);

    /** What it is charged, from its wake until its first append. */
    private long bytes;

    boolean woken;
    boolean readAgain;

    /** Whether its worker is suspected, or may have missed a wake. */
    boolean lost;

    long revision;
    long activeAt;
    long timeoutMillis;

    Assignment(String worker, String type, long timeoutMillis) {
      this.type = type;
      this.worker = worker;
      this.timeoutMillis = timeoutMillis;
    }
  }

  private final SequencedMap<String, Assignment> assignments = new LinkedHashMap<>();

  /** How many workflows of each type are assigned or deferred. */
  private final Map<String, Integer> types = new HashMap<>();

  private final MemoryBudget.Account memory;

  private final MemoryBudget.Account entryMemory;
  private final Holdings<Namespace> entryHoldings = new Holdings<>();

  /** How many of the assignments are for a watch that has fired. */
  private int readingAgain;

  Assignments(MemoryBudget budget) {
    memory = budget.open(MemoryBudget.Use.WOKEN_WORKFLOWS);
    entryMemory = budget.open(MemoryBudget.Use.ASSIGNED_WORKFLOWS);
  }

  @Nullable Assignment get(String id) {
    return assignments.get(id);
  }

  boolean has(String id) {
    return assignments.containsKey(id);
  }

  /** By workflow, oldest first. */
  SequencedMap<String, Assignment> all() {
    return Collections.unmodifiableSequencedMap(assignments);
  }

  void add(String id, Assignment assignment) {
    assignments.put(id, assignment);
    entryMemory.add(ENTRY_BYTES);
    entryHoldings.add(Namespace.of(id), ENTRY_BYTES);
    count(assignment.type, 1);
  }

  @Nullable Assignment remove(String id) {
    var assignment = assignments.remove(id);
    if (assignment != null) {
      charge(assignment, 0);
      entryMemory.add(-ENTRY_BYTES);
      entryHoldings.add(Namespace.of(id), -ENTRY_BYTES);
      count(assignment.type, -1);
      readingAgain -= assignment.readAgain ? 1 : 0;
    }
    return assignment;
  }

  void charge(Assignment assignment, long bytes) {
    memory.add(bytes - assignment.bytes);
    assignment.bytes = bytes;
  }

  void setReadAgain(Assignment assignment, boolean readAgain) {
    readingAgain += Boolean.compare(readAgain, assignment.readAgain);
    assignment.readAgain = readAgain;
  }

  void count(String type, int change) {
    types.merge(type, change, (a, b) -> a + b == 0 ? null : a + b);
  }

  /**
   * Whether there is room for one more assignment. Workflows that watches wake and all others
   * compete for it, so each kind may have a quarter as many as the other even when there is none.
   */
  boolean hasRoom(boolean readAgain) {
    int own = readAgain ? readingAgain : assignments.size() - readingAgain;
    return entryMemory.isEmpty()
        || !entryMemory.isOverdrawn()
        || 4 * own < assignments.size() - own;
  }

  /** Whether others hold so much more that this namespace gets room even if there is none. */
  boolean isBelowItsPart(Namespace namespace) {
    return entryHoldings.isBelowItsPart(namespace, entryMemory);
  }

  /** Each home may run one large workflow, whatever the others hold. */
  boolean hasRoomForALargeOne() {
    return memory.isEmpty() || !memory.isSpent();
  }

  boolean hasReserve(String type) {
    return (long) types.getOrDefault(type, 0) * ENTRY_BYTES < entryMemory.reserve()
        && !entryMemory.isExhausted();
  }

  /** Whether the node's memory for assignments is used up, by any of its homes. */
  boolean isMemorySpent() {
    return entryMemory.isSpent();
  }

  boolean isFull() {
    return !entryMemory.isEmpty() && entryMemory.isSpent();
  }

  void close() {
    memory.close();
    entryMemory.close();
  }
}
