package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Damage to the log's files brings back an entry that was never committed. Nobody may apply it. */
class ReplacedEntryTest {
  private final Script s = new Script(3, Settings.DEFAULT);

  /** Leaves A cut off, with a write that it alone has. */
  private Server electAnother() {
    s.connect("BC");
    s.write(s.a);
    assertThat(s.writeOn("BC")).isTrue();
    return s.b.leads() ? s.b : s.c;
  }

  @Test
  void aRestartDoesNotReplayIt() {
    var leader = electAnother();
    s.connectAll();
    s.write(leader);
    s.write(leader);
    s.write(leader);
    s.a.restart(MemoryDisk::loseReplacements);

    s.write(leader);
    s.expectWhole("ABC");
    assertThat(s.failures).isEmpty();
  }

  @Test
  void aLeaderDoesNotSendIt() {
    var before = s.c.disk.image();
    var leader = electAnother();
    s.connectAll();
    s.write(leader);
    s.runFor(90_000); // The state is flushed, so no restart reads that entry.
    s.a.restart(MemoryDisk::loseReplacements);
    while (!s.a.leads()) {
      s.leaders().forEach(it -> it.hashMachine.log.handOver("A"));
      s.runFor(1000);
    }

    s.c.restart(disk -> disk.restore(before));
    s.write(s.a);
    s.expectWhole("ABC");
    assertThat(s.failures).isEmpty();
  }
}
