package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open-loop purchases and reads, whose clients ask again a second after each refusal until they are
 * served. That is the kind of client which turns a stall into a collapse.
 */
public final class SteadyTrade {
  /**
   * The shape of the traffic.
   *
   * @param keys how many items there are, and how many buyers
   * @param reads for each purchase
   */
  public record Mix(int keys, int suppliers, int reads) {}

  /**
   * What the requests that began in some time met.
   *
   * @param p99Millis of their whole time, less what the approver took
   */
  public record Sample(long refusals, long p99Millis, long maxMillis) {}

  private static final long APPROVAL_MILLIS = 1_000;
  private static final long QUOTE_MILLIS = 20;
  private static final long RETRY_MILLIS = 1_000;
  private static final ByteString TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class));

  private static final class Visit {
    final long beganAt;
    long millis = Long.MAX_VALUE;

    Visit(long beganAt) {
      this.beganAt = beganAt;
    }
  }

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Mix mix;
  private final List<Visit> visits = new ArrayList<>();
  private final List<Long> refusedAt = new ArrayList<>();
  private long open;

  public SteadyTrade(World world, Clients clients, Mix mix) {
    this.world = world;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    this.mix = mix;
  }

  /** Services that say yes to everything. */
  public static CallTransport services(Loop loop) {
    return (post, then) -> {
      var answer =
          switch (post.service()) {
            case "supplier" -> Map.of("ref", "r", "amount", 100, "terms", "");
            case "credit" -> Map.of("ref", "r", "ok", true);
            default -> Map.of("ref", "r", "approved", true);
          };
      long millis = post.service().equals("approver") ? APPROVAL_MILLIS : QUOTE_MILLIS;
      loop.after(millis, () -> then.accept(new CallTransport.Responded(200, canonical(answer))));
    };
  }

  /** Deploys the program, and fills the space. */
  public void open() {
    var urls = Map.of("supplier", "http://s", "credit", "http://s", "approver", "http://s");
    clients.<Admin.Deployed>expectSuccess(
        "a deploy", (lane, then) -> lane.admin().deploy(TIDEWELL, urls, then), _ -> {});
    var puts =
        IntStream.range(0, mix.keys)
            .boxed()
            .flatMap(
                key ->
                    Stream.of("stock", "escrow")
                        .map(
                            name ->
                                Map.of(
                                    "channel",
                                    name,
                                    "key",
                                    "k" + key,
                                    "tuple",
                                    Map.of(),
                                    "count",
                                    Market.PLENTY)))
            .toList();
    var body = canonical(Map.of("put", puts));
    clients.<Status>expectSuccess(
        "the opening",
        (lane, then) -> lane.clientService().transact("opening", body, then),
        _ -> {});
  }

  /** Sets the arrivals of the time to come, at so many purchases a second. */
  public void offer(double rate, long millis) {
    double gapMicros = 1e6 / (rate * (1 + mix.reads));
    for (double at = 0; at < millis * 1_000; at += random.random().nextExponential() * gapMicros) {
      world.scheduler.afterMicros(
          (long) at, random.between(0, mix.reads) == 0 ? this::buy : this::read);
    }
  }

  /** How many requests have not been served. */
  public long unserved() {
    return open;
  }

  public Sample between(long fromMillis, long toMillis) {
    long[] times =
        visits.stream()
            .filter(visit -> visit.beganAt >= fromMillis && visit.beganAt < toMillis)
            .mapToLong(visit -> visit.millis)
            .sorted()
            .toArray();
    long refusals = refusedAt.stream().filter(at -> at >= fromMillis && at < toMillis).count();
    return new Sample(refusals, times[times.length * 99 / 100], times[times.length - 1]);
  }

  private void buy() {
    var id = "purchase-" + visits.size();
    var visit = begin();
    var line = new Purchase.Line(key(), 1, 100);
    var input = canonical(Purchase.of(key(), List.of(line), Purchase.suppliers(mix.suppliers, 0)));
    this.<Status>persist(
        (lane, then) -> lane.clientService().start(id, Purchase.TYPE, input, "", then),
        _ -> await(id, visit));
  }

  private void await(String id, Visit visit) {
    this.<Status>persist(
        (lane, then) -> lane.clientService().status(id, 60_000, then),
        status -> {
          if (!status.hasEnding()) {
            await(id, visit);
          } else if (status.getEnding().getCommitted()) {
            end(visit, APPROVAL_MILLIS);
          } else {
            world.fail(
                Check.HONEST_ANSWERS, id + " was aborted: " + status.getEnding().getReason());
          }
        });
  }

  private void read() {
    var visit = begin();
    var queries =
        Stream.of("stock", "escrow")
            .map(
                name ->
                    Query.newBuilder()
                        .setPattern(Patterns.any(Limits.channel(name, key())))
                        .build())
            .toList();
    this.<Snapshots.Reading>persist(
        (lane, then) -> lane.clientService().read(queries, 10, null, then), _ -> end(visit, 0));
  }

  private <T> void persist(Clients.Request<T> request, Consumer<T> then) {
    clients.ask(
        request,
        outcome -> {
          if (outcome instanceof Outcome.Done<T>(var value)) {
            then.accept(value);
          } else {
            refusedAt.add(world.scheduler.millis());
            world.scheduler.after(RETRY_MILLIS, () -> persist(request, then));
          }
        });
  }

  private Visit begin() {
    open++;
    visits.add(new Visit(world.scheduler.millis()));
    return visits.getLast();
  }

  private void end(Visit visit, long outsideMillis) {
    open--;
    visit.millis = world.scheduler.millis() - visit.beganAt - outsideMillis;
  }

  /** Low numbers are far more likely. */
  private String key() {
    return "k" + Math.min(random.scale(1, mix.keys + 1L) - 1, mix.keys - 1L);
  }

  private static ByteString canonical(Object value) {
    return ByteString.copyFromUtf8(Json.canonical(Json.write(value)));
  }
}
