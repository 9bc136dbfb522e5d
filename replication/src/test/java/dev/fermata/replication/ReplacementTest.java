package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second voter is lost for good while a first is being replaced. */
class ReplacementTest {
  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aBlankServerUnderItsNameRepairsTheGroup(String name) {
    var s = new Script(3, Settings.TINY);
    s.c.stop(MemoryDisk::wipe);
    s.d.open(false);
    s.keepWriting(10);
    s.keepMovingTo("ABD");
    assertThat(s.runUntil(() -> s.b.report().voters().size() == 2, 30_000)).isTrue();

    s.server(name).stop(MemoryDisk::wipe);
    assertThat(s.writeOn("ABD")).as("a write with one voter of two").isFalse();

    s.server(name).start(false);
    assertThat(s.writeOn("ABD")).isTrue();
    s.expectWhole("ABD");
    assertThat(s.failures).isEmpty();
  }
}
