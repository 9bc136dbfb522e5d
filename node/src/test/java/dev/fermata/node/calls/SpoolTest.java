package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  private static final ByteString ANSWER = ByteString.copyFromUtf8("x".repeat(32 << 10));

  @Test
  void manySmallAnswersLeaveTheLogItsRoom(@TempDir Path folder) throws IOException {
    long diskBytes = 100L * ANSWER.size();
    var free = new AtomicLong(diskBytes);
    var spool = new Spool(folder, new AnswerRoom(free::get));
    var first = spool.newEntry();
    first.append(ANSWER);

    assertThatThrownBy(
            () -> {
              for (int i = 1; i < 100; i++) {
                free.set(diskBytes - spool.fileBytes());
                spool.newEntry().append(ANSWER);
              }
            })
        .hasMessageContaining("nearly full");
    assertThat(spool.fileBytes()).isBetween(diskBytes / 2, diskBytes / 2 + ANSWER.size());

    assertThat(first.read()).isEqualTo(ANSWER);
    first.delete();
    var next = spool.newEntry();
    next.append(ANSWER);
    assertThat(next.read()).isEqualTo(ANSWER);
  }
}
