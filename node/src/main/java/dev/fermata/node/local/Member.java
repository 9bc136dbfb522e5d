package dev.fermata.node.local;

import dev.fermata.node.transport.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One node of a local cluster, as {@code cluster.json} lists it.
 *
 * @param pid the process id at its last known start; 0 before the first
 * @param command the command that starts the node, whatever state its data folder is in
 */
public record Member(
    String id, String http, String peer, long pid, String data, String log, List<String> command) {
  boolean isSecured() {
    return http.startsWith("https:");
  }

  Member withPid(long pid) {
    return new Member(id, http, peer, pid, data, log, command);
  }

  Member withOption(String name, String value) {
    var longer = Stream.concat(command.stream(), Stream.of(name, value)).toList();
    return new Member(id, http, peer, pid, data, log, longer);
  }

  /** Another node with the same command, and its files beside this one's. */
  Member twin(String name, String host, int port) {
    var folder = Path.of(data).resolveSibling(name).toString();
    var file = folder + ".log";
    var own = new ArrayList<>(command);
    Map.of("--id", name, "--data", folder, "--log", file, "--host", host, "--port", "" + port)
        .forEach((option, value) -> own.set(own.indexOf(option) + 1, value));
    if (isSecured()) {
      int security = own.indexOf("--security") + 1;
      own.set(security, Path.of(own.get(security)).resolveSibling(host).toString());
    }
    var url = (isSecured() ? "https://" : "http://") + new Address(host, port);
    return new Member(name, url, new Address(host, port + 1).toString(), 0, folder, file, own);
  }
}
