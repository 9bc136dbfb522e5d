package dev.fermata.node.process;

import dev.fermata.node.calls.CredentialsWatcher;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.gateway.AccessMode;
import dev.fermata.node.security.AuditLogs;
import dev.fermata.node.security.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's command-line options for security. */
final class SecurityOptions {
  /**
   * Keeps strangers from reading data and running code. It is off because it needs certificates,
   * and a trial on loopback should need no set-up. It cost between nothing and a tenth more CPU,
   * and 1 to 4 ms at the median. Turn it on wherever others can reach the node. See
   * journal/locking-the-doors.md and journal/earlier-performance-runs.md.
   */
  @Option(
      names = "--security",
      paramLabel = "DIR",
      description = "This host's folder from 'fermata certify'. Turns on TLS and tokens.")
  private @Nullable Path folder;

  /**
   * Saves the set-up and the cost of {@code --security} beyond loopback: up to a tenth of the CPU.
   * It is off because whoever can connect can then run code. Turn it on only in a network that
   * nobody else can reach. See journal/locking-the-doors.md.
   */
  @Option(
      names = "--insecure",
      description = "Listen beyond loopback with no security: whoever can connect can run code.")
  private boolean insecure;

  @Option(
      names = "--allow-host",
      paramLabel = "NAME[:PORT]",
      split = ",",
      description =
          "Without --security, a further name under which clients may ask this node, such as a proxy's.")
  private List<String> allowedHosts = new ArrayList<>();

  @Option(
      names = "--service-headers",
      paramLabel = "FILE",
      description =
          "Credentials for outside services: lines of 'BASE_URL NAME: VALUE', or with oauth, tls or sign after the URL. Changes need no restart.")
  private @Nullable Path serviceHeaders;

  @Option(
      names = "--audit-dir",
      paramLabel = "DIR",
      description = "Where admin actions and refused requests are recorded. Default: DATA/audit.")
  private @Nullable Path auditFolder;

  AuditLogs auditLogs(Path data) {
    return AuditLogs.in(auditFolder == null ? data.resolve("audit") : auditFolder);
  }

  String scheme() {
    return folder == null ? "http" : "https";
  }

  /** Chooses the access mode. An open port beyond loopback needs an explicit {@code --insecure}. */
  AccessMode accessMode(InetAddress own, String host) {
    if (folder != null) {
      if (insecure) {
        throw new IllegalArgumentException("Give either --security or --insecure, not both.");
      }
      return new AccessMode.Locked(load(folder, host));
    }
    if (!insecure && !own.isLoopbackAddress()) {
      throw new IllegalStateException(
          own.getHostAddress()
              + " is beyond loopback, and whoever can reach an open node can run code on it. Give"
              + " --security DIR, which 'fermata certify' makes, or else --insecure.");
    }
    return new AccessMode.Open(host, List.copyOf(allowedHosts));
  }

  /** Gives {@code everySecond} the task that follows the file's changes. */
  Supplier<ServiceCredentials> serviceCredentials(boolean hasPeers, Consumer<Runnable> everySecond)
      throws IOException {
    if (serviceHeaders == null) {
      return () -> ServiceCredentials.NONE;
    }
    var watcher = new CredentialsWatcher(serviceHeaders, hasPeers);
    everySecond.accept(watcher::poll);
    return watcher;
  }

  private static Security load(Path folder, String host) {
    var security = Security.load(folder);
    security.requireFor(host);
    return security;
  }
}
