package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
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
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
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
  private final WorkflowCache cache = new WorkflowCache(this::write);

  /** The ids that {@link #expect} has found unused, so that their starts need not read again. */
  private final Set<String> expected = new HashSet<>();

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
    cache.limit(maxBytes);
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

  /** Reads nothing from the store. */
  public @Nullable WorkflowState findInMemory(String id) {
    return cache.peek(id);
  }

  /**
   * The open calls that one request has given to its sender. Senders keep asking, so this leaves
   * the cache as it was.
   */
  public List<ByteString> keysGivenBy(String id, long nonce) {
    var cached = isOwn(id) ? cache.peek(id) : null;
    var workflow = cached == null ? find(id) : cached;
    if (workflow == null) {
      return List.of();
    }
    var keys = workflow.calls().keysGivenBy(nonce);
    if (cached == null && !cache.hasChanged(workflow)) {
      cache.remove(id);
    }
    return keys;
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
    var workflow = cache.use(id);
    if (workflow == null) {
      var stored = expected.contains(id) ? null : store.get(Table.RECORDS.key(id));
      if (stored == null) {
        return null;
      }
      workflow = load(Stored.parse(WorkflowRecord.parser(), stored));
      workflow.filing.storedIndexEntry = workflow.filing.unindexed ? null : workflow.indexEntry();
      cache.addLoaded(workflow, stored.length);
    }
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

    expected.remove(workflow.id());
    cache.addNew(workflow);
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
      cache.write(workflow);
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
    cache.changed(workflow, time);
  }

  /**
   * Writes a workflow that has just become dormant at once, while it is still in the CPU's cache.
   */
  public void finished(WorkflowState workflow) {
    if (cache.hasChanged(workflow)) {
      cache.write(workflow);
    }
  }

  /**
   * Writes a workflow that has just finished. If it fits in its record and can no longer change,
   * its history goes to the given segment, and its record keeps only the outcome. Returns about how
   * many bytes purging its journal will free.
   */
  long archive(WorkflowState workflow, long segment) {
    cache.remove(workflow);
    var record = prepare(workflow);
    long separateBytes = workflow.separateBytes();
    var key = Table.RECORDS.key(workflow.id());
    var status = record.head().getStatus();
    if (separateBytes > 0 || !record.calls().areClosed()) {
      var whole = record.toByteArray();
      store.put(key, whole);
      int statusBytes =
          CodedOutputStream.computeMessageSize(WorkflowRecord.STATUS_FIELD_NUMBER, status);
      return whole.length - statusBytes + separateBytes;
    }
    workflow.filing.archived = true;
    var history =
        histories.append(segment, record.head().clearStatus().build(), record.calls().bytes());
    var outcome = WorkflowRecord.newBuilder().setStatus(status).setHistory(history);
    workflow.receipts.writeTo(outcome.setDigest(Inputs.digest(workflow.start())));
    store.put(key, outcome.build().toByteArray());
    return history.getLength();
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

  /** See {@link WorkflowCache#writeIdle}. */
  public void writeIdle(long time) {
    cache.writeIdle(time);
  }

  public StartIndex startIndex() {
    return startIndex;
  }

  public SuspendedIndex suspendedIndex() {
    return suspendedIndex;
  }

  /** The changed workflows, whose entries in the stored indexes may be out of date. */
  public List<WorkflowState> unwritten() {
    return cache.unwritten();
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
    return WorkflowListing.page(store, startIndex, notInIndex(), browse);
  }

  /** The workflows whose entries in the {@link StartIndex} are missing or may be out of date. */
  Set<WorkflowState> notInIndex() {
    var notInIndex = new LinkedHashSet<>(unwritten());
    unindexed.ids().map(this::findStored).filter(Objects::nonNull).forEach(notInIndex::add);
    return notInIndex;
  }

  Store store() {
    return store;
  }

  public void save() {
    cache.save();
    suspendedIndex.save();
    unindexed.save();
    histories.save();
    callQueue.save();
  }

  /** Drops the journal of a finished workflow that is not archived. */
  void purge(WorkflowState workflow) {
    if (!workflow.isPurged()) {
      cache.remove(workflow);
      workflow.purge();
      write(workflow);
    }
  }

  void purgeArchived(long segment, List<String> ids) {
    if (!ids.isEmpty()) {
      histories.delete(segment);
      ids.forEach(cache::remove);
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
    cache.remove(workflow);
    workflow.delete();
    startIndex.update(workflow.filing.storedIndexEntry, null);
    store.delete(Table.RECORDS.key(workflow.id()));
  }

  void deleteArchived(String id, long locator) {
    startIndex.deleteEnded(id, locator);
    cache.remove(id);
    store.delete(Table.RECORDS.key(id));
  }

  private void write(WorkflowState workflow) {
    var record = prepare(workflow).toByteArray();
    store.put(Table.RECORDS.key(workflow.id()), record);
    if (workflow.isDormant()) {
      cache.remove(workflow);
    } else {
      cache.weigh(workflow, record.length);
    }
  }

  /** Writes everything of a workflow except its record, and returns the record. */
  private EncodedRecord prepare(WorkflowState workflow) {
    if (!workflow.filing.unindexed) {
      index(workflow);
    }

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
