package dev.fermata.node.local;

import java.util.List;
import java.util.stream.Stream;

/**
 * One node of a local cluster, as {@code cluster.json} lists it.
 *
 * @param pid of its last known start; 0 before the first
 * @param command starts it again, whatever state its data folder is in
 */
public record Member(
    String id, String http, String peer, long pid, String data, String log, List<String> command) {
  Member withPid(long pid) {
    return new Member(id, http, peer, pid, data, log, command);
  }

  Member withOption(String name, String value) {
    var longer = Stream.concat(command.stream(), Stream.of(name, value)).toList();
    return new Member(id, http, peer, pid, data, log, longer);
  }
}
