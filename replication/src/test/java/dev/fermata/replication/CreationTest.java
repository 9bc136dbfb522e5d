package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A group whose replicas are all created on disk before any of them runs. */
class CreationTest {
  private final World world =
      new World(1, 3, 0, Settings.TINY) {
        @Override
        void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
          scheduler.after(1, deliver);
        }
      };

  @Test
  void twoOfThreeBeginTheGroupAfterACrash() {
    create(world.server("A"), 7, MemoryDisk::crash);
    create(world.server("B"), 7, MemoryDisk::crash);
    assertThat(electsWith(7)).isTrue();
  }

  /** Another machine may have created B's replica for version 7, and committed with C. */
  @Test
  void aReplicaOfAnEarlierChoiceOfMembersDoesNotCount() {
    create(world.server("A"), 7, MemoryDisk::crash);
    create(world.server("B"), 6, MemoryDisk::crash);
    assertThat(electsWith(7)).isFalse();
  }

  @Test
  void aBlankReplicaDoesNotCountAfterAReboot() {
    create(world.server("A"), 7, MemoryDisk::crash);
    create(world.server("B"), 7, MemoryDisk::cutPower);
    assertThat(electsWith(7)).isFalse();
  }

  private void create(Server server, long version, Consumer<MemoryDisk> fate) {
    server.holdsGroup = false;
    server.start(false);
    server.create(version);
    world.runFor(500);
    server.stop(fate);
  }

  /** Starts A and B, and says whether one of them is elected without C. */
  private boolean electsWith(long version) {
    world.bootstrapVersion = version;
    for (Server server : world.servers.subList(0, 2)) {
      server.start(false);
      server.open(false);
    }
    world.runFor(5_000);
    assertThat(world.failures).isEmpty();
    return !world.leaders().isEmpty();
  }
}
