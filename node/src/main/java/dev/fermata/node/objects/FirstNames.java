package dev.fermata.node.objects;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Keeps the first few names after a given one, of any number that come in any order. */
final class FirstNames {
  private final NavigableSet<String> names = new TreeSet<>();
  private final String after;
  private final int limit;

  FirstNames(String after, int limit) {
    this.after = after;
    this.limit = limit;
  }

  boolean wants(String name) {
    return name.compareTo(after) > 0 && (!isFull() || names.higher(name) != null);
  }

  void add(String name) {
    if (wants(name) && names.add(name) && names.size() > limit) {
      names.pollLast();
    }
  }

  boolean isFull() {
    return names.size() == limit;
  }

  List<String> toList() {
    return List.copyOf(names);
  }
}
