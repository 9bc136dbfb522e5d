package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.replication.schema.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The folder of marks is in a place that all users share, so it is used only if it is private. */
@EnabledOnOs(OS.LINUX)
class MarksTest {
  private static final Mark MARK = Mark.newBuilder().setStart(1).setSerial(2).build();
  private static final int NOBODY = 65_534;

  @TempDir Path shared;
  @TempDir Path data;
  private Path folder;

  @BeforeEach
  void leaveAMark() throws IOException {
    Files.setAttribute(shared, "unix:mode", 01777);
    folder = shared.resolve("marks");
    var marks = Marks.open(folder, data);
    marks.claim("n1");
    marks.set(0, MARK);
  }

  @Test
  void aPrivateFolderKeepsMarks() {
    assertThat(Marks.open(folder, data).get(0)).isEqualTo(MARK);
  }

  @Test
  void theyServeOnlyTheNodeThatLeftThem() throws IOException {
    var marks = Marks.open(folder, data);
    marks.claim("n1");
    assertThat(marks.get(0)).isEqualTo(MARK);

    marks.claim("n2");
    assertThat(Marks.open(folder, data).get(0)).isNull();
  }

  @Test
  void thatNodeFindsItsLatestOnesWheneverItReturns() throws IOException {
    var marks = Marks.open(folder, data);
    marks.claim("n2");
    marks.set(1, MARK);
    marks.claim("n1");
    assertThat(marks.get(0)).isEqualTo(MARK);
    assertThat(marks.get(1)).isNull();

    Mark later = MARK.toBuilder().setSerial(3).build();
    marks.set(0, later);
    marks.claim("n2");
    marks.claim("n1");
    assertThat(marks.get(0)).isEqualTo(later);
  }

  @Test
  void aFolderThatOthersCanWriteIsNotUsed() throws IOException {
    Files.setAttribute(folder, "unix:mode", 0777);
    expectUnused();
  }

  @Test
  void anotherUsersFolderIsNotUsed() throws IOException {
    assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give it away");
    Files.setAttribute(folder, "unix:uid", NOBODY);
    expectUnused();
  }

  @Test
  void aLinkToAFolderIsNotFollowed() throws IOException {
    Files.createSymbolicLink(folder, Files.move(folder, data.resolve("elsewhere")));
    expectUnused();
  }

  @Test
  void aFolderThatOthersCanReplaceIsNotUsed() throws IOException {
    Files.setAttribute(shared, "unix:mode", 0777);
    expectUnused();
  }

  private void expectUnused() throws IOException {
    Path victim = Files.writeString(data.resolve("victim"), "private");
    try (var owners = Files.newDirectoryStream(folder, "*.owner")) {
      Path owner = owners.iterator().next();
      Files.delete(owner);
      Files.createSymbolicLink(owner, victim);
    }
    var marks = Marks.open(folder, data);
    marks.claim("n1");

    assertThat(victim).hasContent("private");
    assertThat(marks.get(0)).isNull();
  }
}
