package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.memory.Scheduler;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One group on one thread in virtual time, and the checks that hold at every moment. */
abstract class World {
  static final boolean TRACE = Boolean.getBoolean("trace");

  final Scheduler scheduler;
  final RandomGenerator random;
  Settings settings;
  final List<Server> servers = new ArrayList<>();
  final List<String> initialMembers;
  final Set<String> failures = new TreeSet<>();
  final Map<String, Long> figures = new TreeMap<>();
  long highestAcked;
  long highestSeen;
  long digest;
  long bootstrapVersion;

  /** Whether the machines built from now on let followers take diffs. */
  boolean savesAlike;

  /** Whether some servers may run a later release. */
  boolean mixesReleases;

  /** Where the processes started from now on keep their stop tokens, if anywhere. */
  SlowStore store;

  private final Map<Long, Long> hashAtCount = new HashMap<>();
  private final Map<Integer, Long> startOfLeader = new HashMap<>();
  private final Set<Long> termsLed = new HashSet<>();
  private final Map<String, Long> incarnations = new HashMap<>();
  private final Map<String, Integer> votes = new HashMap<>();
  private final TreeMap<Long, Integer> formatOfTerm = new TreeMap<>();
  private boolean broken;

  /** The servers are named A, B, C and so on, and the first {@code size} bootstrap the group. */
  World(long seed, int size, int spares, Settings settings) {
    scheduler = new Scheduler(seed);
    random = scheduler.newRandom();
    this.settings = settings;
    for (int i = 0; i < size + spares; i++) {
      servers.add(new Server(this, Character.toString('A' + i)));
    }
    initialMembers = servers.stream().limit(size).map(server -> server.name).toList();
    LibraryErrors.HANDLER.set(this::onError);
  }

  /** Delivers a message, or not. */
  abstract void carry(Server from, Server to, Envelope envelope, Runnable deliver);

  void onStopped(Server server) {}

  /** The machine that gets what this one sends to a node. */
  Server route(Server from, String to) {
    return server(to);
  }

  final long latestIncarnation(String node) {
    return incarnations.getOrDefault(node, 0L);
  }

  /** The latest term in which any machine of a node has granted a vote. */
  final int latestVote(String node) {
    return votes.getOrDefault(node, 0);
  }

  final Server server(String name) {
    return servers.get(name.charAt(0) - 'A');
  }

  final List<Server> leaders() {
    return servers.stream().filter(Server::leads).toList();
  }

  final void transmit(Server from, Server to, ByteString message) {
    Envelope envelope;
    try {
      envelope = Envelope.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
    digest = 31 * digest + message.hashCode() + scheduler.micros();
    count("messages");
    if (envelope.getVote().getGranted()) {
      votes.merge(from.name, envelope.getTerm(), Math::max);
    }
    envelope
        .getFences()
        .getLowestMap()
        .forEach((node, n) -> incarnations.merge(node, n, Math::max));
    if (envelope.hasFetch()) {
      count(envelope.getFetch().getNumber() == 0 ? "first fetches" : "later fetches");
    }
    if (envelope.hasAppend()
        && startOfLeader.computeIfAbsent(envelope.getTerm(), _ -> envelope.getStart())
            != envelope.getStart()) {
      fail("term led twice");
    }
    if (envelope.getIncarnation() > 0
        && envelope.getFences().getLowestOrDefault(from.name, 0) == envelope.getIncarnation()
        && from.durableIncarnation() < envelope.getIncarnation()) {
      fail("a replica's own fence left before its incarnation was durable");
    }
    if (TRACE) {
      String text =
          envelope.toString().replaceAll("(commands|chunk): .*", "").replaceAll("\\s+", " ");
      System.out.printf("%d %s>%s %s%n", scheduler.millis(), from.name, to.name, text);
    }
    carry(from, to, envelope, () -> to.receive(from, message));
  }

  final void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  final boolean runUntil(BooleanSupplier condition, long limitMillis) {
    try {
      return !broken && scheduler.runUntil(condition, limitMillis);
    } catch (RuntimeException | Error e) {
      broken = true;
      onError(e);
      return false;
    }
  }

  private void onError(Throwable error) {
    if (TRACE) {
      error.printStackTrace(System.out);
    }
    fail(error.getCause() == null ? error.toString() : error.getCause().toString());
  }

  final void onApplied(long count, long hash) {
    if (hashAtCount.computeIfAbsent(count, _ -> hash) != hash) {
      fail(count <= highestAcked ? "lost write" : "diverged");
    }
  }

  final void onAcked(long count) {
    count("writes");
    highestAcked = Math.max(highestAcked, count);
    highestSeen = Math.max(highestSeen, count);
  }

  final void onRead(long floor, long count) {
    count("reads");
    if (count < floor) {
      fail("stale read");
    }
    highestSeen = Math.max(highestSeen, count);
  }

  final void onLead(long term, int format) {
    formatOfTerm.put(term, format);
    var earlier = formatOfTerm.lowerEntry(term);
    if (earlier != null && earlier.getValue() > format) {
      fail("an earlier release led after a later one");
    }
    count("elections");
    if (!termsLed.add(term)) {
      fail("term led twice");
    }
  }

  final void count(String what) {
    figures.merge(what, 1L, Long::sum);
  }

  final long figure(String what) {
    return figures.getOrDefault(what, 0L);
  }

  final void fail(String what) {
    if (failures.add(what)) {
      trace("FAILED: " + what);
    }
  }

  final void trace(String what) {
    if (TRACE) {
      System.out.println(scheduler.millis() + " ## " + what);
      servers.forEach(server -> System.out.println("    ## " + server));
    }
  }

  /** Whether a replica says that a unanimous vote lacks only the token store's word. */
  boolean awaitsTheLastMove() {
    return servers.stream()
        .filter(server -> server.hashMachine != null)
        .anyMatch(server -> server.report().waitingFor().contains("the token store must say"));
  }

  /** Plays the operator of a group without a token store, who trusts sound disks when asked to. */
  final void trustWhenAsked(Predicate<Server> isSound) {
    servers.stream()
        .filter(server -> server.hashMachine != null && isSound.test(server))
        .filter(server -> server.report().waitingFor().contains("an operator must decide"))
        .forEach(server -> server.hashMachine.log.trustDisk());
  }
}
