package dev.fermata.verification.simulation.load;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.verification.simulation.programs.Tenants;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One team's grant on the depot's bins, and the admin who gives and revokes it. What begins after a
 * change has returned, and ends before the next is asked for, must obey that change at any node.
 */
final class DepotGrant {
  static final Namespace DEPOT = Namespace.named(Tenants.DEPOT);
  static final String BINS = DEPOT.stored("bins");

  private static final int RETRY_MILLIS = 300;
  private static final int READS_AFTER_A_CHANGE = 4;

  private enum State {
    GRANTED,
    REVOKED,
    CHANGING
  }

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Namespace team;
  private State state = State.CHANGING;
  private int changes;
  private int puts;

  DepotGrant(World world, Clients clients, SeededRandom random, Namespace team) {
    this.world = world;
    this.clients = clients;
    this.random = random;
    this.team = team;
  }

  void give() {
    change(State.GRANTED, () -> {});
  }

  /** Revokes it and gives it back, again and again, while the team tries to use it. */
  void waverFor(int millis) {
    long end = world.scheduler.millis() + millis;
    waverUntil(end);
    probeUntil(end);
  }

  /**
   * Call this as a use of the bins begins.
   *
   * @return a judge that is to be told whether the use was allowed
   */
  Consumer<Boolean> judge(String use) {
    var atFirst = state;
    int changesAtFirst = changes;
    return allowed -> {
      if (atFirst == State.CHANGING || changes != changesAtFirst) {
        return;
      }
      if (allowed != (atFirst == State.GRANTED)) {
        world.fail(Check.WALLS, "%s of %s defied a grant that was %s".formatted(use, team, state));
      } else if (!allowed) {
        world.reach(CoveragePoint.REVOKED_USE);
      }
    };
  }

  private void waverUntil(long end) {
    if (world.scheduler.millis() < end) {
      changeSoon(State.REVOKED, () -> changeSoon(State.GRANTED, () -> waverUntil(end)));
    }
  }

  private void changeSoon(State wanted, Runnable done) {
    clients.later("a change of a grant", random.between(100, 2_500), () -> change(wanted, done));
  }

  private void change(State wanted, Runnable done) {
    state = State.CHANGING;
    changes++;
    clients.<Stamp>expectSuccess(
        "a stamp", (lane, then) -> lane.admin().newStamp(then), it -> change(wanted, it, done));
  }

  private void change(State wanted, Stamp stamp, Runnable done) {
    var grant = new Grant(BINS, team, List.of(Right.values()));
    clients.<Grant>retryUntilKnown(
        "a change of a grant",
        (lane, then) -> lane.admin().grant(grant, wanted == State.REVOKED, stamp, then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            state = wanted;
            for (int i = 0; i < READS_AFTER_A_CHANGE; i++) {
              read();
            }
            done.run();
          } else if (outcome instanceof Outcome.Refused<Grant>(_, var detail)
              && detail.contains("read-only")) {
            clients.later("a change of a grant", RETRY_MILLIS, () -> change(wanted, done));
          } else {
            world.fail(Check.HONEST_ANSWERS, "a change of a grant was met with " + outcome);
          }
        });
  }

  private void probeUntil(long end) {
    if (random.chance(0.1)) {
      put();
    } else {
      read();
    }
    if (world.scheduler.millis() < end) {
      clients.later("a use of a grant", random.between(1, 200), () -> probeUntil(end));
    }
  }

  /** As the gateway does it. A node that is cut off must not even begin to read. */
  private void read() {
    var judge = judge("a read");
    var queries = List.of(Patterns.everyKeyOf(BINS));
    clients.<Snapshots.Reading>ask(
        (lane, then) -> {
          var service = lane.clientService();
          Consumer<Consumer<Outcome<Snapshots.Reading>>> read =
              answer -> {
                judge.accept(true);
                service.read(team, queries, 10, null, answer);
              };
          service.grants().read(team, Stream.of(BINS), read, then);
        },
        outcome -> {
          if (outcome instanceof Outcome.Done || isForbidden(outcome)) {
            judge.accept(outcome instanceof Outcome.Done);
          }
        });
  }

  private void put() {
    var judge = judge("a put");
    var id = team.stored("return-" + puts++);
    var put =
        Map.of("channel", "bins", "namespace", DEPOT.name(), "key", "returned", "tuple", Map.of());
    var body = LargeChannel.canonical(Map.of("put", List.of(put)));
    clients.<Status>ask(
        (lane, then) -> lane.clientService().transact(id, body, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding()) {
            judge.accept(status.getEnding().getCommitted());
          } else if (isForbidden(outcome)) {
            judge.accept(false);
          }
        });
  }

  private static boolean isForbidden(Outcome<?> outcome) {
    return outcome instanceof Outcome.Refused<?>(var why, _) && why == Outcome.Why.FORBIDDEN;
  }
}
