package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The token store knows of a group's last move, which old disks do not. */
class LastMoveTest {
  private Script s = new Script(3, Settings.TINY);

  static void formerMembersReturnOnOldDisks(Script s) {
    formerMembersReturnOnOldDisks(s, true);
  }

  private static void formerMembersReturnOnOldDisks(Script s, boolean theyReachTheStore) {
    var first = List.of(s.a, s.b, s.c);
    var old = first.stream().map(server -> server.disk.image()).toList();
    var ended = moveToAde(s);
    assertThat(s.runUntil(ended::get, 1000)).isTrue();
    assertThat(s.write(s.a)).isTrue();

    s.connect("ABC");
    if (!theyReachTheStore) {
      s.store.reachable = false;
    }
    first.forEach(server -> server.stop(MemoryDisk::crash));
    s.runFor(10);
    first.forEach(server -> server.replaceMachine(old.get(first.indexOf(server))));
    s.writeOn("ABC");
  }

  private static AtomicBoolean moveToAde(Script s) {
    s.d.open(false);
    s.e.open(false);
    s.a.hashMachine.log.moveTo(Script.names("ADE"));
    s.expectWhole("ADE");
    var ended = new AtomicBoolean();
    s.a.hashMachine.log.confirmMove(() -> ended.set(true));
    return ended;
  }

  @Test
  void formerMembersSayWhyTheyWaitAndThePresentOnesGoOn() {
    formerMembersReturnOnOldDisks(s);
    assertThat(reasons()).contains("from before the group's last move");

    s.connectAll();
    s.expectWhole("ADE");
    assertThat(s.writeOn("ADE")).isTrue();
    assertThat(s.failures).isEmpty();
  }

  @Test
  void theyAlsoWaitIfTheyAreCutOffFromTheStore() {
    formerMembersReturnOnOldDisks(s, false);
    assertThat(s.failures).isEmpty();
  }

  @Test
  void andIfThereIsNoStore() {
    s = Script.withoutStore(3);
    formerMembersReturnOnOldDisks(s);
    assertThat(s.failures).isEmpty();
    assertThat(reasons()).contains("no token store", "fermata unsafe-trust-disk");
  }

  @Test
  void aMoveEndsOnlyOnceTheStoreHasIt() {
    s.store.reachable = false;
    var ended = moveToAde(s);
    assertThat(s.writeOn("ADE")).isTrue();
    assertThat(ended).isFalse();

    s.store.reachable = true;
    assertThat(s.runUntil(ended::get, 2000)).isTrue();
  }

  @Test
  void afterAPowerCutOfAllTheGroupWaitsForTheStoreAndSaysSo() {
    s.store.reachable = false;
    cutPowerOf("ABC");
    assertThat(s.writeOn("ABC")).isFalse();
    assertThat(s.awaitsTheLastMove()).isTrue();

    s.store.reachable = true;
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void aStoreMayBeSlowerThanAnElection() {
    s.runUntil(moveToAde(s)::get, 1000);
    s.store.maxDelayMillis = 6000;
    for (int cuts = 0; cuts < 5; cuts++) {
      cutPowerOf("ADE");
      assertThat(s.writeOn("ADE")).isTrue();
    }
    assertThat(s.failures).isEmpty();
  }

  @Test
  void anOperatorAcceptsTheLossOnlyOnce() {
    formerMembersReturnOnOldDisks(s);
    s.a.hashMachine.log.trustDisk();
    assertThat(s.runUntil(s.a::leads, 8000)).isTrue();
    s.runFor(8000);

    cutPowerOf("ABC");
    s.runFor(8000);
    assertThat(s.leaders()).hasSize(1);
  }

  private void cutPowerOf(String names) {
    Script.names(names).forEach(name -> s.server(name).restart(MemoryDisk::cutPower));
  }

  private String reasons() {
    return List.of(s.a, s.b, s.c).toString();
  }

  /** A pair would need the store too, so a drop would only keep the third from standing in. */
  @Test
  void noVoterIsDroppedWhileTheStoreIsAway() {
    s.store.reachable = false;
    s.c.stop(MemoryDisk::crash);
    s.noteDown(s.a, s.c);
    cutPowerOf("B");
    s.c.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }
}
