package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Counters.Counter;
import dev.fermata.verification.simulation.programs.Trades;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The services of {@link Trades}. They are slow and lose requests, and judge how each prepare ends.
 */
final class Participants {
  static final String TYPE = "trade";

  private static final long POLL_MILLIS = 100;
  private static final String NO = "";

  /**
   * @param ref that of its yes, or {@link #NO}
   */
  private record Prepare(Post post, String ref) {
    boolean isVote() {
      return !post.service().equals(Trades.ISSUER);
    }

    /** How the result of a run that has used it names it. */
    String name() {
      return isVote() ? post.service() + post.body().toStringUtf8() : ref;
    }
  }

  /** Both are by {@code Fermata-Call}. */
  private record Books(Map<String, Prepare> prepares, Map<String, Boolean> isConfirmed) {
    Books copy() {
      return new Books(new LinkedHashMap<>(prepares), new HashMap<>(isConfirmed));
    }
  }

  private final World world;
  private final SeededRandom random;
  private final Supplier<Clients> clients;
  private final double faultRate;
  private Books books = new Books(new LinkedHashMap<>(), new HashMap<>());
  private @Nullable Books atLoss;

  /**
   * The endings that the old cluster sent, if this one is from a backup and so may decide
   * otherwise.
   */
  private final Map<String, Boolean> overruled = new HashMap<>();

  private final Set<String> postedFor = new HashSet<>();
  private long refs;

  Participants(World world, Supplier<Clients> clients) {
    this.world = world;
    this.random = SeededRandom.of(world);
    this.clients = clients;
    this.faultRate = random.pick(List.of(0.0, 0.03, 0.1));
  }

  static boolean serves(Post post) {
    return post.service().equals(Trades.ISSUER) || Trades.LEDGERS.contains(post.service());
  }

  static WorkflowEffects judge(WorkflowEvidence ended) {
    var trade = Models.input(ended, Trades.Trade.class);
    if (!ended.outcome().committed()) {
      var reason = trade.regretted() ? "regretted" : "vetoed";
      return reason.equals(ended.outcome().reason())
          ? WorkflowEffects.NONE
          : ended.abortedWithoutReason();
    }
    long from = Models.result(ended, Trades.Traded.class).from();
    return WorkflowEffects.changing(
        List.of(
            Models.delta("counters", trade.key(), new Counter(from), -1),
            Models.delta("counters", trade.key(), new Counter(from + 1), 1)));
  }

  void serve(Post post, BiConsumer<Long, CallTransport.Result> respond) {
    if (post.operation().equals("probe")) {
      await(
          "the release of the votes of " + post.workflow(),
          () ->
              preparesOf(post.workflow()).stream().filter(Prepare::isVote).allMatch(this::hasEnded),
          () -> respond.accept(1L, new CallTransport.Responded(200, yes("none"))));
    } else if (random.chance(faultRate)) {
      respond.accept(random.scale(1, 100), passingTrouble(post));
    } else {
      boolean isHeldUp = random.chance(faultRate / 2);
      clients
          .get()
          .later(
              "a request to " + post.service(),
              isHeldUp ? random.between(500, 8_000) : random.scale(1, 60),
              () -> {
                var result = post.operation().contains("/") ? end(post) : prepare(post);
                respond.accept(
                    random.scale(1, 60),
                    random.chance(faultRate) ? new CallTransport.Broken("dropped") : result);
              });
    }
  }

  /** None of these needs an operator. */
  private CallTransport.Result passingTrouble(Post post) {
    if (random.chance(0.5)) {
      return status(503);
    }
    var busy = HttpHeader.newBuilder().setName("fermata-busy").setValue("true").build();
    return post.operation().contains("/")
        ? status(404)
        : new CallTransport.Responded(503, ByteString.EMPTY, List.of(busy));
  }

  /** Exactly what the run that committed has used must be confirmed. */
  void onEnded(String workflow, Event.Outcome outcome) {
    var used = new ArrayList<String>();
    if (outcome.result() != null) {
      var traded = Json.parse(outcome.result(), Trades.Traded.class);
      traded.refs().stream().filter(ref -> !ref.equals(NO)).forEach(used::add);
      traded.voters().forEach(it -> used.add(it + Json.write(Trades.entryFor(traded.from()))));
    } else if ("vetoed".equals(outcome.reason())) {
      world.reach(CoveragePoint.VETO);
      require(
          !overruled.isEmpty()
              || preparesOf(workflow).stream().anyMatch(it -> it.isVote() && it.ref.equals(NO)),
          workflow + " was vetoed by nobody");
    }
    await(
        "the endings of the prepares of " + workflow,
        () -> preparesOf(workflow).stream().allMatch(this::hasEnded),
        () ->
            whenDelivered(
                workflow,
                () -> {
                  var confirmed =
                      preparesOf(workflow).stream()
                          .filter(this::isConfirmed)
                          .map(Prepare::name)
                          .sorted()
                          .toList();
                  // A backup may have recorded the delivery of a confirm.
                  boolean agree =
                      overruled.isEmpty()
                          ? confirmed.equals(used.stream().sorted().toList())
                          : used.containsAll(confirmed);
                  require(
                      agree,
                      "%s has used %s, but confirmed %s".formatted(workflow, used, confirmed));
                }));
  }

  /** A promoted cluster must end all that has been prepared by now, and as the old one has. */
  void onLoss() {
    atLoss = books.copy();
  }

  /** Whether it has answered a prepare of this workflow with a 202, and posted its yes. */
  boolean hasPostedFor(String workflow) {
    return postedFor.contains(workflow);
  }

  void onRestore() {
    if (atLoss != null) {
      books = atLoss;
    } else {
      overruled.putAll(books.isConfirmed);
      books.isConfirmed.clear();
    }
  }

  private CallTransport.Result prepare(Post post) {
    if (Boolean.FALSE.equals(books.isConfirmed.get(post.call()))) {
      world.reach(CoveragePoint.PREPARE_AFTER_RELEASE);
      return status(410);
    }
    var ref =
        books.prepares.computeIfAbsent(
                post.call(), _ -> new Prepare(post, random.chance(0.1) ? NO : "y" + ++refs))
            .ref;
    if (ref.equals(NO)) {
      return status(422);
    } else if (random.chance(0.8)) {
      var mark = ByteString.copyFromUtf8(random.chance(0.1) ? "\uFEFF" : "");
      return new CallTransport.Responded(200, mark.concat(yes(ref)));
    }
    postedFor.add(post.workflow());
    clients
        .get()
        .<Receipt>retryUntilKnown(
            "the yes to " + post.workflow(),
            (lane, then) -> lane.clientService().reply(post.replyToken(), 200, yes(ref), then),
            _ -> {});
    return status(202);
  }

  private CallTransport.Result end(Post post) {
    boolean confirms = post.operation().endsWith("/confirm");
    var earlier = books.isConfirmed.putIfAbsent(post.call(), confirms);
    require(earlier == null || earlier == confirms, "it was confirmed and released: " + post);
    var prepare = books.prepares.get(post.call());
    var body = Json.parse(post.body().toStringUtf8());
    require(
        prepare == null
            || body.path("request").equals(Json.parse(prepare.post.body().toStringUtf8())),
        "it lacks the request of its prepare: " + post);
    if (confirms && earlier == null) {
      world.reach(CoveragePoint.CONFIRM);
      require(
          prepare != null
              && !prepare.ref.equals(NO)
              && prepare.ref.equals(body.at("/answer/ref").asText()),
          "it confirms no yes: " + post);
      withStatus(
          post.workflow(),
          status ->
              require(
                  status == null || status.getEnding().getCommitted(),
                  "it came before the decision: " + post));
    }
    return status(204);
  }

  private void whenDelivered(String workflow, Runnable then) {
    withStatus(
        workflow,
        status -> {
          if (status != null && status.hasAfterCommit()) {
            clients
                .get()
                .later(
                    "the endings of " + workflow, POLL_MILLIS, () -> whenDelivered(workflow, then));
          } else {
            then.run();
          }
        });
  }

  /** Gives null once it is purged. */
  private void withStatus(String workflow, Consumer<@Nullable Status> then) {
    clients
        .get()
        .<Status>retryUntilKnown(
            "the status of " + workflow,
            (lane, answered) -> lane.clientService().status(workflow, 0, answered),
            outcome ->
                then.accept(outcome instanceof Outcome.Done<Status>(var status) ? status : null));
  }

  private List<Prepare> preparesOf(String workflow) {
    return books.prepares.values().stream()
        .filter(it -> it.post.workflow().equals(workflow))
        .toList();
  }

  private boolean hasEnded(Prepare prepare) {
    return books.isConfirmed.containsKey(prepare.post.call())
        || overruled.containsKey(prepare.post.call());
  }

  private boolean isConfirmed(Prepare prepare) {
    return books.isConfirmed.getOrDefault(prepare.post.call(), false);
  }

  private void await(String what, BooleanSupplier condition, Runnable then) {
    if (condition.getAsBoolean()) {
      then.run();
    } else {
      clients.get().later(what, POLL_MILLIS, () -> await(what, condition, then));
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      world.fail(Check.ONE_ENDING, otherwise);
    }
  }

  private static ByteString yes(String ref) {
    return ByteString.copyFromUtf8(Json.write(new Trades.Yes(ref)));
  }

  private static CallTransport.Result status(int status) {
    return new CallTransport.Responded(status, ByteString.EMPTY);
  }
}
