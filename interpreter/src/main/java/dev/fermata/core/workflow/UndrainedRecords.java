package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The memos and the changed facts that a workflow's home does not have yet. Most have none. */
final class UndrainedRecords {
  private Map<ByteString, Intent> memos = Map.of();
  private Map<ByteString, CallFacts> facts = Map.of();

  UndrainedRecords copy() {
    var copy = new UndrainedRecords();
    memos.values().forEach(copy::addMemo);
    facts.values().forEach(copy::addFacts);
    return copy;
  }

  /** It comes last, even if it replaces another. */
  void addMemo(Intent memo) {
    memos = memos.isEmpty() ? new LinkedHashMap<>() : memos;
    memos.remove(memo.getCall());
    memos.put(memo.getCall(), memo);
  }

  void addFacts(CallFacts latest) {
    facts = facts.isEmpty() ? new LinkedHashMap<>() : facts;
    facts.put(latest.getCall(), latest);
  }

  void addTo(Progress.Builder progress) {
    if (!memos.isEmpty() || !facts.isEmpty()) {
      progress.addAllIntents(memos.values()).addAllFacts(facts.values());
    }
  }

  void clear() {
    memos = Map.of();
    facts = Map.of();
  }

  /** Drops all but the lasting memos if there are too many, and returns the keys of those. */
  List<ByteString> evictMemos() {
    if (memos.size() <= 2 * Budget.CALLS.most()) {
      return List.of();
    }
    var spare = memos.keySet().stream().filter(key -> !Keys.isLasting(key)).toList();
    spare.forEach(memos::remove);
    return spare;
  }
}
