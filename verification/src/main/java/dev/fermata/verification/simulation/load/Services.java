package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Receipt;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every outside service. They answer at once or later, fail, drop requests, and write it all down.
 */
public final class Services {
  /** The supplier that never answers. */
  static final String MUTE = "mute";

  private static final int LATEST_ARRIVAL_MICROS = 2_000;

  /** No check can demand delivery in time from a service that might fail for ever. */
  private static final int MAX_NOTICE_FAILURES = 15;

  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int REJECTED = 400;
  private static final int THROTTLED = 429;
  private static final int FAILED = 503;

  private static final List<String> AFTER_COMMIT = List.of("notify", "file");
  private static final List<Event.Handling> FAILURES =
      List.of(Event.Handling.FAILED, Event.Handling.THROTTLED, Event.Handling.REJECTED);

  private final World world;
  private final SeededRandom random;
  final Participants participants;
  private final double faultRate;
  private final double deferralRate;
  private final long slowestMillis;
  private final Map<String, Function<CallTransport.Post, CallTransport.Result>> others =
      new HashMap<>();
  private final Set<String> keysSeen = new HashSet<>();
  private final Map<String, Integer> noticeAttempts = new HashMap<>();

  /** When the outage of each after-commit operation ends. It begins with the first request. */
  private final Map<String, Long> outageEnds = new HashMap<>();

  private final Set<Event.Call> deferred = new LinkedHashSet<>();
  private @Nullable Clients clients;
  private final Set<String> purged = new HashSet<>();

  /** The workflows that an operator has set out to resume since the restore. */
  private final Set<String> resumed = new HashSet<>();

  /** If the old cluster counts as lost earlier than it ends: the keys that had arrived by then. */
  private @Nullable Set<String> keysAtLoss;

  private long lostAt;

  private final List<Supplier<Runnable>> otherRecords = new ArrayList<>();
  private List<Runnable> returnsToLoss = List.of();

  private long forgottenBefore;
  private long refs;

  public Services(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
    this.faultRate = random.pick(List.of(0.0, 0.02, 0.08));
    this.deferralRate = random.pick(List.of(0.0, 0.3, 0.8));
    this.slowestMillis = random.scale(10, 4_000);
    this.participants = new Participants(world, this::clients);
  }

  /** Adds a service that keeps its own record, outside the history. */
  void add(String name, Function<CallTransport.Post, CallTransport.Result> service) {
    others.put(name, service);
  }

  /** At a promotion, such a record must forget what came after the old cluster counts as lost. */
  void addRecord(Supplier<Runnable> save) {
    otherRecords.add(save);
  }

  /** Deferred answers are posted the way that clients ask. */
  public void replyThrough(Clients clients) {
    this.clients = clients;
  }

  /** A request that has left arrives, even if its sender is dead by then. */
  public CallTransport seenFrom(Loop loop) {
    return (post, then) ->
        world.scheduler.afterMicros(
            random.between(500, LATEST_ARRIVAL_MICROS),
            () -> serve(post, (millis, result) -> loop.after(millis, () -> then.accept(result))));
  }

  private void serve(CallTransport.Post post, BiConsumer<Long, CallTransport.Result> respond) {
    if (Participants.serves(post)) {
      participants.serve(post, respond);
      return;
    }
    long millis = random.scale(1, random.chance(0.7) ? 10 : slowestMillis);
    if (random.chance(faultRate)) {
      world.reach(CoveragePoint.UNSENT_CALL);
      var refused = new CallTransport.Broken("connection refused", true);
      respond.accept(millis, random.chance(0.3) ? CallTransport.Broken.STALE : refused);
      return;
    }
    var other = others.get(post.service());
    if (other != null) {
      respond.accept(millis, other.apply(post));
      return;
    }
    var call = take(post, millis);
    world.record(call);
    if (!keysSeen.add(call.key())) {
      world.reach(CoveragePoint.REPEATED_CALL);
      boolean afterRestore = forgottenBefore > 0 && call.arrivedAt() > forgottenBefore;
      boolean onceDeed = post.once() && !post.operation().equals("ask-once");
      if (afterRestore && onceDeed && !resumed.contains(call.workflow())) {
        world.fail(
            Check.EXACT_BACKUP, "a restored workflow repeated the deed %s unasked".formatted(call));
      }
    }
    switch (call.handling()) {
      case ANSWERED -> respond.accept(millis, new CallTransport.Responded(OK, answerTo(call)));
      case FAILED -> respond.accept(millis, new CallTransport.Responded(FAILED, ByteString.EMPTY));
      case THROTTLED -> respond.accept(millis, throttling(call.value()));
      case REJECTED ->
          respond.accept(millis, new CallTransport.Responded(REJECTED, ByteString.EMPTY));
      case DROPPED -> respond.accept(millis, new CallTransport.Broken("dropped"));
      case IGNORED -> respond.accept(post.timeoutMillis(), new CallTransport.Broken("no response"));
      case DEFERRED -> {
        respond.accept(millis, new CallTransport.Responded(ACCEPTED, ByteString.EMPTY));
        clients().later("an answer", random.scale(1, slowestMillis), () -> reply(call));
      }
    }
  }

  private Event.Call take(CallTransport.Post post, long millis) {
    var body = post.body().toStringUtf8();
    var asked = Json.parse(body);
    var subject =
        asked.path("supplier").asText()
            + asked.path("round").asText()
            + asked.path("subject").asText();
    boolean isQuote = post.operation().equals("quote");
    var handling = handling(post, subject);
    long value = isQuote ? random.between(1, 20) : random.chance(faultRate) ? 0 : 1;
    return new Event.Call(
        post.workflow(),
        post.operation(),
        subject,
        post.idempotencyKey(),
        post.replyToken(),
        body.hashCode(),
        world.micros(),
        world.micros() + millis * 1_000,
        handling,
        asked.has("digest") ? asked.path("digest").asText() : "r" + ++refs,
        handling == Event.Handling.THROTTLED ? 1_000L * random.between(1, 3) : value);
  }

  private static CallTransport.Responded throttling(long millis) {
    var header =
        HttpHeader.newBuilder().setName("retry-after").setValue(Long.toString(millis / 1_000));
    return new CallTransport.Responded(THROTTLED, ByteString.EMPTY, List.of(header.build()));
  }

  private boolean isOut(String operation) {
    long now = world.scheduler.millis();
    return AFTER_COMMIT.contains(operation)
        && now < outageEnds.computeIfAbsent(operation, _ -> now + random.scale(1, 20_000));
  }

  /**
   * A few requests for quotes fail at every attempt. Independent failures would almost never use up
   * a call's attempts.
   */
  private boolean alwaysFails(CallTransport.Post post) {
    return post.operation().equals("quote")
        && Math.floorMod(post.idempotencyKey().hashCode(), 1_000) < 100 * faultRate;
  }

  private Event.Handling handling(CallTransport.Post post, String subject) {
    var operation = post.operation();
    if (subject.equals(MUTE)) {
      return Event.Handling.IGNORED;
    }
    if (operation.equals("withdraw")) {
      world.reach(CoveragePoint.CANCELLATION_NOTICE);
      var drawn =
          random.pick(
              List.of(Event.Handling.ANSWERED, Event.Handling.FAILED, Event.Handling.DROPPED));
      int attempt = noticeAttempts.merge(post.idempotencyKey(), 1, Integer::sum);
      return attempt > MAX_NOTICE_FAILURES ? Event.Handling.ANSWERED : drawn;
    }
    if (alwaysFails(post)) {
      return Event.Handling.FAILED;
    }
    if (isOut(operation)) {
      return random.chance(0.8) ? Event.Handling.FAILED : random.pick(FAILURES);
    }
    if (random.chance(2 * faultRate)) {
      return random.chance(0.6) ? Event.Handling.DROPPED : random.pick(FAILURES);
    }
    return random.chance(deferralRate) ? Event.Handling.DEFERRED : Event.Handling.ANSWERED;
  }

  /** A restored cluster may never have heard of a call, and a purged workflow has forgotten it. */
  private boolean mayBeUnknown(Event.Call call) {
    return call.arrivedAt() < forgottenBefore || purged.contains(call.workflow());
  }

  /**
   * Whether a service has set out to post the answer to a call of this workflow with side effects.
   */
  boolean hasPostedForADeedOf(String workflow) {
    return participants.hasPostedFor(workflow)
        || deferred.stream()
            .anyMatch(it -> it.workflow().equals(workflow) && !it.operation().startsWith("ask"));
  }

  void onResuming(String workflow) {
    resumed.add(workflow);
  }

  /** When the cluster was lost, for a promotion, or else 0. */
  public long lostAt() {
    return lostAt;
  }

  void onLoss() {
    lostAt = world.micros();
    keysAtLoss = Set.copyOf(keysSeen);
    participants.onLoss();
    returnsToLoss = otherRecords.stream().map(Supplier::get).toList();
  }

  void onReleased(String workflow) {
    purged.add(workflow);
  }

  /** From now on replies go to a cluster that was restored from a backup. */
  public void moveTo(Clients restored) {
    replyThrough(restored);
    resumed.clear();
    participants.onRestore();
    returnsToLoss.forEach(Runnable::run);
    if (keysAtLoss != null) {
      keysSeen.retainAll(keysAtLoss);
    }
    forgottenBefore = world.micros() + LATEST_ARRIVAL_MICROS;
  }

  /** A restored cluster may lack an answer that the old one had, so each is posted again. */
  void repeatReplies() {
    List.copyOf(deferred).forEach(this::reply);
  }

  private void reply(Event.Call call) {
    deferred.add(call);
    long sentAt = world.micros();
    clients()
        .<Receipt>retryUntilKnown(
            "the reply to " + call.workflow(),
            (lane, then) -> lane.clientService().reply(call.token(), OK, answerTo(call), then),
            outcome -> {
              if (outcome instanceof Outcome.Refused<Receipt>(var why, _)
                  && why != Outcome.Why.GONE
                  && !(why == Outcome.Why.NOT_FOUND && mayBeUnknown(call))) {
                world.fail(Check.HONEST_ANSWERS, "the reply to %s met %s".formatted(call, outcome));
              }
              boolean recorded = outcome instanceof Outcome.Done;
              if (!recorded) {
                world.reach(CoveragePoint.LATE_REPLY);
              }
              world.record(
                  new Event.Reply(
                      call.workflow(), call.key(), call.ref(), sentAt, world.micros(), recorded));
            });
  }

  /**
   * One form does for all operations, since a program ignores the fields that it has no use for.
   */
  private static ByteString answerTo(Event.Call call) {
    boolean yes = call.value() != 0;
    var answer = Json.object().put("ref", call.ref()).put("amount", call.value());
    // A response may be handed over at the start of its millisecond, and a reply may overtake it.
    boolean atOnce = call.handling() == Event.Handling.ANSWERED;
    answer.put("madeAt", atOnce ? call.answeredAt() - 1_000 : call.arrivedAt());
    return ByteString.copyFromUtf8(Json.write(answer.put("ok", yes).put("approved", yes)));
  }

  private Clients clients() {
    return Objects.requireNonNull(clients, "no workflow runs before there are clients");
  }
}
