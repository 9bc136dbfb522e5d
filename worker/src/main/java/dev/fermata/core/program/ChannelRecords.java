package dev.fermata.core.program;

import dev.fermata.api.Channels;
import dev.fermata.core.workflow.Program;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the records that a program declares for its channels. */
final class ChannelRecords {
  private ChannelRecords() {}

  /**
   * By the channel's name. If the program computes that name, the record is listed under the name
   * of its own class. A record that is no class literal is not found.
   */
  static SortedMap<String, Set<Class<?>>> of(Program program) {
    var records = new TreeMap<String, Set<Class<?>>>();
    for (var call : program.apiCalls()) {
      var literals = call.literals();
      if (call.owner().equals(Channels.class.getName())
          && call.method().equals("named")
          && !literals.isEmpty()
          && literals.getLast() instanceof Class<?> record) {
        var channel = literals.getFirst() instanceof String name ? name : record.getName();
        records.computeIfAbsent(channel, _ -> new LinkedHashSet<>()).add(record);
      }
    }
    return records;
  }
}
