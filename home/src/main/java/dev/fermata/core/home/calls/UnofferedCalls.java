package dev.fermata.core.home.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.QueuedCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * A few of a pulled service's new calls, which are in the queue's index and have not been offered.
 * While it has all of those, offering them needs no scan of the store.
 */
final class UnofferedCalls {
  /** Workers that keep up leave fewer than this, and a backlog stays on disk. */
  private static final int MAX_CALLS = 1_024;

  record Call(long due, String workflow, QueuedCall queued) {}

  private final SequencedMap<ByteString, Call> calls = new LinkedHashMap<>();

  void add(Call call) {
    if (calls.size() < MAX_CALLS) {
      calls.put(call.queued.getCall(), call);
    }
  }

  void remove(ByteString call) {
    calls.remove(call);
  }

  int size() {
    return calls.size();
  }

  /** The oldest of those that are due. */
  List<Call> due(long now, long limit) {
    return calls.values().stream().filter(call -> call.due <= now).limit(limit).toList();
  }
}
