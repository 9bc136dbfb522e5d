package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A state whose copy takes two minutes, in a group that goes on writing, is copied just once. */
class LargeCopyTest {
  private final Script s = new Script(3, Settings.TINY);

  LargeCopyTest() {
    for (int key = 100; key < 2100; key++) {
      s.a.hashMachine.write(key, 4000);
      s.runFor(10);
    }
    s.runFor(5000);
    s.c.restart(MemoryDisk::wipe);
  }

  @AfterEach
  void oneCopyMakesItWhole() {
    assertThat(s.runUntil(s.c::isProven, 200_000)).isTrue();
    s.expectWhole("ABC");
    assertThat(s.figure("first fetches")).isEqualTo(1);
    assertThat(s.failures).isEmpty();
  }

  private void keepWriting() {
    s.leaders().forEach(leader -> leader.hashMachine.write(s.random.nextInt(60), 1000));
    s.scheduler.after(50, this::keepWriting);
  }

  @Test
  void thoughTheLogGrowsFarBeyondItsUsualLimit() {
    keepWriting();
  }

  @Test
  void thoughItsSourceLosesTheLeadAndStalls() {
    keepWriting();
    s.runFor(40_000);
    s.a.hashMachine.log.handOver("B");
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.runFor(20_000);
    s.connectAll();
  }
}
