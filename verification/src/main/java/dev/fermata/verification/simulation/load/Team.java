package dev.fermata.verification.simulation.load;

import static java.util.stream.Collectors.toMap;

import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Tenants;
import dev.fermata.verification.simulation.programs.Tenants.Bill;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The client of one namespace at one cluster. It sees each of its orders through to a commit. */
final class Team {
  static final int ORDERS = 4;

  /** Where the cluster has come from. */
  enum Origin {
    FOUNDING,
    BACKUP,
    ARCHIVE
  }

  private static final int POLL_MILLIS = 700;

  private record Acked(long draw, long seenAt) {}

  final Namespace namespace;
  final DepotGrant grant;

  /** Whether its grant is never revoked. */
  final boolean isTrusted;

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Treasury treasury;
  private final Origin origin;

  // All three are by stored id.
  private final Map<String, Acked> acks = new HashMap<>();
  private final Map<String, Consumer<Boolean>> commitJudges = new HashMap<>();
  private final Map<String, Bill> bills = new TreeMap<>();

  Team(
      World world,
      Clients clients,
      Treasury treasury,
      Namespace namespace,
      boolean isTrusted,
      Origin origin) {
    this.world = world;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    this.treasury = treasury;
    this.namespace = namespace;
    this.isTrusted = isTrusted;
    this.origin = origin;
    this.grant = new DepotGrant(world, clients, random, namespace);
  }

  /** The same team at another cluster, which must stand by the replies from before the loss. */
  Team movedTo(Clients restored, Origin from, long lostAt) {
    var moved = new Team(world, restored, treasury, namespace, isTrusted, from);
    moved.acks.putAll(acks);
    moved.acks.values().removeIf(ack -> ack.seenAt() >= lostAt);
    return moved;
  }

  /** Each invoice has two orders, which share its business key. */
  void orderWithin(int millis, Runnable done) {
    for (int n = 0; n < ORDERS; n++) {
      var id = namespace.stored("order-" + n);
      var invoice = new Tenants.Invoice(n / 2);
      clients.later("an order", random.between(0, millis), () -> start(id, invoice));
    }
    awaitBills(done);
  }

  private void start(String id, Tenants.Invoice invoice) {
    var input = LargeChannel.canonical(invoice);
    long startedAtMillis = world.scheduler.millis();
    clients.<Status>expectSuccess(
        "the start of " + label(id),
        (lane, then) -> lane.clientService().start(id, namespace.stored("bill"), input, "", then),
        _ -> {
          follow(id, startedAtMillis);
          clients.later("an approval", random.scale(1, 3_000), () -> approve(id));
        });
  }

  private void approve(String id) {
    commitJudges.computeIfAbsent(id, _ -> grant.judge("the commit of " + label(id)));
    var word = LargeChannel.canonical(new Tenants.Word(namespace.name()));
    var mailbox = Tenants.APPROVALS.name();
    clients.<MessageStatus>retryUntilKnown(
        "the approval of " + label(id),
        (lane, then) -> lane.clientService().messages().send(id, mailbox, "yes", word, 1_000, then),
        outcome -> {
          switch (outcome) {
            case Outcome.Done<MessageStatus>(var status) when status.getReply().isEmpty() ->
                approve(id);
            case Outcome.Done<MessageStatus>(var status) ->
                onAck(id, Json.parse(status.getReply().toStringUtf8(), Tenants.Ack.class).draw());
            case Outcome.Refused<MessageStatus>(var why, _) when why == Outcome.Why.FORGOTTEN -> {}
            default -> world.fail(Check.HONEST_ANSWERS, "an approval was met with " + outcome);
          }
        });
  }

  private void onAck(String id, long draw) {
    if (acks.computeIfAbsent(id, _ -> new Acked(draw, world.micros())).draw() != draw) {
      world.fail(Check.HONEST_ANSWERS, label(id) + " has gone back on its reply");
    }
  }

  /** Any pause that it finds has begun after {@code runningAtMillis}. */
  private void follow(String id, long runningAtMillis) {
    long askedAtMillis = world.scheduler.millis();
    clients.<Status>expectSuccess(
        "the end of " + label(id),
        (lane, then) -> lane.clientService().status(id, 1_000, then),
        status -> {
          if (status.hasEnding()) {
            onEnded(id, status);
            return;
          }
          if (status.hasPaused()) {
            resume(id, status, runningAtMillis);
          }
          long running = status.hasPaused() ? runningAtMillis : askedAtMillis;
          clients.later(
              "the end of " + label(id), random.between(1, 300), () -> follow(id, running));
        });
  }

  private void resume(String id, Status status, long runningAtMillis) {
    var reason = status.getPaused().getReason();
    boolean hasCause =
        switch (reason) {
          case "forbidden" -> !isTrusted;
          case "restored" -> origin != Origin.FOUNDING;
          case "key-expired" -> world.clockJumpsMillis() > Duration.ofHours(23).toMillis();
          case "no-vote" -> world.mayHaveStarvedAVoteAfter(runningAtMillis);
          default -> false;
        };
    if (!hasCause) {
      world.fail(Check.HONEST_ANSWERS, label(id) + " was paused: " + status.getPaused());
    } else if (reason.equals("forbidden")) {
      world.reach(CoveragePoint.PAUSED_AS_FORBIDDEN);
    }
    var resume = Intervention.resume(id).ifPausedAs(reason);
    clients.<Status>ask((lane, then) -> lane.clientService().intervene(resume, then), _ -> {});
  }

  private void onEnded(String id, Status status) {
    if (!status.getEnding().getCommitted()) {
      world.fail(Check.HONEST_ANSWERS, label(id) + " aborted: " + status.getEnding());
      return;
    }
    var bill = Json.parse(status.getEnding().getResult().toStringUtf8(), Bill.class);
    var teams = List.of(bill.tariff().team(), bill.payer(), bill.approver());
    if (!teams.stream().allMatch(namespace.name()::equals)
        || !bill.order().equals(Namespace.localName(id))) {
      world.fail(Check.WALLS, "%s came to %s".formatted(label(id), bill));
    }
    if (origin == Origin.FOUNDING) {
      commitJudges.getOrDefault(id, _ -> failUnapproved(id)).accept(true);
    }
    onAck(id, bill.draw());
    bills.put(id, bill);
  }

  private void failUnapproved(String id) {
    world.fail(Check.WALLS, label(id) + " has committed before its own approval");
  }

  private void awaitBills(Runnable done) {
    if (bills.size() == ORDERS && bills.entrySet().stream().allMatch(this::isBooked)) {
      checkTuples(() -> checkList(done));
    } else {
      clients.later("the bills of " + namespace, POLL_MILLIS, () -> awaitBills(done));
    }
  }

  /** A backup may have recorded a vote, or its confirm, and the treasury has forgotten those. */
  private boolean isBooked(Map.Entry<String, Bill> order) {
    var confirmed = treasury.confirmedFor(order.getKey());
    if (!confirmed.isEmpty() && !confirmed.equals(List.of(order.getValue().tariff()))) {
      world.fail(Check.ONE_ENDING, "%s has confirmed %s".formatted(order.getValue(), confirmed));
    }
    return !treasury.hasOpenVotes(order.getKey())
        && (!confirmed.isEmpty() || origin == Origin.BACKUP);
  }

  private void checkTuples(Runnable done) {
    WholeRead.of(
        clients,
        namespace.stored("bills"),
        rows -> {
          var found = rows.stream().collect(toMap(Team::billIn, Row::getCount));
          if (!found.equals(bills.values().stream().collect(toMap(it -> it, _ -> 1L)))) {
            world.fail(Check.WALLS, "%s has made %s, but has %s".formatted(namespace, bills, rows));
          }
          done.run();
        });
  }

  private static Bill billIn(Row row) {
    return Json.parse(row.getTuple().toStringUtf8(), Bill.class);
  }

  private void checkList(Runnable done) {
    var all = Browse.newBuilder().setNamespace(namespace.name()).setNewestFirst(true).setLimit(250);
    clients.<Page>expectSuccess(
        "a list",
        (lane, then) -> lane.inspector().list(all.build(), then),
        page -> {
          var ids = page.workflows().stream().map(Status::getWorkflow).toList();
          boolean isWhole = page.silent().isEmpty() && page.next() == null;
          if (!ids.stream().allMatch(namespace::owns)
              || (isWhole && !ids.containsAll(bills.keySet()))) {
            var labels = ids.stream().map(Team::label).toList();
            world.fail(Check.WALLS, "the list of %s is %s".formatted(namespace, labels));
          }
          done.run();
        });
  }

  private static String label(String id) {
    return Namespace.DEFAULT.label(id);
  }
}
