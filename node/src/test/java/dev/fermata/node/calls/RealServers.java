package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;

/** Debian's Squid, nginx and Apache, on loopback. */
final class RealServers implements AutoCloseable {
  private static final String APACHE = "/usr/sbin/apache2";

  private final Path folder;
  private final Map<Integer, Process> processes = new HashMap<>();
  private final Map<Integer, String[]> commands = new HashMap<>();

  RealServers(Path folder) throws IOException {
    // Both give up root's rights.
    this.folder =
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /**
   * Only it knows {@code bank.test}. It wants the user {@code ann} with the password {@code p@ss}.
   */
  int squid() throws IOException, InterruptedException {
    int port = freePort();
    Files.writeString(folder.resolve("hosts"), "127.0.0.1 bank.test\n");
    Files.writeString(folder.resolve("users"), "ann:" + openssl(folder, "passwd -apr1 p@ss"));
    var settings =
        """
        http_port 127.0.0.1:%1$d
        hosts_file %2$s/hosts
        dns_nameservers 127.0.0.1
        visible_hostname proxy.test
        auth_param basic program /usr/lib/squid/basic_ncsa_auth %2$s/users
        acl known proxy_auth REQUIRED
        acl bank dstdomain -n bank.test
        http_access allow known bank
        http_access deny all
        cache deny all
        access_log none
        cache_log /dev/null
        netdb_filename none
        pid_filename none
        pinger_enable off
        shutdown_lifetime 0 seconds
        """;
    var file = Files.writeString(folder.resolve("squid.conf"), settings.formatted(port, folder));
    start(port, "/usr/sbin/squid", "-N", "-n", "test" + port, "-f", file.toString());
    return port;
  }

  /** Starts one {@code server} with these directives, in which {@code ADDRESS} is its own. */
  int nginx(String directives) throws IOException, InterruptedException {
    int port = freePort();
    var settings =
        """
        daemon off; user root; pid %1$d.pid; events {}
        http {
          access_log off; log_format workflows $http_fermata_workflow;
          client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t;
          uwsgi_temp_path t; scgi_temp_path t;
          server { %2$s }
        }
        """
            .formatted(
                port,
                directives.replace("ADDRESS", "127.0.0.1:" + port).replace("PORT", "" + port));
    var file = Files.writeString(folder.resolve(port + ".conf"), settings);
    start(port, "/usr/sbin/nginx", "-e", "stderr", "-p", folder.toString(), "-c", file.toString());
    return port;
  }

  /** It answers and logs as {@link #apache} does. */
  int loggingNginx(String scheme) throws IOException, InterruptedException {
    return nginx(
        "listen ADDRESS %s; access_log PORT.served workflows; return 200 '{}';"
            .formatted(scheme.equals("h2c") ? "http2" : ""));
  }

  /**
   * Starts Apache with its built-in defaults. It answers with the file {@code pay}, and logs each
   * request's workflow in {@code PORT.served}.
   */
  int apache() throws IOException, InterruptedException {
    int port = freePort();
    Files.writeString(folder.resolve("pay"), "{}");
    var settings =
        """
        LoadModule mpm_event_module /usr/lib/apache2/modules/mod_mpm_event.so
        LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
        LoadModule http2_module /usr/lib/apache2/modules/mod_http2.so
        ServerName bank.test
        Listen 127.0.0.1:%1$d
        Protocols h2c http/1.1
        User nobody
        Group nogroup
        DefaultRuntimeDir %2$s
        PidFile %1$d.pid
        ErrorLog %1$d.errors
        DocumentRoot %2$s
        CustomLog %1$d.served "%%{Fermata-Workflow}i"
        """
            .formatted(port, folder);
    var file = Files.writeString(folder.resolve(port + ".conf"), settings);
    // It signals its whole process group when it stops.
    assumeTrue(Files.isExecutable(Path.of(APACHE)), APACHE + " is not installed");
    start(
        port,
        "/usr/bin/setsid",
        APACHE,
        "-DFOREGROUND",
        "-d",
        folder.toString(),
        "-f",
        file.toString());
    return port;
  }

  void signal(int port, String signal) throws IOException, InterruptedException {
    var command = "kill -%s %d".formatted(signal, processes.get(port).pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  void stop(int port, String signal) throws IOException, InterruptedException {
    signal(port, signal);
    processes.get(port).waitFor();
  }

  void startAgain(int port) throws IOException, InterruptedException {
    start(port, commands.get(port));
  }

  static String openssl(Path folder, String arguments) throws IOException, InterruptedException {
    var command = new ProcessBuilder(("openssl " + arguments).split(" ", -1));
    var process = command.directory(folder.toFile()).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private void start(int port, String... command) throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(Path.of(command[0])), command[0] + " is not installed");
    var log = folder.resolve(port + ".log");
    var process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    processes.put(port, process);
    commands.put(port, command);
    while (!isListening(port)) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(50);
    }
  }

  private static boolean isListening(int port) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroy);
    processes.values().forEach(process -> process.onExit().join());
  }
}
