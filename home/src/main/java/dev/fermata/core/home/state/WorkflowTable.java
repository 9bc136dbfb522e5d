package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.AnnouncedChildren;
import dev.fermata.core.home.tables.HistorySegments;
import dev.fermata.core.home.tables.Inputs;
import dev.fermata.core.home.tables.Pins;
import dev.fermata.core.home.tables.StartIndex;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.home.tables.UnindexedWorkflows;
import dev.fermata.core.home.tables.UsedIds;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workflows of one home, behind a write-back cache. Recently used workflows are in memory, and
 * are written only when they become idle or the replica saves. So the dozen commands of a purchase
 * cost about two writes. A {@link WorkflowState} may be evicted between commands, so callers must
 * keep its id and not the object.
 */
public final class WorkflowTable {
  private static final int SAVES_IN_MEMORY = 10;
  private static final int MAX_UNCHANGED_IN_MEMORY = 5_000;

  /** Workflows up to this size are limited only by their number. */
  private static final int SMALL_BYTES = 2 << 10;

  /** The last large workflows that were used stay, since the current command may hold them. */
  private static final int MIN_LARGE_IN_MEMORY = 4;

  /**
   * A restored record above this size is in the old format without pages. This version writes no
   * record as large.
   */
  static final int MAX_RECORD_BYTES = 1 << 20;

  /** The most overdue workflows that one command indexes. A command adds at most one. */
  private static final int MAX_INDEXED_AT_ONCE = 8;

  private static final Comparator<Due> DUE_ORDER =
      Comparator.comparingLong(Due::time).thenComparing(Due::workflow, WorkflowListing.ID_ORDER);

  private final Store store;
  private final Predicate<String> isOwn;
  private final SuspendedIndex suspendedIndex;
  private final HistorySegments histories;
  private final StartIndex startIndex;
  private final UnindexedWorkflows unindexed;
  private final CallQueue callQueue;
  private final Pins pins;
  private final AnnouncedChildren announced;
  private final UsedIds usedIds;
  private final Restores restores;
  private final Map<String, WorkflowState> inMemory = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<WorkflowState> changed = new LinkedHashSet<>();

  /**
   * The changed workflows that may be written before the next save, each with the time of its last
   * change.
   */
  private final SequencedMap<WorkflowState, Long> recentlyChanged = new LinkedHashMap<>();

  /** The ids that {@link #expect} has found unused, so that their starts need not read again. */
  private final Set<String> expected = new HashSet<>();

  /** The sizes of the large workflows in memory, least recently used first. */
  private final Map<String, Long> large = new LinkedHashMap<>(16, 0.75f, true);

  private long largeBytes;
  private LongSupplier maxLargeBytes = () -> Long.MAX_VALUE;

  private long saves;

  public WorkflowTable(Store store) {
    this(store, _ -> true);
  }

  /** After a split, the store also has workflows of the other half, which {@code isOwn} hides. */
  public WorkflowTable(Store store, Predicate<String> isOwn) {
    this.isOwn = isOwn;
    this.store = store;
    this.histories = new HistorySegments(store);
    this.suspendedIndex = new SuspendedIndex(store);
    this.startIndex = new StartIndex(store);
    this.unindexed = new UnindexedWorkflows(store);
    this.callQueue = new CallQueue(store, isOwn);
    this.pins = new Pins(store);
    this.announced = new AnnouncedChildren(store);
    this.usedIds = new UsedIds(store);
    this.restores = new Restores(store);
  }

  /** Bounds the cache in bytes. What is cached has no effect on what a save leaves in the store. */
  public void limitCache(LongSupplier maxBytes) {
    maxLargeBytes = maxBytes;
  }

  public Pins pins() {
    return pins;
  }

  public AnnouncedChildren announced() {
    return announced;
  }

  public UsedIds usedIds() {
    return usedIds;
  }

  public Restores restores() {
    return restores;
  }

  public CallQueue callQueue() {
    return callQueue;
  }

  public static byte[] firstRecord() {
    return Table.RECORDS.first();
  }

  public static byte[] endOfRecords() {
    return Table.RECORDS.end();
  }

  public static boolean isRecord(byte[] key) {
    return Table.RECORDS.has(key);
  }

  public static String idOfRecord(byte[] key) {
    return Table.workflowOf(key);
  }

  public boolean isOwn(String id) {
    return isOwn.test(id);
  }

  public @Nullable WorkflowState find(String id) {
    return isOwn(id) ? findStored(id) : null;
  }

  /**
   * Notes that the leader is proposing a start. Returns false if the id is in use, or is expected
   * already.
   */
  public boolean expect(String id) {
    return isOwn(id) && findStored(id) == null && expected.add(id);
  }

  public boolean isExpected(String id) {
    return expected.contains(id);
  }

  /** Forgets the starts of a leader that has stepped down. */
  public void expectNone() {
    expected.clear();
  }

  /** The flow that a workflow named when it last parked, or 0 if it is not in memory. */
  public int flowOf(String id) {
    var workflow = inMemory.get(id);
    return workflow == null ? 0 : workflow.flow();
  }

  /** Deletes all traces of a workflow that a split has given to another home. */
  public void discard(String id) {
    pins.removeAll(id);
    var workflow = findStored(id);
    if (workflow == null) {
      return;
    }
    if (workflow.filing.archived) {
      deleteArchived(id, StartIndex.locatorOf(workflow.status()));
      return;
    }
    if (!workflow.hasEnded()) {
      suspendedIndex.countRunning(-1);
    }
    if (workflow.blocked() != null) {
      suspendedIndex.setWait(id, 0, workflow.blocked(), null);
    }
    unindexed.remove(id);
    suspendedIndex.moveDue(id, workflow.filing.storedAgenda, null);
    store.delete(Table.AGENDAS.key(id));
    workflow.calls().leaveQueue();
    workflow.purge();
    delete(workflow);
  }

  private @Nullable WorkflowState findStored(String id) {
    var workflow = inMemory.get(id);
    if (workflow == null) {
      var stored = expected.contains(id) ? null : store.get(Table.RECORDS.key(id));
      if (stored == null) {
        return null;
      }
      workflow = load(Stored.parse(WorkflowRecord.parser(), stored));
      workflow.filing.storedIndexEntry = workflow.filing.unindexed ? null : workflow.indexEntry();
      evictOneIfFull();
      inMemory.put(id, workflow);
      weigh(workflow, stored.length);
      shrink(false);
    } else if (!large.isEmpty()) {
      var _ = large.get(id); // Marks it as used.
    }
    workflow.filing.usedAt = saves;
    return workflow;
  }

  private WorkflowState load(WorkflowRecord record) {
    var history = record.hasHistory() ? histories.read(record.getHistory()) : null;
    var whole =
        history == null
            ? record
            : Stored.parse(WorkflowRecord.parser(), history).toBuilder()
                .setStatus(record.getStatus())
                .build();
    var workflow = new WorkflowState(store, callQueue, whole);
    workflow.filing.archived = record.hasHistory();
    return workflow;
  }

  public WorkflowState create(Start start, long time) {
    var workflow = WorkflowState.started(store, callQueue, start, time);
    workflow.filing.knownRestore = restores.knownTo(start);
    workflow.filing.firstKnownRestore =
        start.getHasRestoredKeys() ? 0 : workflow.filing.knownRestore;
    workflow.filing.usedAt = saves;
    expected.remove(workflow.id());
    inMemory.put(workflow.id(), workflow);
    weigh(workflow, 0);
    changed(workflow, time);
    return workflow;
  }

  /** Makes a workflow that was just created one of the {@link UnindexedWorkflows}. */
  public void deferIndexing(WorkflowState workflow, long time) {
    workflow.filing.unindexed = true;
    unindexed.add(workflow.id(), time);
  }

  /**
   * Indexes the workflows whose indexing cannot be put off any longer. Each is written at once, so
   * that a scan by {@link #due} that is under way still finds it.
   */
  public void indexOverdue(long time) {
    for (int i = 0; i < MAX_INDEXED_AT_ONCE; i++) {
      var id = unindexed.overdue(time);
      if (id == null) {
        return;
      }
      var workflow = Objects.requireNonNull(findStored(id));
      indexAtNextWrite(workflow);
      changed.remove(workflow);
      recentlyChanged.remove(workflow);
      write(workflow);
    }
  }

  private void indexAtNextWrite(WorkflowState workflow) {
    workflow.filing.unindexed = false;
    unindexed.remove(workflow.id());
  }

  /** Like {@link SuspendedIndex#due}, with the unindexed workflows as due now. */
  public List<Due> due(Due after, long before, int limit) {
    var indexed = suspendedIndex.due(after, before, limit);
    if (after.time() != SuspendedIndex.NOW || before <= SuspendedIndex.NOW) {
      return indexed;
    }
    var others =
        unindexed
            .ids()
            .map(id -> new Due(SuspendedIndex.NOW, id))
            .filter(entry -> DUE_ORDER.compare(entry, after) > 0);
    return Stream.concat(indexed.stream(), others).sorted(DUE_ORDER).limit(limit).toList();
  }

  public void changed(WorkflowState workflow, long time) {
    if (workflow.filing.archived) {
      return;
    }
    if (workflow.filing.unindexed && !workflow.isUnderWay()) {
      indexAtNextWrite(workflow);
    }
    changed.add(workflow);
    if (workflow.filing.writtenAt != saves) {
      recentlyChanged.putLast(workflow, time);
    }
  }

  /**
   * Writes a workflow that has just become dormant at once, while it is still in the CPU's cache.
   */
  public void finished(WorkflowState workflow) {
    if (changed.remove(workflow)) {
      recentlyChanged.remove(workflow);
      write(workflow);
    }
  }

  /**
   * Writes a workflow that has just finished. If it fits in its record and can no longer change,
   * its history goes to the given segment, and its record keeps only the outcome. Returns about how
   * many bytes purging its journal will free.
   */
  long archive(WorkflowState workflow, long segment) {
    forget(workflow);
    var record = prepare(workflow);
    long separateBytes = workflow.separateBytes();
    var status = record.getStatus();
    var history = record.clearStatus().build();
    if (separateBytes == 0 && record.getCallsList().stream().allMatch(CallPages::isClosed)) {
      workflow.filing.archived = true;
      record =
          WorkflowRecord.newBuilder()
              .setDigest(Inputs.digest(workflow.start()))
              .addAllReceipts(record.getReceiptsList())
              .setHistory(histories.append(segment, history));
    }
    store.put(Table.RECORDS.key(workflow.id()), record.setStatus(status).build().toByteArray());
    return history.getSerializedSize() + separateBytes;
  }

  /** Lets a post that has repeated its call's response be acknowledged after the purge too. */
  public void keepReceiptOfRepeat(WorkflowState workflow, Answer repeat) {
    var missing = workflow.receipts.missingFor(repeat, workflow.calls());
    if (missing.isEmpty()) {
      return;
    }
    if (!workflow.filing.archived) {
      workflow.receipts.keep(missing.getAsLong());
      return;
    }
    // The cached workflow stays as its history has it. The purge evicts it.
    var key = Table.RECORDS.key(workflow.id());
    var outcome = Stored.parse(WorkflowRecord.parser(), Objects.requireNonNull(store.get(key)));
    if (!outcome.getReceiptsList().contains(missing.getAsLong())) {
      store.put(key, outcome.toBuilder().addReceipts(missing.getAsLong()).build().toByteArray());
    }
  }

  /**
   * Writes the workflows that have become idle. This does most of a save's work early and in small
   * steps, since a save blocks its lane. A workflow is written this way at most once between two
   * saves.
   */
  public void writeIdle(long time) {
    while (!recentlyChanged.isEmpty()
        && time - recentlyChanged.firstEntry().getValue() >= WorkflowTimings.IDLE_RECORD_MILLIS) {
      var workflow = recentlyChanged.pollFirstEntry().getKey();
      changed.remove(workflow);
      write(workflow);
    }
    shrink(true);
  }

  public StartIndex startIndex() {
    return startIndex;
  }

  public SuspendedIndex suspendedIndex() {
    return suspendedIndex;
  }

  /** The changed workflows, whose entries in the stored indexes may be out of date. */
  public List<WorkflowState> unwritten() {
    return List.copyOf(changed);
  }

  /**
   * Visits the programs that some of the workflows need, and returns the key at which to go on, or
   * null at the end. A pass from {@link #firstRecord} misses none that is needed all along.
   */
  public byte @Nullable [] visitPrograms(byte[] from, int records, Consumer<ByteString> visitor) {
    if (Arrays.equals(from, firstRecord())) {
      unwritten().forEach(workflow -> workflow.visitPrograms(visitor));
    }
    var page = new ArrayList<byte[]>();
    long[] bytes = {0};
    store.scan(
        from,
        endOfRecords(),
        (key, value) -> {
          bytes[0] += value.length;
          return page.add(key) && page.size() < records && bytes[0] < MAX_RECORD_BYTES;
        });
    byte[] next = null;
    for (var key : page) {
      var workflow = load(Stored.parse(WorkflowRecord.parser(), store.get(key)));
      workflow.visitPrograms(visitor);
      next = Arrays.copyOf(key, key.length + 1);
      bytes[0] += workflow.loadedBytes();
      if (bytes[0] >= 2 * MAX_RECORD_BYTES) {
        break;
      }
    }
    return next;
  }

  public Browsed browse(Browse browse) {
    var notInIndex = new LinkedHashSet<>(changed);
    unindexed.ids().map(this::findStored).filter(Objects::nonNull).forEach(notInIndex::add);
    return WorkflowListing.page(store, startIndex, notInIndex, browse);
  }

  public void save() {
    writeChanged();
    suspendedIndex.save();
    unindexed.save();
    histories.save();
    callQueue.save();
    saves++;
    var oldestFirst = inMemory.values().iterator();
    while (oldestFirst.hasNext()) {
      var workflow = oldestFirst.next();
      if (saves - workflow.filing.usedAt <= SAVES_IN_MEMORY) {
        return;
      }
      oldestFirst.remove();
      unweigh(workflow.id());
    }
  }

  /** Drops the journal of a finished workflow that is not archived. */
  void purge(WorkflowState workflow) {
    if (!workflow.isPurged()) {
      forget(workflow);
      workflow.purge();
      write(workflow);
    }
  }

  void purgeArchived(long segment, List<String> ids) {
    if (!ids.isEmpty()) {
      histories.delete(segment);
      ids.forEach(this::uncache);
    }
  }

  /** Rewrites a closed segment with only these workflows' histories. Returns the bytes freed. */
  long keepHistories(long segment, List<String> ids) {
    var before = histories.take(segment);
    if (before.isEmpty()) {
      return 0;
    }
    var after = ByteString.EMPTY;
    for (var id : ids) {
      var key = Table.RECORDS.key(id);
      var record = Stored.parse(WorkflowRecord.parser(), Objects.requireNonNull(store.get(key)));
      var span = record.getHistory();
      // One that was listed again had its history in an earlier segment.
      if (span.getSegment() == segment) {
        var moved = record.toBuilder().setHistory(span.toBuilder().setOffset(after.size()));
        store.put(key, moved.build().toByteArray());
        after =
            after.concat(before.substring(span.getOffset(), span.getOffset() + span.getLength()));
      }
    }
    histories.put(segment, after);
    return (long) before.size() - after.size();
  }

  /** Deletes a workflow whose journal has been purged. */
  void delete(WorkflowState workflow) {
    forget(workflow);
    workflow.delete();
    startIndex.update(workflow.filing.storedIndexEntry, null);
    store.delete(Table.RECORDS.key(workflow.id()));
  }

  void deleteArchived(String id, long locator) {
    startIndex.deleteEnded(id, locator);
    uncache(id);
    store.delete(Table.RECORDS.key(id));
  }

  private void forget(WorkflowState workflow) {
    uncache(workflow.id());
    changed.remove(workflow);
    recentlyChanged.remove(workflow);
  }

  private void evictOneIfFull() {
    if (inMemory.size() - changed.size() < MAX_UNCHANGED_IN_MEMORY) {
      return;
    }
    var oldestFirst = inMemory.values().iterator();
    var oldest = oldestFirst.next();
    if (!changed.contains(oldest)) {
      uncache(oldest.id());
    }
  }

  /** Evicts large workflows until the rest fit. Changed ones can go only between commands. */
  private void shrink(boolean mayWrite) {
    if (large.size() <= MIN_LARGE_IN_MEMORY) {
      return;
    }
    long excess = largeBytes - maxLargeBytes.getAsLong();
    var evicted = new ArrayList<String>(0);
    var oldestFirst = large.entrySet().iterator();
    for (int left = large.size() - MIN_LARGE_IN_MEMORY; left > 0 && excess > 0; left--) {
      var entry = oldestFirst.next();
      if (mayWrite || !changed.contains(inMemory.get(entry.getKey()))) {
        evicted.add(entry.getKey());
        excess -= entry.getValue();
      }
    }
    for (var id : evicted) {
      var workflow = Objects.requireNonNull(inMemory.get(id));
      if (changed.contains(workflow)) {
        write(workflow);
      }
      forget(workflow);
    }
  }

  private void weigh(WorkflowState workflow, int recordBytes) {
    unweigh(workflow.id());
    long bytes = recordBytes + workflow.loadedBytes();
    if (bytes > SMALL_BYTES && inMemory.containsKey(workflow.id())) {
      large.put(workflow.id(), bytes);
      largeBytes += bytes;
    }
  }

  private void unweigh(String id) {
    var bytes = large.remove(id);
    largeBytes -= bytes == null ? 0 : bytes;
  }

  private void uncache(String id) {
    inMemory.remove(id);
    unweigh(id);
  }

  private void writeChanged() {
    changed.forEach(this::write);
    changed.clear();
    recentlyChanged.clear();
  }

  private void write(WorkflowState workflow) {
    var record = prepare(workflow).build().toByteArray();
    store.put(Table.RECORDS.key(workflow.id()), record);
    if (workflow.isDormant()) {
      uncache(workflow.id());
    } else {
      weigh(workflow, record.length);
    }
  }

  /** Writes everything of a workflow except its record, and returns the record. */
  private WorkflowRecord.Builder prepare(WorkflowState workflow) {
    if (!workflow.filing.unindexed) {
      index(workflow);
    }
    workflow.filing.writtenAt = saves;
    return workflow.write();
  }

  private void index(WorkflowState workflow) {
    var agenda = workflow.agenda();
    if (agenda == null && workflow.filing.storedAgenda != null) {
      store.delete(Table.AGENDAS.key(workflow.id()));
    } else if (agenda != null && !agenda.equals(workflow.filing.storedAgenda)) {
      store.put(Table.AGENDAS.key(workflow.id()), agenda.toByteArray());
    }
    suspendedIndex.moveDue(workflow.id(), workflow.filing.storedAgenda, agenda);
    workflow.filing.storedAgenda = agenda;
    var entry = workflow.indexEntry();
    startIndex.update(workflow.filing.storedIndexEntry, entry);
    workflow.filing.storedIndexEntry = entry;
  }
}
