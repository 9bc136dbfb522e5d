package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Positions stay unique and in order while proxies combine them, and voters fail or change. */
class BusyCounterTest {
  private static final int NODES = 8;
  private static final int ROUNDS = 10;
  private static final int MAX_DRAINS = 3;

  private final Set<Position> given = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private Position latest = Position.getDefaultInstance();
  private long proxied;
  private int drains;
  private boolean hasWiped;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("counter.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPositionIsNewAndAboveAllThatWereGivenBeforeItWasAskedFor(long seed) {
    var fleet = Fleet.founded(seed, NODES, 3, seed % 3 == 0 ? 5 : 3);
    fleet.observer = packet -> proxied += packet.getOffer().getChosen() ? 1 : 0;
    fleet.loss = seed % 2 == 0 ? 0.03 : 0;
    for (int round = 0; round < ROUNDS; round++) {
      harm(fleet);
      keepAsking(fleet, fleet.random.nextLong(20, 1_200));
      heal(fleet);
      keepAsking(fleet, fleet.random.nextLong(20, 2_000));
    }

    assertThat(violations.stream().limit(3)).isEmpty();
    assertThat(proxied).as("answers of proxies").isPositive();
  }

  private void harm(Fleet fleet) {
    var voters = fleet.view().getGroups(Groups.CONTROL).getReplicasList();
    var voter = voters.get(fleet.random.nextInt(voters.size()));
    var second = voters.get(fleet.random.nextInt(voters.size()));
    var others = new ArrayList<>(List.of(anyNode(fleet), second));
    others.removeIf(voter::equals);
    switch (fleet.random.nextInt(7)) {
      case 0 -> fleet.cutOff.add(voter);
      case 1 -> fleet.kill(voter);
      case 2 -> Stream.of(voter, second).distinct().forEach(fleet::kill);
      case 3 -> others.forEach(other -> fleet.holes.add(Set.of(voter, other)));
      case 4 -> {
        if (!hasWiped) {
          hasWiped = true;
          fleet.wipe(voter);
        }
      }
      default -> {
        if (drains++ < MAX_DRAINS) {
          fleet.admin(fleet.witness()).drain(voter, true, _ -> {});
        }
        fleet.extraDelayMillis.put(second, fleet.random.nextLong(60));
      }
    }
  }

  private static void heal(Fleet fleet) {
    fleet.cutOff.clear();
    fleet.holes.clear();
    fleet.extraDelayMillis.clear();
    fleet.machines.forEach(
        (id, machine) -> {
          if (!machine.running) {
            fleet.start(id);
          }
        });
  }

  private void keepAsking(Fleet fleet, long millis) {
    for (long turn = 0; turn < millis; turn++) {
      var machine = fleet.machines.get(anyNode(fleet));
      if (machine.running && machine.process.view().getGroupsCount() > 0) {
        var positions = machine.process.lane(fleet.random.nextInt(2)).positions();
        for (int left = fleet.random.nextInt(1, 12); left > 0; left--) {
          ask(positions, turn % 2 == 1);
        }
      }
      fleet.scheduler.runFor(1);
    }
  }

  private void ask(Sequencer positions, boolean batched) {
    var before = latest;
    Consumer<Position> then =
        position -> {
          if (!given.add(position)) {
            violations.add("given twice: " + position);
          }
          if (!SerialOrder.isBefore(before, position)) {
            violations.add(position + " came after " + before);
          }
          latest = SerialOrder.later(latest, position);
        };
    if (batched) {
      positions.nextBatched(then);
    } else {
      positions.next(then);
    }
  }

  private static String anyNode(Fleet fleet) {
    return "n" + fleet.random.nextInt(1, NODES + 1);
  }
}
