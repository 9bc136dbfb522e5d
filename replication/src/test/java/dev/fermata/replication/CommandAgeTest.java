package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.Test;

/** A new leader knows how old the last command is, as long as some replica has been running. */
class CommandAgeTest {
  private final Script s = new Script(3, Settings.TINY);
  private long writtenAt;

  @Test
  void thoughItHasCopiedItsState() {
    for (int i = 0; i < 60; i++) {
      s.a.hashMachine.write(i, 200);
      write();
    }
    s.runFor(5000);
    s.c.restart(MemoryDisk::wipe);
    s.expectWhole("ABC");
    assertThat(s.figure("COPY_FINISHED")).isPositive();

    handOverToC();
    expectTheAgeAt(s.c);
  }

  @Test
  void thoughItHasRestarted() {
    write();
    s.runFor(5000);
    s.c.restart(MemoryDisk::crash);
    s.runFor(1000);

    handOverToC();
    expectTheAgeAt(s.c);
  }

  @Test
  void thoughTheCommandHasWaitedForAMajority() {
    s.connect("A");
    write();
    s.runFor(20_000);

    s.connect("AB");
    assertThat(s.runUntil(s.a::leads, 5000)).isTrue();
    expectTheAgeAt(s.a);
  }

  @Test
  void andTheReplicasDoNotTalkItUp() {
    write();
    s.runFor(600_000);
    handOverToC();
    expectTheAgeAt(s.c);
  }

  private void write() {
    writtenAt = s.scheduler.millis();
    s.write(s.a);
  }

  private void handOverToC() {
    s.runFor(500);
    s.leaders().forEach(leader -> leader.hashMachine.log.handOver("C"));
    assertThat(s.runUntil(s.c::leads, 1000)).isTrue();
  }

  private void expectTheAgeAt(Server leader) {
    long age = s.scheduler.millis() - writtenAt;
    assertThat(leader.hashMachine.log.quietMillis()).isBetween(age - 50, age);
  }
}
