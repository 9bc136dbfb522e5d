package dev.fermata.replication;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import java.util.Arrays;
import java.util.List;

/**
 * A world for one scripted scenario, with a millisecond between servers. It starts with A leading,
 * and usually has a token store.
 */
final class Script extends World {
  interface Links {
    boolean pass(Server from, Server to, Envelope envelope);
  }

  final Server a = server("A");
  final Server b = server("B");
  final Server c = server("C");
  final Server d = server("D");
  final Server e = server("E");
  final Server f = server("F");
  Links links = (_, _, _) -> true;

  /** Delivers the message that {@link #links} is looking at, for a script that holds one back. */
  Runnable delivery;

  Script(int size, Settings settings) {
    this(size, settings, false);
  }

  Script(int size, Settings settings, boolean savesAlike) {
    this(size, settings, savesAlike, 2000);
  }

  Script(int size, Settings settings, boolean savesAlike, long foundingMillis) {
    this(size, settings, savesAlike, foundingMillis, true);
  }

  private Script(
      int size, Settings settings, boolean savesAlike, long foundingMillis, boolean hasStore) {
    super(1, size, 6 - size, settings);
    store = hasStore ? new SlowStore(this) : null;
    this.savesAlike = savesAlike;
    for (Server server : servers) {
      server.holdsGroup = initialMembers.contains(server.name);
      server.start(true);
    }
    runFor(foundingMillis);
    if (!a.leads() || !write(a)) {
      fail("A does not lead");
    }
  }

  static Script withoutStore(int size) {
    return withoutStore(size, Settings.TINY);
  }

  static Script withoutStore(int size, Settings settings) {
    return new Script(size, settings, false, 2000, false);
  }

  /** Cuts every link but those within each of these sides, such as "AB". */
  void connect(String... sides) {
    links =
        (from, to, _) ->
            Arrays.stream(sides)
                .anyMatch(side -> side.contains(from.name) && side.contains(to.name));
  }

  void connectAll() {
    links = (_, _, _) -> true;
  }

  /** Stops a server as SIGTERM does, and waits until it is down. */
  void stopCleanly(Server server) {
    server.stopCleanly(MemoryDisk::crash);
    runUntil(() -> !server.isUp(), 4000);
  }

  /** Tells the leader that a voter is down, and waits until it has named the survivors. */
  void noteDown(Server leader, Server absent) {
    runFor(2000);
    for (int i = 0; i < 5; i++) {
      leader.hashMachine.log.noteDown(absent.name);
      runFor(100);
    }
  }

  /** Says whether the write was acknowledged. */
  boolean write(Server leader) {
    long before = figure("writes");
    if (leader.leads()) {
      leader.hashMachine.write(random.nextInt(60), 8);
    }
    runFor(300);
    return figure("writes") > before;
  }

  /** Waits for a leader on one side, and writes there. */
  boolean writeOn(String side) {
    runFor(8000);
    return leaders().stream().filter(leader -> side.contains(leader.name)).anyMatch(this::write);
  }

  /** From now on, writes to any leader at this interval. */
  void keepWriting(long gapMillis) {
    leaders().forEach(leader -> leader.hashMachine.write(random.nextInt(60), 8));
    scheduler.after(gapMillis, () -> keepWriting(gapMillis));
  }

  /** From now on, asks any leader for these voters. */
  void keepMovingTo(String voters) {
    leaders().forEach(leader -> leader.hashMachine.log.moveTo(names(voters)));
    scheduler.after(100, () -> keepMovingTo(voters));
  }

  /**
   * Demands that these are the voters, all proven and holding what has been acknowledged by now.
   */
  void expectWhole(String voters) {
    long goal = highestAcked;
    List<Server> members = names(voters).stream().map(this::server).toList();
    boolean whole =
        runUntil(
            () ->
                members.stream().anyMatch(Server::leads)
                    && members.stream().allMatch(s -> isWhole(s, goal, voters)),
            30_000);
    if (!whole) {
      fail("never whole again");
    }
  }

  private static boolean isWhole(Server server, long goal, String voters) {
    return server.isProven()
        && server.hashMachine.count() >= goal
        && server.report().voters().stream().sorted().toList().equals(names(voters));
  }

  static List<String> names(String servers) {
    return servers.chars().mapToObj(Character::toString).toList();
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    delivery = deliver;
    if (links.pass(from, to, envelope)) {
      scheduler.after(1, deliver);
    }
  }
}
