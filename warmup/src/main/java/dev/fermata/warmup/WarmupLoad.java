package dev.fermata.warmup;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.memory.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The warm-up's clients, which book tickets, and the services that the bookings call. */
final class WarmupLoad {
  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int PAGE_ROWS = 20;
  private static final long WAIT_MILLIS = 2_000;
  private static final String QUEUEING = "queueing-";
  private static final List<String> AGENTS = List.of("a", "b", "c");

  final WarmupCluster cluster;

  private final Scheduler time;
  private final RandomGenerator random;

  /** The consent calls that are held until {@link #releaseConsents}, by workflow. */
  private final Map<String, Post> queue = new LinkedHashMap<>();

  private int serial;

  WarmupLoad(Scheduler time, BiFunction<Loop, Logs, Logs> watch) {
    this.time = time;
    this.random = time.newRandom();
    this.cluster = new WarmupCluster(time, loop -> (post, then) -> serve(post, loop, then), watch);
  }

  void deploy() {
    var jar = Warmup.program();
    var services = Map.of(Warmup.SERVICE, "http://town.invalid");
    cluster.<Admin.Deployed>ask((lane, then) -> lane.admin().deploy(jar, services, then));
  }

  void supply(String channel, String key, long count) {
    var id = "supply-" + ++serial;
    var put = Map.of("channel", channel, "key", key, "tuple", Map.of(), "count", count);
    var body = Encoder.encode(Map.of("put", List.of(put)));
    cluster.<Status>ask((lane, then) -> lane.clientService().transact(id, body, then));
  }

  void book(String show, String patron) {
    start("booking-" + ++serial, show, patron, status -> follow(status.getWorkflow()));
  }

  /** Starts a booking that gets no consent until {@link #releaseConsents}. */
  void queue(String show, String patron) {
    start(QUEUEING + ++serial, show, patron, _ -> {});
  }

  void releaseConsents() {
    for (var call : queue.values()) {
      follow(call.workflow());
      reply(call, new BoxOffice.Consent(true));
    }
    queue.clear();
  }

  void read(String show, String patron) {
    var queries =
        Stream.of(Limits.channel("seats", show), Limits.channel("tickets", patron))
            .map(channel -> Query.newBuilder().setPattern(Patterns.any(channel)).build())
            .toList();
    cluster.<Snapshots.Reading>ask(
        (lane, then) -> lane.clientService().read(queries, PAGE_ROWS, null, then));
  }

  private void start(String id, String show, String patron, Consumer<Status> started) {
    var input = Encoder.encode(new BoxOffice.Booking(show, random.nextInt(1, 4), patron, AGENTS));
    cluster.ask((lane, then) -> lane.clientService().start(id, "book", input, "", then), started);
  }

  private void follow(String id) {
    cluster.<Status>ask(
        (lane, then) -> lane.clientService().status(id, WAIT_MILLIS, then),
        status -> {
          if (!status.hasEnding()) {
            follow(id);
          }
        });
  }

  private void serve(Post call, Loop caller, Consumer<CallTransport.Result> then) {
    var result = call.operation().equals("price") ? quote() : accept(call);
    caller.after(random.nextLong(1, 80), () -> then.accept(result));
  }

  private CallTransport.Result quote() {
    return switch (random.nextInt(60)) {
      case 0 -> new CallTransport.Broken("the line is dead");
      case 1 ->
          new CallTransport.Responded(
              ACCEPTED, ByteString.EMPTY); // Never answered, so it times out.
      default -> new CallTransport.Responded(OK, Encoder.encode(new BoxOffice.Price(900)));
    };
  }

  private CallTransport.Result accept(Post call) {
    if (call.workflow().startsWith(QUEUEING)) {
      queue.put(call.workflow(), call);
    } else {
      var consent = new BoxOffice.Consent(random.nextInt(20) > 0);
      time.after(random.nextLong(50, 700), () -> reply(call, consent));
    }
    return new CallTransport.Responded(ACCEPTED, ByteString.EMPTY);
  }

  private void reply(Post call, Record answer) {
    var body = Encoder.encode(answer);
    cluster.<Receipt>ask(
        (lane, then) -> lane.clientService().reply(call.replyToken(), OK, body, then));
  }
}
