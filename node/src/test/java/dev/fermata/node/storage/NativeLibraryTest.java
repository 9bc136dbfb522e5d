package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibraryTest {
  static final class Crashing {
    private Crashing() {}

    public static void main(String[] args) throws IOException {
      NativeLibrary.load();
      var _ = LZ4Factory.nativeInstance().fastCompressor().compress(new byte[100]);
      Runtime.getRuntime().halt(9);
    }
  }

  @Test
  void aCrashLeavesNoCopyAndAStartDeletesAnAbandonedOne(@TempDir Path temporary) throws Exception {
    var abandoned = Files.createDirectory(temporary.resolve("fermata-library-1"));
    Files.createFile(abandoned.resolve("librocksdbjni.so"));
    Files.setLastModifiedTime(abandoned, FileTime.fromMillis(0));
    var beingLoaded = Files.createDirectory(temporary.resolve("fermata-library-2"));

    var process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path"),
                Crashing.class.getName())
            .redirectErrorStream(true)
            .start();
    var output = process.inputReader().readAllAsString();

    assertThat(process.waitFor()).as(output).isEqualTo(9);
    assertThat(temporary.toFile().listFiles()).containsExactly(beingLoaded.toFile());
  }
}
