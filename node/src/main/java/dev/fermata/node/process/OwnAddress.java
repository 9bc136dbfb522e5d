package dev.fermata.node.process;

import dev.fermata.node.transport.Address;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the address on which a node listens, and from which it connects. */
final class OwnAddress {
  private static final Logger LOG = LoggerFactory.getLogger(OwnAddress.class);

  private static final String REMEDY =
      "Give --host a name or an address that other machines can reach, correct /etc/hosts, or add"
          + " --bind 0.0.0.0.";

  private OwnAddress() {}

  /**
   * Debian and Ubuntu give a machine's own name as 127.0.1.1, so this checks for loopback. An
   * address from {@code --bind} is taken as it is, since a proxy on the machine may carry its
   * traffic.
   *
   * @throws IOException if the name has no address, or only one from which a seed is out of reach
   */
  static InetAddress of(String host, @Nullable String bind, List<String> seeds) throws IOException {
    if (bind != null) {
      return find(bind, "--bind");
    }
    var own = find(host, "--host");
    if (own.isLoopbackAddress()) {
      var onLoopback =
          "--host %s is the loopback address %s on this machine"
              .formatted(host, own.getHostAddress());
      for (var seed : seeds) {
        if (isOnAnotherMachine(Address.parse(seed).host())) {
          throw new IOException(
              "%s, so this node cannot reach its seed %s. %s".formatted(onLoopback, seed, REMEDY));
        }
      }
      if (!host.equals("localhost") && NetUtil.createByteArrayFromIpAddressString(host) == null) {
        LOG.warn("{}, so no other machine can reach this node. {}", onLoopback, REMEDY);
      }
    }
    return own;
  }

  private static InetAddress find(String name, String option) throws IOException {
    try {
      return InetAddress.getByName(name);
    } catch (UnknownHostException e) {
      throw new IOException(
          "Cannot find the address of '%s'. Check %s.".formatted(name, option), e);
    }
  }

  private static boolean isOnAnotherMachine(String name) throws SocketException {
    try {
      for (var address : InetAddress.getAllByName(name)) {
        if (address.isLoopbackAddress()
            || address.isAnyLocalAddress()
            || NetworkInterface.getByInetAddress(address) != null) {
          return false;
        }
      }
      return true;
    } catch (UnknownHostException _) {
      return false; // The name may appear later. If it does not, the node warns of that.
    }
  }
}
