package dev.fermata.node.local;

import dev.fermata.node.transport.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds out which ports can be listened on. */
public final class Ports {
  /** The range is below the ephemeral ports, since those could take a stopped node's port. */
  private static final int FROM = 10_000;

  private static final int UNTIL = 20_000;
  private static final int TRIES = 100;

  private Ports() {}

  /** Returns the first of {@code count} consecutive free ports. */
  public static int findFree(int count) {
    return ThreadLocalRandom.current()
        .ints(TRIES, FROM, UNTIL)
        .filter(first -> IntStream.range(first, first + count).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("Found no " + count + " free ports in a row."));
  }

  private static boolean isFree(int port) {
    return obstacle(new Address("0.0.0.0", port)) == null;
  }

  static void requireFree(Member member) {
    for (var address : new String[] {member.http().replaceFirst("https?://", ""), member.peer()}) {
      var obstacle = obstacle(Address.parse(address));
      if (obstacle != null) {
        throw new IllegalStateException(
            "%s cannot listen on %s: %s. Stop what uses that port, or choose others with --port."
                .formatted(member.id(), address, obstacle));
      }
    }
  }

  private static @Nullable String obstacle(Address address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()));
      return null;
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
