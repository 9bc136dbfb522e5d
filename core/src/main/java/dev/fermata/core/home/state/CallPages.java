package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.CallPage;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The stored form of one call table. Calls are numbered in the order of their intents, and stored
 * in pages, of which only the changed ones are written. A large request or answer is written once,
 * under a key of its own. So recording an answer costs its own bytes and one small page, however
 * many came before it. The first page is part of the workflow's record, which makes a small
 * workflow a single value.
 */
final class CallPages {
  private static final int PAGE_CALLS = 16;

  /** A larger body gets its own key. Below this size the key would cost more than it saves. */
  private static final int MAX_INLINE_BYTES = 512;

  private final Store store;
  private final String workflow;
  private final BitSet changedPages = new BitSet(0);

  /** By call number, the bodies that the store holds under their own keys. */
  private final BitSet storedRequests = new BitSet(0);

  private final BitSet storedAnswers = new BitSet(0);
  private int storedPages;

  CallPages(Store store, String workflow) {
    this.store = store;
    this.workflow = workflow;
  }

  /**
   * Reads every call, without large bodies. {@link #request} and {@link #answerBody} read those.
   */
  List<Call> read(WorkflowRecord record) {
    var calls = new ArrayList<>(record.getCallsList());
    // Before there were pages, the record held every call.
    changedPages.set(0, pagesFor(calls.size()));
    storedPages = record.getCallPages();
    for (int page = 1; page <= storedPages; page++) {
      var stored = store.get(Table.CALL_PAGES.key(workflow, page));
      calls.addAll(Stored.parse(CallPage.parser(), stored).getCallsList());
    }
    for (int number = 0; number < calls.size(); number++) {
      var call = calls.get(number);
      storedAnswers.set(number, call.getSeparateAnswerBytes() > 0);
      storedRequests.set(number, call.getSeparateRequest());
    }
    return calls;
  }

  ByteString request(int number) {
    return get(Table.REQUESTS, number);
  }

  ByteString answerBody(int number) {
    return get(Table.ANSWERS, number);
  }

  static boolean isLarge(ByteString body) {
    return body.size() > MAX_INLINE_BYTES;
  }

  /** Whether the record that was last written or read holds the whole table. */
  boolean isInRecord() {
    return storedPages == 0 && storedRequests.isEmpty() && storedAnswers.isEmpty();
  }

  boolean isPaged() {
    return storedPages > 0;
  }

  void changed(int number) {
    changedPages.set(number / PAGE_CALLS);
  }

  /** Frees a call's number for another call. */
  void evict(int number) {
    changed(number);
    if (storedRequests.get(number)) {
      store.delete(Table.REQUESTS.key(workflow, number));
    }
    if (storedAnswers.get(number)) {
      store.delete(Table.ANSWERS.key(workflow, number));
    }
    storedRequests.clear(number);
    storedAnswers.clear(number);
  }

  /** Writes the changed pages of a table with this many calls, and puts the first in the record. */
  void write(int count, IntFunction<Call.Builder> calls, WorkflowRecord.Builder record) {
    record.addAllCalls(page(0, count, calls));
    for (int page = 0; (page = changedPages.nextSetBit(page + 1)) > 0; ) {
      var stored = CallPage.newBuilder().addAllCalls(page(page, count, calls)).build();
      store.put(Table.CALL_PAGES.key(workflow, page), stored.toByteArray());
    }
    changedPages.clear();
    storedPages = Math.max(0, pagesFor(count) - 1);
    record.setCallPages(storedPages);
  }

  void delete() {
    for (int page = 1; page <= storedPages; page++) {
      store.delete(Table.CALL_PAGES.key(workflow, page));
    }
    storedRequests.stream().forEach(number -> store.delete(Table.REQUESTS.key(workflow, number)));
    storedAnswers.stream().forEach(number -> store.delete(Table.ANSWERS.key(workflow, number)));
    List.of(changedPages, storedRequests, storedAnswers).forEach(BitSet::clear);
    storedPages = 0;
  }

  private List<Call> page(int page, int count, IntFunction<Call.Builder> calls) {
    var stored = new ArrayList<Call>(PAGE_CALLS);
    int end = Math.min(count, (page + 1) * PAGE_CALLS);
    for (int number = page * PAGE_CALLS; number < end; number++) {
      var call = calls.apply(number);
      separateRequest(number, call);
      separateAnswer(number, call);
      stored.add(call.build());
    }
    return stored;
  }

  /**
   * Moves a large request to a key of its own. A call's request never changes, so it is written
   * only once.
   */
  private void separateRequest(int number, Call.Builder call) {
    if (call.getSeparateRequest()) {
      return;
    }
    var request = call.getIntent().getRequest();
    if (isLarge(request)) {
      if (!storedRequests.get(number)) {
        store.put(Table.REQUESTS.key(workflow, number), request.toByteArray());
        storedRequests.set(number);
      }
      call.setSeparateRequest(true).setIntent(call.getIntent().toBuilder().clearRequest());
    } else if (storedRequests.get(number)) {
      store.delete(Table.REQUESTS.key(workflow, number));
      storedRequests.clear(number);
    }
  }

  private void separateAnswer(int number, Call.Builder call) {
    if (call.getSeparateAnswerBytes() > 0) {
      return;
    }
    var body = call.getAnswer().getBody();
    if (isLarge(body)) {
      store.put(Table.ANSWERS.key(workflow, number), body.toByteArray());
      storedAnswers.set(number);
      call.setSeparateAnswerBytes(body.size()).setAnswer(call.getAnswer().toBuilder().clearBody());
    } else if (storedAnswers.get(number)) {
      store.delete(Table.ANSWERS.key(workflow, number));
      storedAnswers.clear(number);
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
