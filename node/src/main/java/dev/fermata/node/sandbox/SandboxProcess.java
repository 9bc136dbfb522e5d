package dev.fermata.node.sandbox;

import com.google.protobuf.ByteString;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One child JVM, started when it is first needed and again after it has ended. */
final class SandboxProcess {
  /** The child enforces the CPU limit itself. It is killed if it exceeds the limit by this much. */
  private static final Duration GRACE = Duration.ofSeconds(15);

  private static final Path NICE = Path.of("/usr/bin/nice");

  /**
   * Where cores are short, a sandbox gets about a tenth of what a lane gets. A lane that waits for
   * a core delays every client, and is taken for dead. A sandbox's limits count only CPU time.
   */
  private static final String NICENESS = "10";

  private final SandboxPool.Limits limits;
  private volatile @Nullable Process process;

  /** The child's CPU time at which it is killed. Null between requests. */
  private volatile @Nullable Duration killAt;

  /** The last child that was killed for its CPU time. */
  private volatile @Nullable Process overdue;

  private ByteString loadedJar = ByteString.EMPTY;

  SandboxProcess(SandboxPool.Limits limits) {
    this.limits = limits;
  }

  /** Blocks until the child answers or ends. */
  SandboxResponse ask(SandboxRequest request) {
    try {
      var child = process;
      if (child == null || !child.isAlive()) {
        loadedJar = ByteString.EMPTY;
        process = child = start(!request.getLoadOnly());
      }
      killAt = cpuOf(child).plus(limits.cpu()).plus(GRACE);
      withoutKnownJar(request).writeDelimitedTo(child.getOutputStream());
      child.getOutputStream().flush();
      var response = SandboxResponse.parseDelimitedFrom(child.getInputStream());
      if (response == null) {
        return crashed("the process ended without an answer");
      }
      if (response.hasOverrun()) {
        stop(); // The stop may have damaged that JVM, and what a sandbox says is final.
      }
      return response;
    } catch (IOException e) {
      return crashed(String.valueOf(e.getMessage()));
    } finally {
      killAt = null;
    }
  }

  /** Any thread may call this. */
  void killIfOverdue() {
    var child = process;
    var limit = killAt;
    if (child != null && limit != null && cpuOf(child).compareTo(limit) > 0) {
      overdue = child;
      child.destroyForcibly();
    }
  }

  /** Returns once the child has ended. */
  void stop() {
    var child = process;
    process = null;
    if (child != null) {
      child.destroyForcibly().onExit().join();
    }
  }

  private SandboxRequest withoutKnownJar(SandboxRequest request) {
    if (request.getJar().equals(loadedJar)) {
      return request.toBuilder().clearJar().build();
    }
    if (!request.getJar().isEmpty()) {
      loadedJar = request.getJar();
    }
    return request;
  }

  /** A crash is tried again. A kill for CPU time is not, since it would only happen again. */
  private SandboxResponse crashed(String why) {
    var killed = overdue;
    boolean wasOverdue = killed != null && killed.equals(process);
    stop();
    var response = SandboxResponse.newBuilder();
    if (!wasOverdue) {
      return response.setCrashed(why).build();
    }
    var limit = limits.cpu().toMillis() + " ms of CPU time";
    response.getOverrunBuilder().setLocation(Overrun.NOWHERE).setLimit(limit);
    return response.build();
  }

  /** The check of a JAR does not give way, since a deploy may be what ends an overload. */
  private Process start(boolean givesWay) throws IOException {
    var command = new ArrayList<String>();
    if (givesWay && Files.isExecutable(NICE)) {
      command.addAll(List.of(NICE.toString(), "-n", NICENESS));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(WatchdogFlags.ALL);
    command.addAll(
        List.of(
            "-Xmx" + limits.heapMebibytes() + "m",
            // Far more than a lane's, so that what fits there when compiled fits here uncompiled.
            "-Xss32m",
            "-XX:+UseSerialGC",
            // With that collector, a long loop would otherwise have no safepoint.
            "-XX:+UseCountedLoopSafepoints",
            "-XX:LoopStripMiningIter=1000",
            "-XX:ActiveProcessorCount=1",
            "-XX:-OmitStackTraceInFastThrow",
            "-XX:-UsePerfData",
            "--sun-misc-unsafe-memory-access=allow",
            // Standard output carries the answers.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            SandboxMain.class.getName(),
            Long.toString(limits.cpu().toMillis())));
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
    return builder.start();
  }

  private static Duration cpuOf(Process child) {
    return child.info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
