package dev.fermata.verification.driver;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.node.objects.StoreClients;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** A real S3 server for tests, on the loopback address: SeaweedFS, or MinIO. */
public final class S3Server implements AutoCloseable {
  /** With these system properties, the SDK looks nowhere else for credentials. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "aws.accessKeyId", "fermata",
          "aws.secretAccessKey", "only-for-tests",
          "aws.disableEc2Metadata", "true");

  /** What another JVM needs to use the server. */
  public static final List<String> JVM_FLAGS =
      PROPERTIES.entrySet().stream().map(property -> "-D" + property).toList();

  /** Above the ports of local clusters, and with the offset still below the ephemeral ones. */
  private static final int FIRST_PORT = 20_000;

  private static final int PORTS = 2_500;

  /** Each of its parts also listens this far above its port. */
  private static final int GRPC_OFFSET = 10_000;

  private final Process process;
  private final int port;

  public static boolean isInstalled() {
    return isOnThePath("weed");
  }

  public static boolean isMinioInstalled() {
    return isOnThePath("minio");
  }

  private static boolean isOnThePath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  /** Starts a server, gives this JVM its credentials, and returns once it takes writes. */
  public S3Server(Path folder) throws IOException {
    PROPERTIES.forEach(System::setProperty);
    var command =
        new ArrayList<>(
            List.of(
                "weed",
                "mini",
                "-dir=" + Files.createDirectories(folder),
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-webdav=false",
                "-admin.ui=false",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    var ports =
        ThreadLocalRandom.current()
            .ints(FIRST_PORT, FIRST_PORT + PORTS)
            .distinct()
            .filter(it -> isFree(it) && isFree(it + GRPC_OFFSET))
            .iterator();
    port = ports.nextInt();
    command.add("-s3.port=" + port);
    for (var part : List.of("master", "volume", "filer", "admin")) {
      command.add("-%s.port=%d".formatted(part, ports.nextInt()));
    }
    var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().put("AWS_ACCESS_KEY_ID", PROPERTIES.get("aws.accessKeyId"));
    builder.environment().put("AWS_SECRET_ACCESS_KEY", PROPERTIES.get("aws.secretAccessKey"));
    var log = folder.resolve("weed.log");
    process = builder.redirectOutput(log.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    var probe = StoreClients.open(url("probe"));
    Await.require("SeaweedFS, whose log is in " + folder, () -> takesWrites(probe));
  }

  private S3Server(Process process, int port) {
    this.process = process;
    this.port = port;
  }

  /** Like the constructor, but starts MinIO. */
  public static S3Server minio(Path folder) throws IOException {
    PROPERTIES.forEach(System::setProperty);
    Files.createDirectories(folder.resolve("data/bucket"));
    int port =
        ThreadLocalRandom.current()
            .ints(FIRST_PORT, FIRST_PORT + PORTS)
            .filter(S3Server::isFree)
            .findFirst()
            .orElseThrow();
    var builder =
        new ProcessBuilder(
                "minio", "server", "--certs-dir=certs", "--address=127.0.0.1:" + port, "data")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("minio.log").toFile());
    builder.environment().put("MINIO_ROOT_USER", PROPERTIES.get("aws.accessKeyId"));
    builder.environment().put("MINIO_ROOT_PASSWORD", PROPERTIES.get("aws.secretAccessKey"));
    builder.environment().putAll(Map.of("MINIO_BROWSER", "off", "MINIO_UPDATE", "off"));
    var server = new S3Server(builder.start(), port);
    Runtime.getRuntime().addShutdownHook(new Thread(server.process::destroyForcibly));
    var probe = StoreClients.open(server.url("probe"));
    Await.require("MinIO, whose log is in " + folder, () -> takesWrites(probe));
    return server;
  }

  public String url(String prefix) {
    return "s3://bucket/%s?region=us-east-1&endpoint=http://127.0.0.1:%d".formatted(prefix, port);
  }

  /** Makes it silent, with its connections open. */
  public void freeze() {
    Commands.run("sh", "-c", "kill -STOP " + process.pid());
  }

  public void thaw() {
    Commands.run("sh", "-c", "kill -CONT " + process.pid());
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A new server takes one write, and then none for some 15 s. */
  private static boolean takesWrites(ObjectStore store) {
    try {
      store.create("first-" + System.nanoTime(), new byte[1]);
      store.create("second-" + System.nanoTime(), new byte[1]);
      return true;
    } catch (ObjectStore.Unavailable _) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
