package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The token store knows of a group's last move, which old disks do not. */
class LastMoveTest {
  private final Script s = new Script(3, Settings.TINY);

  static void formerMembersReturnOnOldDisks(Script s) {
    formerMembersReturnOnOldDisks(s, () -> {});
  }

  private static void formerMembersReturnOnOldDisks(Script s, Runnable beforeEachStart) {
    s.addStore();
    moveAndReturnOn(s, disksOfAbc(s), beforeEachStart);
  }

  private static List<MemoryDisk.Image> disksOfAbc(Script s) {
    return List.of(s.a.disk.image(), s.b.disk.image(), s.c.disk.image());
  }

  private static void moveAndReturnOn(
      Script s, List<MemoryDisk.Image> old, Runnable beforeEachStart) {
    var first = List.of(s.a, s.b, s.c);
    var ended = moveToAde(s);
    assertThat(s.runUntil(ended::get, 1000)).isTrue();
    assertThat(s.write(s.a)).isTrue();

    s.connect("ABC");
    first.forEach(server -> server.stop(MemoryDisk::crash));
    s.runFor(10);
    for (Server server : first) {
      beforeEachStart.run();
      server.replaceMachine(old.get(first.indexOf(server)));
    }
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
    formerMembersReturnOnOldDisks(s, () -> s.store.reachable = false);
    assertThat(s.failures).isEmpty();
  }

  @Test
  void orFindItsBareMountPoint() {
    formerMembersReturnOnOldDisks(s, () -> s.store.mounted = false);
    assertThat(s.failures).isEmpty();
    assertThat(reasons()).contains("not mounted");
  }

  @Test
  void orEachFindsItsOwnOnADiskFromBeforeTheStoreWasSet() {
    var old = disksOfAbc(s);
    s.addStore();
    moveAndReturnOn(s, old, () -> s.store = new SlowStore(s));
    assertThat(s.failures).isEmpty();
    assertThat(reasons()).contains("not mounted");
  }

  @Test
  void aBlankNodeDoesNotMakeItTheirStore() {
    orFindItsBareMountPoint();
    s.c.restart(MemoryDisk::wipe);
    assertThat(s.writeOn("ABC")).isFalse();
    assertThat(s.failures).isEmpty();
  }

  @Test
  void noMoveEndsInABareMountPoint() {
    s.addStore();
    s.store.mounted = false;
    var ended = moveToAde(s);
    assertThat(s.runUntil(ended::get, 5000)).isFalse();

    s.store.mounted = true;
    assertThat(s.runUntil(ended::get, 5000)).isTrue();
  }

  @Test
  void aFirstStoreMayComeWithAPowerCutOfAll() {
    s.store = new SlowStore(s);
    cutPowerOf("ABC");
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void eachNodeMayFirstHaveSeenABareMountPoint() {
    for (Server server : List.of(s.a, s.b, s.c)) {
      s.store = new SlowStore(s);
      server.restart(MemoryDisk::crash);
    }
    assertThat(s.writeOn("ABC")).isTrue();
    aFirstStoreMayComeWithAPowerCutOfAll();
  }

  @Test
  void aLostStoreIsReplacedAfterAStartWithoutIt() {
    s.addStore();
    s.store = null;
    cutPowerOf("ABC");
    assertThat(s.writeOn("ABC")).isTrue();
    aFirstStoreMayComeWithAPowerCutOfAll();
  }

  @Test
  void aMoveEndsOnlyOnceTheStoreHasIt() {
    s.addStore();
    s.store.reachable = false;
    var ended = moveToAde(s);
    assertThat(s.writeOn("ADE")).isTrue();
    assertThat(ended).isFalse();

    s.store.reachable = true;
    assertThat(s.runUntil(ended::get, 2000)).isTrue();
  }

  @Test
  void afterAPowerCutOfAllTheGroupWaitsForTheStoreAndSaysSo() {
    s.addStore();
    s.store.reachable = false;
    cutPowerOf("ABC");
    assertThat(s.writeOn("ABC")).isFalse();
    assertThat(s.awaitsTheLastMove()).isTrue();

    s.store.reachable = true;
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void aStoreMayBeSlowerThanAnElection() {
    s.addStore();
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
    s.addStore();
    s.store.reachable = false;
    s.c.stop(MemoryDisk::crash);
    s.dropAbsent(s.a, s.c);
    cutPowerOf("B");
    s.c.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }
}
