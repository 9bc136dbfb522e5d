package dev.fermata.node.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.Program;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WeighingTest {
  @Test
  void aJarsOwnBytesDoNotCountAsStaticData(@TempDir Path dir) throws IOException {
    var jar =
        Files.write(dir.resolve("large.jar"), Program.pack(List.of(Idle.class)).toByteArray());
    var noise = new byte[31 << 20];
    new Random(1).nextBytes(noise);
    try (var files = FileSystems.newFileSystem(jar)) {
      Files.write(files.getPath("noise.bin"), noise);
    }
    var load = SandboxRequest.newBuilder().setJar(ByteString.copyFrom(Files.readAllBytes(jar)));
    var response = new CompletableFuture<SandboxResponse>();

    try (var pool =
        new SandboxPool(new SandboxPool.Limits(1, 384, Duration.ofMinutes(1)), _ -> {})) {
      pool.forLane(Runnable::run)
          .open(true)
          .ask(load.setLoadOnly(true).build(), response::complete);

      assertThat(response.join().getLoaded()).as("%s", response.join()).isTrue();
    }
  }
}
