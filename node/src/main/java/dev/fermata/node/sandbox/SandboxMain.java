package dev.fermata.node.sandbox;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.sandbox.SandboxServer;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.node.loop.Environment;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.zip.ZipInputStream;

/** A sandbox process. It answers requests on its standard input, and ends with its node. */
public final class SandboxMain {
  /** The limit on a program's static data, which every node keeps while the program is loaded. */
  public static final long MAX_PROGRAM_BYTES = 64 << 20;

  private SandboxMain() {}

  /** The argument is a workflow's limit, in milliseconds of CPU time. */
  public static void main(String[] arguments) throws IOException {
    Environment.useRootLocaleAndUtc();
    // Exit with the parent. End of input would show that too, but is not read while a program runs.
    var _ = ProcessHandle.current().parent().map(node -> node.onExit().thenRun(SandboxMain::halt));
    var watchdog = Watchdog.inSandbox((_, _) -> halt());
    var server = new SandboxServer(watchdog.guard(), LoadResult::of, Long.parseLong(arguments[0]));
    var out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    for (SandboxRequest request;
        (request = SandboxRequest.parseDelimitedFrom(System.in)) != null; ) {
      var response = server.serve(request);
      (response.hasLoaded() ? weighed(response, request.getJar()) : response).writeDelimitedTo(out);
      out.flush();
    }
  }

  /** The JAR is in the heap too, packed and unpacked, but has limits of its own. */
  private static SandboxResponse weighed(SandboxResponse loaded, ByteString jar) {
    long jarBytes = jar.size() + unpackedBytes(jar);
    System.gc();
    var runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory() - jarBytes <= MAX_PROGRAM_BYTES) {
      return loaded;
    }
    var overrun =
        SandboxResponse.Overrun.newBuilder()
            .setMemory(true)
            .setLocation("its static fields")
            .setLimit((MAX_PROGRAM_BYTES >> 20) + " MiB");
    return SandboxResponse.newBuilder().setOverrun(overrun).build();
  }

  private static long unpackedBytes(ByteString jar) {
    long bytes = 0;
    try (var zip = new ZipInputStream(jar.newInput())) {
      while (bytes < ClassFiles.MAX_UNPACKED_BYTES && zip.getNextEntry() != null) {
        bytes += zip.skip(ClassFiles.MAX_UNPACKED_BYTES - bytes);
      }
      return bytes;
    } catch (IOException | IllegalArgumentException _) {
      return 0; // The loader has refused it.
    }
  }

  private static void halt() {
    Runtime.getRuntime().halt(1);
  }
}
