package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No proof lets the old disks of former members serve: no token, no proxy and no mark. */
class FormerMembersTest {
  private final Script s = new Script(3, Settings.TINY);

  static void returnWithUnspentTokens(Script s) {
    var old = restartWithoutSpendingTokens(s, s.a, s.b, s.c);
    moveAway(s);
    s.a.replaceMachine(old.get(0));
    s.b.replaceMachine(old.get(1));
    s.c.replaceMachine(old.get(2));
    s.writeOn("ABC");
  }

  /** A's first machine has only hung, so it asked for the last move before there was one. */
  static void oldMachineMeetsBlankNodeAndProxy(Script s) {
    s.stopCleanly(s.c);
    s.store.stalls = "node-";
    s.a.slowness = Server.FROZEN;
    var hung = s.a;
    s.servers.set(0, new Server(s, "A"));
    s.server("A").replaceMachine(hung.disk.image());
    s.links = (from, to, _) -> from != hung && to != hung;
    s.c.start(false);
    s.expectWhole("ABC");
    s.store.stalls = "nothing";
    s.runFor(100);
    moveAway(s);

    s.servers.set(0, hung);
    hung.slowness = 1;
    s.b.moveTo(new MemoryDisk(s.scheduler.newRandom()));
    s.writeOn("ABC");
  }

  private static void returnToMachinesWithMarks(Script s) {
    var first = List.of(s.a, s.b, s.c);
    first.forEach(server -> server.stop(MemoryDisk::crash));
    var machines = first.stream().map(it -> it.replaceMachine(it.disk.image())).toList();
    s.expectWhole("ABC");
    moveAway(s);
    first.forEach(server -> server.moveTo(machines.get(first.indexOf(server))));
    s.writeOn("ABC");
  }

  /** Returns copies of the stopped disks, whose tokens stay valid in the store. */
  private static List<MemoryDisk.Image> restartWithoutSpendingTokens(Script s, Server... servers) {
    var stopped = List.of(servers);
    stopped.forEach(server -> server.stopCleanly(MemoryDisk::crash));
    s.runFor(4000);
    var copies = stopped.stream().map(server -> server.disk.image()).toList();
    s.store.stalls = "node-";
    stopped.forEach(server -> server.start(false));
    s.expectWhole("ABC");
    s.runFor(100);
    s.store.stalls = "nothing";
    return copies;
  }

  /** Moves the group to D, E and F, writes there, and turns the first members off. */
  private static void moveAway(Script s) {
    List.of(s.d, s.e, s.f).forEach(server -> server.open(false));
    s.keepMovingTo("DEF");
    s.expectWhole("DEF");
    var ended = new AtomicBoolean();
    s.leaders().stream()
        .filter(leader -> "DEF".contains(leader.name))
        .forEach(leader -> leader.hashMachine.log.confirmMove(() -> ended.set(true)));
    assertThat(s.runUntil(ended::get, 1000)).isTrue();
    assertThat(s.writeOn("DEF")).isTrue();
    Script.names("ABC").forEach(name -> s.server(name).stop(MemoryDisk::crash));
    s.runFor(10);
    s.connect("ABC", "DEF");
  }

  @Test
  void norInARandomWalkWhichFindsThemWithoutTheRule() {
    assertThat(failuresOfWalks(Settings.TINY)).isEmpty();
    assertThat(failuresOfWalks(Settings.TINY.without(Rule.PROOF_ASKS_FOR_THE_LAST_MOVE)))
        .anyMatch(it -> it.endsWith("lost write") || it.endsWith("stale read"));
  }

  private static List<String> failuresOfWalks(Settings settings) {
    return LongStream.range(0, Long.getLong("seeds", 20))
        .boxed()
        .flatMap(
            seed ->
                new DepartureWalk(seed, settings)
                    .run().stream().map(it -> "seed " + seed + ": " + it))
        .toList();
  }

  @Test
  void unspentTokensElectNobodyAndTheReplicasSayWhy() {
    returnWithUnspentTokens(s);
    assertThat(s.failures).isEmpty();
    assertThat(s.a.toString()).contains("from before the group's last move");
    assertThat(s.writeOn("DEF")).isTrue();
  }

  @Test
  void norDoAnOldDiskABlankNodeAndAProxy() {
    var old = restartWithoutSpendingTokens(s, s.a, s.b, s.c);
    moveAway(s);
    s.a.replaceMachine(old.getFirst());
    s.b.moveTo(new MemoryDisk(s.scheduler.newRandom()));
    assertThat(s.writeOn("ABC")).isFalse();
    assertThat(s.failures).isEmpty();
  }

  @Test
  void norDoTheMarksOfTheirFirstMachines() {
    returnToMachinesWithMarks(s);
    assertThat(s.failures).isEmpty();

    var careless = new Script(3, Settings.TINY.without(Rule.PROOF_ASKS_FOR_THE_LAST_MOVE));
    returnToMachinesWithMarks(careless);
    assertThat(careless.failures).contains("lost write");
  }

  @Test
  void anOperatorWhoAcceptsTheLossNeedsToTrustOnlyOneDisk() {
    returnWithUnspentTokens(s);
    List.of(s.d, s.e, s.f).forEach(server -> server.stop(MemoryDisk::crash));
    Stream.of(s.a, s.b, s.c)
        .max(Comparator.comparing(server -> server.hashMachine.count()))
        .orElseThrow()
        .hashMachine
        .log
        .trustDisk();
    assertThat(s.runUntil(() -> !s.leaders().isEmpty(), 8000)).isTrue();
  }

  @Test
  void aMemberThatSleptThroughTheEndOfAMoveStillHelpsToElect() {
    s.stopCleanly(s.c);
    assertThat(s.write(s.a)).isTrue();
    s.a.hashMachine.log.repeatLastMove();
    s.runFor(300);
    s.a.stop(MemoryDisk::crash);
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("BC")).isTrue();
    assertThat(s.failures).isEmpty();
  }

  @Test
  void restartedProcessesWaitForTheStoreAndSaySo() {
    s.store.reachable = false;
    List.of(s.a, s.b, s.c).forEach(server -> server.stop(MemoryDisk::crash));
    s.runFor(10);
    List.of(s.a, s.b, s.c).forEach(server -> server.start(false));
    assertThat(s.writeOn("ABC")).isFalse();
    assertThat(s.awaitsTheLastMove()).isTrue();

    s.store.reachable = true;
    assertThat(s.writeOn("ABC")).isTrue();
  }
}
