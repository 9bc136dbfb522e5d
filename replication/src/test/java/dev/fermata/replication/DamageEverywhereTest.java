package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.store.Keys;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of three replicas has one damaged value, and each value is whole on the other two. */
class DamageEverywhereTest {
  private static final List<Integer> DAMAGED = List.of(10, 30, 50);

  private final Script s = new Script(3, Settings.TINY, true);
  private final List<Server> all = List.of(s.a, s.b, s.c);

  DamageEverywhereTest() {
    for (int key = 0; key < 60; key++) {
      s.a.hashMachine.write(key, 40);
    }
    s.runFor(6000);
    for (int i = 0; i < 3; i++) {
      rot(all.get(i), DAMAGED.get(i));
    }
  }

  @AfterEach
  void nothingWentWrong() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allAreRepairedAfterAScrub(boolean underLoad) {
    if (underLoad) {
      keepWritingElsewhere();
    }
    all.forEach(server -> server.disk.scrub(false));
    expectRepaired(all);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soTheyAreIfCompactionsMeetTheDamageUnderLoad(boolean onAll) {
    s.links = (_, _, sent) -> !sent.hasChunk();
    keepWritingElsewhere();
    for (var server : all) {
      s.runFor(700);
      server.disk.scrub(onAll || server != s.c);
    }
    s.runFor(700);
    s.connectAll();
    expectRepaired(all);
  }

  @Test
  void twoRepairEachOtherWhileTheThirdIsDown() {
    s.c.stop(MemoryDisk::crash);
    keepWritingElsewhere();
    s.b.disk.scrub(false);
    expectRepaired(List.of(s.a, s.b));
    s.c.start(false);
    s.runFor(100);
    s.c.disk.scrub(false);
    expectRepaired(all);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allAreRepairedThoughEachHasFailedAReadAtAnotherIndex(boolean restart) {
    s.links = (_, _, sent) -> !sent.hasChunk();
    keepWritingElsewhere();
    for (int i = 0; i < 3; i++) {
      failALeadersRead();
    }
    if (restart) {
      all.forEach(server -> server.restart(MemoryDisk::crash));
      s.runFor(100);
      all.forEach(server -> server.disk.scrub(false));
    }
    s.connectAll();
    expectRepaired(all);
  }

  /** A replica that applied such a write by itself would fail, and stay behind for good. */
  @Test
  void soTheyAreIfTheNextLeaderUsesWhatTheLastCouldNotRead() {
    s.links = (_, _, sent) -> !sent.hasChunk();
    keepWritingElsewhere();
    for (int i = 0; i < 2; i++) {
      int key = failALeadersRead();
      awaitLeader().hashMachine.write(key + 1, 8);
      s.runFor(1000);
    }
    failALeadersRead();
    s.connectAll();
    expectRepaired(all);
  }

  @Test
  void chunksFromAnotherIndexAreNotMixedIn() {
    s.connect("AB", "AC");
    s.c.stop(MemoryDisk::crash);
    s.a.hashMachine.write(20, 8);
    s.a.hashMachine.write(40, 8);
    s.runFor(3000);
    s.links = (from, to, sent) -> (from != s.c && to != s.c) || sent.hasFetch() || sent.hasChunk();
    s.c.start(false);
    rot(s.b, 10);
    s.b.disk.scrub(false);
    s.runFor(30_000);
    assertThat(s.figure("COPY_FINISHED")).as("copies with a value from an old state").isZero();

    s.connectAll();
    expectRepaired(all);
  }

  private static void rot(Server server, int key) {
    byte[] own = HashMachine.key(key);
    int prefix = Keys.head(0).length;
    server.disk.rotState((at, _) -> Arrays.equals(at, prefix, at.length, own, 0, own.length));
  }

  /** Returns the key that could not be read. */
  private int failALeadersRead() {
    Server leader = awaitLeader();
    s.runFor(500);
    int key = DAMAGED.get(all.indexOf(leader));
    assertThat(leader.hashMachine.lookUp(key)).isFalse();
    assertThat(s.runUntil(() -> !leader.leads(), 1000)).isTrue();
    return key;
  }

  private Server awaitLeader() {
    assertThat(s.runUntil(() -> !s.leaders().isEmpty(), 30_000)).isTrue();
    return s.leaders().getFirst();
  }

  private void keepWritingElsewhere() {
    s.leaders().forEach(leader -> leader.hashMachine.write(70 + s.random.nextInt(20), 8));
    s.scheduler.after(10, this::keepWritingElsewhere);
  }

  /** Writes then read every key, so a wrong value would show in the replicas' hashes. */
  private void expectRepaired(List<Server> servers) {
    assertThat(s.runUntil(() -> servers.stream().noneMatch(it -> it.disk.hasRot()), 60_000))
        .as("all damage is repaired")
        .isTrue();
    s.runFor(2000);
    if (servers.equals(all)) {
      for (var server : all) {
        Server leader = awaitLeader();
        leader.hashMachine.log.handOver(server.name);
        s.runFor(1000);
        for (int key = 0; key < 60; key++) {
          awaitLeader().hashMachine.write(key, 40);
        }
        s.runFor(10);
      }
      s.runFor(1000);
      s.expectWhole("ABC");
    }
  }
}
