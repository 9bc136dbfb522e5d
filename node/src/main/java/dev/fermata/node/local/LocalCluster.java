package dev.fermata.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Log;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.PrivateFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The nodes that one folder's {@code cluster.json} lists, each a detached process. Failures are
 * thrown as an {@link IllegalStateException} whose message is meant for the user.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration TRUST_PATIENCE = Duration.ofSeconds(5);

  /** A node ends within 30 s of its last once call. One that is killed sooner loses that call. */
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(40);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int LOG_LINES_SHOWN = 5;

  private final Path dir;
  private final Probe probe;

  /** The processes that this object started and expects to be running, by node id. */
  private final Map<String, Process> started = new ConcurrentHashMap<>();

  private volatile ClusterFile clusterFile;

  private LocalCluster(Path dir, ClusterFile clusterFile) {
    this.dir = dir;
    this.clusterFile = clusterFile;
    this.probe = new Probe(authority());
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(ClusterFile.fileIn(dir));
  }

  /** Whether the folder's cluster has been bootstrapped. */
  public static boolean isFoundedIn(Path dir) {
    return existsIn(dir) && ClusterFile.read(dir).id() != null;
  }

  public static LocalCluster open(Path dir) {
    return new LocalCluster(dir, ClusterFile.read(dir));
  }

  /**
   * Bootstraps the planned cluster if its folder has none, and otherwise starts the nodes that are
   * down. Returns once every shard has a leader.
   */
  public static LocalCluster up(Plan plan) {
    return up(plan, cluster -> cluster.probe.bootstrap(cluster.clusterFile));
  }

  /**
   * Like {@link #up(Plan)}, but the given function bootstraps the empty nodes and returns the id.
   */
  public static LocalCluster up(Plan plan, Function<LocalCluster, String> bootstrapper) {
    var cluster = existsIn(plan.dir()) ? open(plan.dir()) : create(plan);
    cluster.convertCommands(plan);
    boolean bootstrapping = cluster.clusterFile.id() == null;
    try {
      cluster.startThoseDown();
      if (bootstrapping) {
        cluster.bootstrap(bootstrapper);
      }
      cluster.awaitLeadersOrARequestForTrust();
      return cluster;
    } catch (RuntimeException failure) {
      if (bootstrapping) {
        cluster.close();
      }
      throw failure;
    }
  }

  private static LocalCluster create(Plan plan) {
    plan.check();
    var dir = plan.dir().toAbsolutePath().normalize();
    var clusterFile = new Layout(plan, dir).clusterFile();
    for (var member : clusterFile.nodes()) {
      Ports.requireFree(member);
      var files = Path.of(member.data()).toFile().list();
      if (files != null && files.length > 0) {
        throw new IllegalStateException(
            "%s holds data, but %s has no cluster.json. Put that file back, or use an empty folder."
                .formatted(member.data(), dir));
      }
    }
    try {
      PrivateFolders.create(dir);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot make the folder " + dir + ": " + e, e);
    }
    if (plan.tls()) {
      plan.hosts().forEach(host -> Layout.authorityIn(dir).certify(host, Authority.NODE_LIFETIME));
    }
    var provided = TokenStores.provide(clusterFile, dir);
    provided.write(dir);
    return new LocalCluster(dir, provided);
  }

  private void convertCommands(Plan plan) {
    if (clusterFile.format() >= Formats.NEWEST) {
      return;
    }
    if (clusterFile.format() < Formats.OLDEST
        && members().stream().anyMatch(member -> isRunning(member.id()))) {
      throw new IllegalStateException(
          "An earlier release of Fermata runs in %s. To upgrade it, first stop all its nodes: ./fermata down --dir %s"
              .formatted(dir, dir));
    }
    clusterFile = TokenStores.provide(Layout.convert(clusterFile, plan), dir);
    clusterFile.write(dir);
  }

  private void startThoseDown() {
    var down = members().stream().filter(member -> !adopt(member)).toList();
    down.forEach(Ports::requireFree);
    down.forEach(this::launch);
  }

  /** Returns whether the node is running, and records its pid, which a manual restart changes. */
  private boolean adopt(Member member) {
    var process = processesOf(member).stream().findFirst();
    process.ifPresent(running -> note(member.withPid(running.pid())));
    return process.isPresent();
  }

  private void launch(Member member) {
    var process = Processes.start(member);
    started.put(member.id(), process);
    note(member.withPid(process.pid()));
  }

  private synchronized void note(Member member) {
    clusterFile = clusterFile.with(member);
    clusterFile.write(dir);
  }

  private synchronized void bootstrap(Function<LocalCluster, String> bootstrapper) {
    awaitAll(probe::whyNotLive);
    clusterFile = clusterFile.withClusterId(bootstrapper.apply(this));
    clusterFile.write(dir);
  }

  public List<Member> members() {
    return clusterFile.nodes();
  }

  public Member member(String id) {
    return members().stream()
        .filter(member -> member.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The cluster has no node " + id + "."));
  }

  public List<String> urls() {
    return members().stream().map(Member::http).toList();
  }

  /** Returns the authority that issues this cluster's tokens, if the cluster is secured. */
  public Optional<Authority> authority() {
    return Optional.of(Layout.authorityIn(dir)).filter(_ -> members().getFirst().isSecured());
  }

  public boolean isRunning(String id) {
    return !processesOf(member(id)).isEmpty();
  }

  /** Returns once every node that is running sees a leader for every shard. */
  public void awaitLeaders() {
    awaitAll(probe::whyNoLeader);
  }

  /** A replica may ask for an operator for a moment, while its peers redeem their tokens. */
  private void awaitLeadersOrARequestForTrust() {
    awaitAll(
        member -> {
          var why = probe.whyNoLeader(member);
          if (asksForTrust(why).isEmpty()) {
            return why;
          }
          var request = await(TRUST_PATIENCE, () -> asksForTrust(probe.whyNoLeader(member)));
          if (request.isPresent()) {
            throw new IllegalStateException("The nodes are running, but " + request.get());
          }
          return why;
        });
  }

  private static Optional<String> asksForTrust(Optional<String> whyNoLeader) {
    return whyNoLeader.filter(why -> why.contains(Log.Report.OPERATOR_DECIDES));
  }

  private void awaitAll(Function<Member, Optional<String>> whyNot) {
    for (var member : members()) {
      if (started.containsKey(member.id()) || isRunning(member.id())) {
        var why = await(START_TIMEOUT, () -> whyNot.apply(member).map(this::unlessOneHasEnded));
        if (why.isPresent()) {
          throw new IllegalStateException(
              "After %d s, %s. The logs are in %s."
                  .formatted(START_TIMEOUT.toSeconds(), why.get(), dir));
        }
      }
    }
  }

  private String unlessOneHasEnded(String reason) {
    started.forEach(
        (id, process) -> {
          if (!process.isAlive() && started.remove(id, process)) {
            throw new IllegalStateException(
                id + " has stopped. Its log ends:\n" + tail(member(id)));
          }
        });
    return reason;
  }

  private static String tail(Member member) {
    try {
      var lines = new String(Files.readAllBytes(Path.of(member.log())), UTF_8).lines().toList();
      return lines.stream()
          .skip(Math.max(0, lines.size() - LOG_LINES_SHOWN))
          .collect(joining("\n"));
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Starts a node unless it is running, and returns without waiting for it. */
  public void restart(String id) {
    if (!adopt(member(id))) {
      launch(member(id));
    }
  }

  /** Starts one more node, set up like the others, and returns without waiting for it to join. */
  public synchronized Member add(String host) {
    var id = "n" + (members().size() + 1);
    var newcomer = members().getFirst().twin(id, host, Ports.findFree(2));
    authority()
        .filter(authority -> !Files.exists(authority.folderOf(host)))
        .ifPresent(authority -> authority.certify(host, Authority.NODE_LIFETIME));
    clusterFile = clusterFile.plus(newcomer);
    launch(newcomer);
    return member(id);
  }

  /** Sends SIGKILL, and returns once the process has ended. */
  public void kill(String id) {
    destroy(untrack(Stream.of(member(id))));
  }

  /** Sends SIGTERM, on which the node transfers leadership. Returns once the process has ended. */
  public void stop(String id) {
    terminate(untrack(Stream.of(member(id))));
  }

  /** Sends SIGSTOP. */
  public void pause(String id) {
    processesOf(member(id)).forEach(process -> Processes.signal(process, "STOP"));
  }

  /** Sends SIGCONT. */
  public void resume(String id) {
    processesOf(member(id)).forEach(process -> Processes.signal(process, "CONT"));
  }

  /** Stops every node, keeps their data, and says how many were running. */
  public int down() {
    var processes = untrack(members().stream());
    terminate(processes);
    return processes.size();
  }

  /** Kills every node, and keeps their data. */
  @Override
  public void close() {
    destroy(untrack(members().stream()));
  }

  private List<ProcessHandle> processesOf(Member member) {
    var own = started.get(member.id());
    return own != null && own.isAlive() ? List.of(own.toHandle()) : Processes.of(member);
  }

  /** Stops expecting these members to run, and returns their processes. */
  private List<ProcessHandle> untrack(Stream<Member> members) {
    return members
        .flatMap(
            member -> {
              var processes = processesOf(member);
              started.remove(member.id());
              return processes.stream();
            })
        .toList();
  }

  private static void terminate(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroy);
    // A paused process would not act on SIGTERM.
    processes.forEach(process -> Processes.signal(process, "CONT"));
    if (awaitEnd(processes, STOP_TIMEOUT).isPresent()) {
      destroy(processes);
    }
  }

  private static void destroy(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    var survivor = awaitEnd(processes, KILL_TIMEOUT);
    if (survivor.isPresent()) {
      throw new IllegalStateException("Process " + survivor.get() + " does not end on SIGKILL.");
    }
  }

  private static Optional<ProcessHandle> awaitEnd(List<ProcessHandle> processes, Duration timeout) {
    return await(timeout, () -> processes.stream().filter(p -> !Processes.hasEnded(p)).findAny());
  }

  /** Polls until {@code obstacle} is empty or the timeout passes, and returns its last value. */
  private static <T> Optional<T> await(Duration timeout, Supplier<Optional<T>> obstacle) {
    long deadline = System.nanoTime() + timeout.toNanos();
    var last = obstacle.get();
    while (last.isPresent() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      last = obstacle.get();
    }
    return last;
  }
}
