package dev.fermata.core.rpc;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The outside calls, by {@code Fermata-Call}, whose results this node has but their homes have not
 * recorded yet. Any lane of a node may ask.
 *
 * <p>Every answer passes through here, while only a timeout leads to a question. So each holder
 * keeps a list that no other thread writes to, and the question pays for indexing it.
 */
public final class ArrivedAnswers {
  private final List<Holder> holders = new CopyOnWriteArrayList<>();

  /** For a lane's transport, or for the caller to which that passes its answers. */
  public Holder newHolder() {
    var holder = new Holder();
    holders.add(holder);
    return holder;
  }

  public boolean hasAnyOf(List<String> calls) {
    // One pass could miss an answer that moves to a holder which it has already asked.
    for (int pass = 0; pass < 2 && !calls.isEmpty(); pass++) {
      if (holders.stream().anyMatch(holder -> holder.hasAnyOf(calls))) {
        return true;
      }
    }
    return false;
  }

  /** The answers that one part of one lane holds. */
  public static final class Holder {
    private final Map<String, Integer> index = new HashMap<>();

    /** The newest of the holds that no question has indexed yet. */
    private @Nullable Hold newest;

    private Holder() {}

    /** Begins a hold. It must be released, after the answers' next holder has taken them. */
    public synchronized Hold hold(String call) {
      var hold = new Hold(call);
      hold.older = newest;
      if (newest != null) {
        newest.newer = hold;
      }
      newest = hold;
      return hold;
    }

    private synchronized boolean hasAnyOf(List<String> calls) {
      while (newest != null) {
        newest.index();
      }
      return calls.stream().anyMatch(index::containsKey);
    }

    private void count(String call, int change) {
      index.merge(call, change, (count, more) -> count + more == 0 ? null : count + more);
    }

    /** Some answers that travel together. */
    public final class Hold {
      private final String first;
      private List<String> others = List.of();
      private @Nullable Hold older;
      private @Nullable Hold newer;
      private boolean isIndexed;

      private Hold(String first) {
        this.first = first;
      }

      public void add(String call) {
        synchronized (Holder.this) {
          others = others.isEmpty() ? new ArrayList<>() : others;
          others.add(call);
          if (isIndexed) {
            count(call, 1);
          }
        }
      }

      public void release() {
        synchronized (Holder.this) {
          if (isIndexed) {
            countAll(-1);
          } else {
            unlink();
          }
        }
      }

      private void index() {
        unlink();
        isIndexed = true;
        countAll(1);
      }

      private void countAll(int change) {
        count(first, change);
        others.forEach(call -> count(call, change));
      }

      private void unlink() {
        if (older != null) {
          older.newer = newer;
        }
        if (newer != null) {
          newer.older = older;
        } else {
          newest = older;
        }
        older = newer = null;
      }
    }
  }
}
