package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.home.tables.EncodedPage;
import dev.fermata.core.home.tables.PageCoder;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.home.tables.Unwrapped;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.CallPage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.service.Prepares;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one call table. Calls are numbered in the order of their intents, and stored
 * in pages, of which only the changed ones are written. A large request or answer is written once,
 * under a key of its own or in one of the {@link AnswerPacks}. So recording an answer costs its own
 * bytes and one small page, however many came before it. The first page is part of the workflow's
 * record, which makes a small workflow a single value.
 */
final class CallPages {
  static final int PAGE_CALLS = 16;

  /** A larger body gets its own key. Below this size the key would cost more than it saves. */
  private static final int MAX_INLINE_BYTES = 512;

  private final Store store;
  private final String workflow;
  private final AnswerPacks packs;

  /** By number. The place of an evicted entry is null, until a new one takes it. */
  private final List<@Nullable CallEntry> numbered = new ArrayList<>();

  private final BitSet free = new BitSet(0);
  private final BitSet changedPages = new BitSet(0);
  private int storedPages;

  CallPages(Store store, String workflow) {
    this.store = store;
    this.workflow = workflow;
    packs = new AnswerPacks(store, workflow);
  }

  /** Reads every entry, without large bodies. */
  List<CallEntry> read(WorkflowRecord record, Outbox outbox) {
    var calls = new ArrayList<>(record.getCallsList());
    // Before there were pages, the record held every call.
    changedPages.set(0, pagesFor(calls.size()));
    storedPages = record.getCallPages();
    for (int page = 1; page <= storedPages; page++) {
      var stored = store.get(Table.CALL_PAGES.key(workflow, page));
      calls.addAll(Stored.parse(CallPage.parser(), stored).getCallsList());
    }
    var entries = new ArrayList<CallEntry>(calls.size());
    var coder = new PageCoder.Reader();
    for (var call : calls) {
      if (call.getSerializedSize() == 0) {
        free.set(numbered.size());
        numbered.add(null);
        continue;
      }
      var entry = CallEntry.fromStored(numbered.size(), call, coder.readLabel(call));
      entry.delivery =
          Delivery.read(outbox, entry.call, coder.withTerms(call), record.getStatus().hasEnding());
      if (entry.hasStoredRequest) {
        releaseRequest(entry);
      }
      packs.add(entry);
      numbered.add(entry);
      entries.add(entry);
    }
    return entries;
  }

  /** Returns a new entry, with the lowest number that is free. */
  CallEntry add(Intent intent, long time) {
    int number = free.isEmpty() ? numbered.size() : free.nextSetBit(0);
    var entry =
        new CallEntry(number, intent.getCall(), intent.getKind(), CallEntry.deadline(intent, time));
    entry.question = intent.getQuestion();
    entry.prepare = intent.hasPrepares() ? Prepares.factsOf(intent) : null;
    if (number == numbered.size()) {
      numbered.add(entry);
    } else {
      numbered.set(number, entry);
      free.clear(number);
    }
    changed(entry);
    return entry;
  }

  /** Frees an entry's number for another. */
  void evict(CallEntry entry) {
    changed(entry);
    deleteBodies(entry);
    numbered.set(entry.number, null);
    free.set(entry.number);
  }

  void changed(CallEntry entry) {
    entry.row = null;
    changedPages.set(entry.number / PAGE_CALLS);
  }

  /** A worker has acted on the entry's answer. */
  void seen(CallEntry entry) {
    entry.seen = true;
    changedPages.set(entry.number / PAGE_CALLS);
    releaseAnswer(entry);
  }

  /** Follows the answer to an open call. */
  void closed(CallEntry entry) {
    if (entry.bodyBytes() <= MAX_INLINE_BYTES || !packs.offer(entry)) {
      encodeEarly(entry);
    }
  }

  /** Must follow each command. */
  void packAnswers(boolean expectsMore) {
    var due = packs.takeDue(expectsMore);
    if (due.size() > 1) {
      packs.put(due, due.stream().map(entry -> answerOf(entry).getBody()).toList());
    }
    for (var entry : due) {
      changed(entry);
      encodeEarly(entry);
    }
  }

  void dropAnswer(CallEntry entry) {
    packs.remove(entry);
    entry.answer = null;
    entry.storedBytes = 0;
    entry.seen = false;
    changed(entry);
  }

  /**
   * Encodes a call that has just got its answer, while its objects are in the CPU's cache. They
   * would not be at its workflow's next write, nor at the one after that.
   */
  private void encodeEarly(CallEntry entry) {
    if (entry.delivery == null) {
      entry.row = rowOf(entry).build().toByteArray();
      var _ = entry.label();
    }
  }

  /** The entry's answer with its body, wherever that is. */
  Answer answerOf(CallEntry entry) {
    var answer = entry.answer();
    if (entry.storedBytes == 0 || !answer.getBody().isEmpty()) {
      return answer;
    }
    var body = entry.pack > 0 ? packs.bodyOf(entry) : get(Table.ANSWERS, entry.number);
    return answer.toBuilder().setBody(body).build();
  }

  int places() {
    return numbered.size();
  }

  /** Whether the record that was last written or read holds the whole table. */
  boolean isInRecord() {
    if (isPaged() || !packs.isEmpty()) {
      return false;
    }
    for (var entry : numbered) {
      if (entry != null && (entry.hasStoredRequest || entry.hasStoredAnswer)) {
        return false;
      }
    }
    return true;
  }

  boolean isPaged() {
    return storedPages > 0;
  }

  /** Writes the changed pages, and returns the first, which belongs in the record. */
  EncodedPage writeTo(WorkflowRecord.Builder record) {
    // Only the first page is sure to be written after the end, so only it may depend on that.
    var first = encode(0, WorkflowRecord.CALLS_FIELD_NUMBER, !record.getStatus().hasEnding());
    for (int page = 0; (page = changedPages.nextSetBit(page + 1)) > 0; ) {
      var stored = encode(page, CallPage.CALLS_FIELD_NUMBER, true);
      store.put(Table.CALL_PAGES.key(workflow, page), stored.bytes().toByteArray());
    }
    changedPages.clear();
    packs.forgetLastRead();
    storedPages = Math.max(0, pagesFor(numbered.size()) - 1);
    record.setCallPages(storedPages);
    return first;
  }

  void delete() {
    for (int page = 1; page <= storedPages; page++) {
      store.delete(Table.CALL_PAGES.key(workflow, page));
    }
    numbered.stream().filter(Objects::nonNull).forEach(this::deleteBodies);
    numbered.clear();
    free.clear();
    changedPages.clear();
    storedPages = 0;
  }

  private EncodedPage encode(int page, int field, boolean withLabels) {
    var writer = new PageCoder.Writer(field);
    int end = Math.min(numbered.size(), (page + 1) * PAGE_CALLS);
    for (int number = page * PAGE_CALLS; number < end; number++) {
      var entry = numbered.get(number);
      if (entry == null) {
        writer.addFreePlace();
        continue;
      }
      var label = withLabels ? entry.label() : CallEntry.NO_LABEL;
      if (entry.row == null) {
        writer.add(rowOf(entry), entry.seen, label);
      } else {
        writer.addClosed(entry.row, entry.seen, label);
      }
    }
    return writer.finish();
  }

  /** Stores the entry's large bodies, and returns the rest. */
  private Call.Builder rowOf(CallEntry entry) {
    separateRequest(entry);
    separateAnswer(entry);
    var row = Call.newBuilder();
    entry.writeTo(row);
    return row;
  }

  /** Moves a large request from memory to a key of its own, or deletes one that is done with. */
  private void separateRequest(CallEntry entry) {
    var request = entry.delivery == null ? ByteString.EMPTY : entry.delivery.requestInMemory();
    if (request != null && request.size() > MAX_INLINE_BYTES) {
      store.put(Table.REQUESTS.key(workflow, entry.number), Unwrapped.of(request));
      entry.hasStoredRequest = true;
      releaseRequest(entry);
    } else if (request != null && entry.hasStoredRequest) {
      store.delete(Table.REQUESTS.key(workflow, entry.number));
      entry.hasStoredRequest = false;
    }
  }

  /** The same for an answer, which also stays in memory until a worker has seen it. */
  private void separateAnswer(CallEntry entry) {
    var body = entry.answer == null ? ByteString.EMPTY : entry.answer.getBody();
    if (entry.storedBytes == 0 && body.size() > MAX_INLINE_BYTES) {
      store.put(Table.ANSWERS.key(workflow, entry.number), Unwrapped.of(body));
      entry.storedBytes = body.size();
    } else if ((entry.storedBytes == 0 || entry.pack > 0) && entry.hasStoredAnswer) {
      store.delete(Table.ANSWERS.key(workflow, entry.number));
    }
    entry.hasStoredAnswer = entry.storedBytes > 0 && entry.pack == 0;
    releaseAnswer(entry);
  }

  private static void releaseAnswer(CallEntry entry) {
    if (entry.storedBytes > 0 && entry.seen && !entry.answer().getBody().isEmpty()) {
      entry.answer = entry.answer().toBuilder().clearBody().build();
    }
  }

  private void releaseRequest(CallEntry entry) {
    entry.delivery().releaseRequest(() -> get(Table.REQUESTS, entry.number));
  }

  private void deleteBodies(CallEntry entry) {
    packs.remove(entry);
    if (entry.hasStoredRequest) {
      store.delete(Table.REQUESTS.key(workflow, entry.number));
    }
    if (entry.hasStoredAnswer) {
      store.delete(Table.ANSWERS.key(workflow, entry.number));
    }
  }

  private ByteString get(Table table, int number) {
    var stored = store.get(table.key(workflow, number));
    return UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(stored));
  }

  private static int pagesFor(int calls) {
    return Math.ceilDiv(calls, PAGE_CALLS);
  }
}
