package dev.fermata.core.space.channel;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;

/**
 * The store keys that consist of one prefix and an age. A queue deletes its keys from the front,
 * and each scan of an LSM store would have to skip all their tombstones. So the range remembers the
 * age of its first live key. Ages only grow, so no live key can appear before that.
 */
final class AgeRange implements Listing {
  private final Store store;
  private final Key prefix;
  private long head;

  AgeRange(Store store, Key prefix, long head) {
    this.store = store;
    this.prefix = prefix;
    this.head = head;
  }

  long head() {
    return head;
  }

  void add(long age, byte[] name) {
    store.put(prefix.and(age).bytes(), name);
  }

  void remove(long age) {
    store.delete(prefix.and(age).bytes());
    if (age == head) {
      head++;
    }
  }

  @Override
  public void visit(long fromAge, Visitor visitor) {
    boolean[] atHead = {fromAge <= head};
    store.scan(
        prefix.and(Math.max(head, fromAge)).bytes(),
        prefix.end(),
        (key, name) -> {
          long age = prefix.partsAfter(key).number();
          if (atHead[0]) {
            atHead[0] = false;
            head = age;
          }
          return visitor.visit(age, name);
        });
  }
}
