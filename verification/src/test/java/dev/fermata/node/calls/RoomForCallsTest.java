package dev.fermata.node.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.node.loop.Threads;
import dev.fermata.verification.known.KnownBug;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The manual asks for 1 MiB of free disk for each call in flight. All calls of a shard leave from
 * one lane. Nothing is written here, and the verdict does not depend on the size of the disk.
 */
class RoomForCallsTest {
  @TempDir Path folder;

  @Test
  void eachFreeMebibyteHasRoomForACall() throws Exception {
    assertThatOneLaneFindsRoom(1);
  }

  @Test
  @KnownBug(number = 3656, failsWith = "calls that found room")
  void alsoOnANodeWithFourLanes() throws Exception {
    assertThatOneLaneFindsRoom(4);
  }

  /** It asks for only half of those calls, since other programs may fill the disk meanwhile. */
  private void assertThatOneLaneFindsRoom(int lanes) throws Exception {
    try (var threads = new Threads(1, Throwable::printStackTrace)) {
      var gate =
          new AnswerGate(
              threads.loops().getFirst(),
              new MemoryBudget(Long.MAX_VALUE),
              new Spool(folder, lanes),
              new ArrivedAnswers());
      long calls = (folder.toFile().getUsableSpace() >> 20) / 2;

      long reserved =
          LongStream.range(0, calls).filter(_ -> gate.newBuffer("bank").reserve()).count();

      assertThat(reserved).as("calls that found room").isEqualTo(calls);
    }
  }
}
