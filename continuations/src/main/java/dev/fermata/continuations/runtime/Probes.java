package dev.fermata.continuations.runtime;

import java.util.concurrent.CopyOnWriteArrayList;

/** The arrays in which a coverage agent notes what has run: one for each class of a program. */
public final class Probes {
  private static final CopyOnWriteArrayList<boolean[]> TABLES = new CopyOnWriteArrayList<>();

  private Probes() {}

  /** Returns the array's number. The agent has one array for a class however often it is loaded. */
  public static int register(boolean[] table) {
    TABLES.addIfAbsent(table);
    return TABLES.indexOf(table);
  }

  public static void hit(int table, int probe) {
    TABLES.get(table)[probe] = true;
  }
}
