package dev.fermata.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrivateFoldersTest {
  @TempDir private Path dir;

  @Test
  void aNewFolderIsPrivate() throws IOException {
    assertThat(modeOf(PrivateFolders.create(dir.resolve("a/b")))).isEqualTo("700");
  }

  @ParameterizedTest
  @CsvSource({"755, 700", "770, 700", "1777, 1777"})
  void anOpenFolderIsClosedUnlessItIsMeantToBeShared(String from, String to) throws IOException {
    Files.setAttribute(dir, "unix:mode", Integer.parseInt(from, 8));
    assertThat(modeOf(PrivateFolders.createOrRestrict(dir))).isEqualTo(to);
  }

  private static String modeOf(Path folder) throws IOException {
    return Integer.toOctalString((int) Files.getAttribute(folder, "unix:mode") & 0xFFF);
  }
}
