package dev.fermata.verification.simulation.stories;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.programs.Duties;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What triggers owe over a minute or more: refused tuples wait, free copies expire, each tuple gets
 * its turn, and a pause forgets nothing and makes up for nothing. A node crashes between the parts.
 */
final class TriggerDuties implements Script {
  private static final ByteString PROGRAM = Program.pack(List.of(Duties.class));
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final int SLOW_BY_MILLIS = 30_000;
  private static final int REFUSED_TUPLES = 20;

  private record Entry(String name, Post post) {}

  private final World world;
  private final SeededRandom random;
  private final Site site;
  private final List<Entry> logbook = new ArrayList<>();
  private long commits;
  private long crashes;

  TriggerDuties(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
    var shape =
        new ClusterShape(
            3,
            3,
            0,
            random.between(1, 4),
            random.between(1, 2),
            true,
            false,
            new HomePolicy(RETENTION, RETENTION, false),
            ControlTimings.REBUILD_AFTER_MILLIS,
            ClusterShape.Theme.PLAIN);
    this.site = new Site(new SimulatedCluster(world, shape, this::serviceSeenFrom));
  }

  @Override
  public void run() {
    site.fleet().all().stream().skip(1).forEach(it -> it.jumpWallClock(SLOW_BY_MILLIS));
    site.found(PROGRAM, Map.of(Duties.SERVICE, "http://logbook"));
    List<Runnable> parts =
        List.of(
            this::refusedTuplesWait,
            this::freeCopiesExpire,
            this::theLastTupleGetsItsTurn,
            this::aPausedConsumerRemembers,
            this::theTimesOfAPauseNeverRun);
    for (var part : random.shuffled(parts)) {
      part.run();
      var victim = random.pick(site.fleet().all());
      victim.crash();
      victim.start();
      crashes++;
    }
  }

  private void refusedTuplesWait() {
    offerAndReserveOne("last", "2500-01-01T00:00:00Z", 1);
    putJob("charged", "charged");
    for (int i = 0; i < REFUSED_TUPLES; i++) {
      putJob("refused", "refused" + i);
    }
    long beganAt = world.scheduler.millis();
    consume("charged", "chargeAndGrab");
    consume("refused", "grab");
    site.pass(beganAt + WorkflowTimings.FAILED_MOVE_MILLIS / 2 - world.scheduler.millis());
    for (int i = -1; i < REFUSED_TUPLES; i++) {
      var name = i < 0 ? "charged" : "refused" + i;
      var attempts = distinct("grab", name, Post::workflow);
      // A move of the lead forgets which tuples without deeds were refused.
      if (attempts.isEmpty() || attempts.size() > (i < 0 ? 1 : 4)) {
        world.fail(
            Check.FAIR_TURNS, "in half a minute, %s had the attempts %s".formatted(name, attempts));
      }
    }
    site.delete("charged");
    site.delete("refused");
  }

  private void freeCopiesExpire() {
    int copies = random.between(2, 100);
    offerAndReserveOne("old", "1900-01-01T00:00:00Z", copies);
    site.define(
        "lapses", "{'kind': 'expiry', 'channel': 'offers', 'field': 'until', 'moveTo': 'lapsed'}");
    site.pass(15_000);
    long lapsed = site.copiesOn("lapsed");
    if (lapsed != copies - 1) {
      world.fail(
          Check.RESERVATIONS, "%d of %d free copies have expired".formatted(lapsed, copies - 1));
    }
    site.delete("lapses");
  }

  private void theLastTupleGetsItsTurn() {
    List.of("a1", "a2", "a3", "a4", "a5", "a6").forEach(name -> putJob("backlog", name));
    site.done("the last job", Site.put("last-job", "backlog", "z", "{'name': 'z'}", 1));
    consume("backlog", "breed");
    if (!world.runUntil(() -> !distinct("note", "z", Post::workflow).isEmpty(), 60_000)) {
      world.fail(Check.FAIR_TURNS, "a tuple behind a lasting backlog gets no turn");
    }
    site.delete("backlog");
  }

  private void aPausedConsumerRemembers() {
    putJob("slow", "slow");
    consume("slow", "chargeSlowly");
    site.await("a charge", () -> !distinct("charge", "slow", Post::workflow).isEmpty());
    var run = distinct("charge", "slow", Post::workflow).getFirst();
    site.<Status>done("a pause", (lane, then) -> lane.clientService().pause(run, then));
    // The next one can start only once this one is set aside.
    putJob("slow", "next");
    site.await("the next charge", () -> !distinct("charge", "next", Post::workflow).isEmpty());
    site.setPaused("slow", true);
    site.<Status>done("a cancel", (lane, then) -> lane.clientService().cancel(run, then));
    site.pass(3 * RETENTION.toMillis());
    site.setPaused("slow", false);
    site.await("a second attempt", () -> distinct("charge", "slow", Post::workflow).size() > 1);
    if (distinct("charge", "slow", Post::idempotencyKey).size() > 1) {
      world.fail(
          Check.ONE_DEED, "after its consumer's pause, a tuple is charged under another key");
    }
  }

  private void theTimesOfAPauseNeverRun() {
    site.define(
        "clock",
        "{'kind': 'schedule', 'type': 'note', 'cron': '* * * * * *', 'timeField': 'name', 'overlap': 'allow'}");
    site.setPaused("clock", true);
    var trueClock = world.scheduler.newLoop();
    long pausedAt = trueClock.wallMillis() + SLOW_BY_MILLIS;
    site.pass(random.between(10_000, 20_000));
    long resumedAt = trueClock.wallMillis() + SLOW_BY_MILLIS;
    site.clients().askOnly(List.of(site.fleet().all().getFirst()));
    site.setPaused("clock", false);
    site.clients().askOnly(List.of());
    site.await("a time after the pause", () -> timesRun().stream().anyMatch(it -> it > resumedAt));
    // A clock's reading is as old as its way was long.
    if (timesRun().stream().anyMatch(it -> it > pausedAt && it < resumedAt - 1_000)) {
      world.fail(
          Check.ONE_DEED,
          "a pause from %d to %d has run %s".formatted(pausedAt, resumedAt, timesRun()));
    }
    site.delete("clock");
  }

  private List<Long> timesRun() {
    return logbook.stream()
        .filter(it -> it.post.workflow().startsWith("clock@"))
        .map(it -> Instant.parse(it.name).toEpochMilli())
        .toList();
  }

  private void offerAndReserveOne(String key, String until, int copies) {
    site.done(
        "an offer", Site.put("t" + commits++, "offers", key, "{'until': '" + until + "'}", copies));
    site.done("a hoarder", Site.start(key, "hoard", "{'name': '" + key + "'}"));
    site.await("a reservation", () -> !distinct("hoarded", key, Post::workflow).isEmpty());
  }

  private void putJob(String channel, String name) {
    site.done("a job", Site.put("t" + commits++, channel, "", "{'name': '" + name + "'}", 1));
  }

  private void consume(String channel, String type) {
    int limit = channel.equals("slow") ? 1 : 4;
    site.define(
        channel,
        "{'kind': 'consumer', 'channel': '%s', 'type': '%s', 'limit': %d}"
            .formatted(channel, type, limit));
  }

  private List<String> distinct(String operation, String name, Function<Post, String> part) {
    return logbook.stream()
        .filter(it -> it.name.equals(name) && it.post.operation().equals(operation))
        .map(it -> part.apply(it.post))
        .distinct()
        .toList();
  }

  private CallTransport serviceSeenFrom(Loop loop) {
    return (post, then) -> {
      logbook.add(new Entry(Json.parse(post.body().toStringUtf8()).path("name").asText(), post));
      loop.after(
          random.scale(1, 200), () -> then.accept(new CallTransport.Responded(200, post.body())));
    };
  }

  @Override
  public ClusterShape shape() {
    return site.fleet().shape;
  }

  @Override
  public long commits() {
    return commits;
  }

  @Override
  public Map<Fault, Long> hits() {
    return Map.of(Fault.CRASH, crashes);
  }
}
