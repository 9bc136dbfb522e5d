package dev.fermata.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Heartbeat;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.Moved;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Slowness.Indicator;
import dev.fermata.core.schema.View;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.view.Successors;
import dev.fermata.core.view.Views;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The real control leader in virtual time, among models of virtual machines and of groups.
 *
 * <p>The machines follow those of journal/real-machines.md. They differ by a factor of two, their
 * hosts take a tenth of their time on average and up to half of it in spells, and now and then one
 * stalls for seconds. A group does what {@link GroupReconciler} would, and has no log.
 */
final class UnevenMachines {
  private static final int ROUND_MILLIS = 500;
  private static final long COPY_MILLIS = 3_000;
  private static final long SLOW_START_MILLIS = Timings.DEFAULT.control().slowStartMillis;
  private static final double MEAN_SECONDS_BETWEEN_SPELLS = 900;
  private static final double MEAN_SECONDS_OF_A_SPELL = 90;
  private static final double MEAN_SECONDS_BETWEEN_STALLS = 2_400;

  /** A machine counts as slow while its host takes this much of its time. */
  private static final double SLOW_STEAL = 0.25;

  /** The requests of the busiest shards, as multiples of those of the others. */
  private static final double[] HOT_SHARES = {3.4, 2.3, 1.8, 1.7, 1.5};

  enum Condition {
    CALM,
    /** Every leader lags, and by chance some do so far more than others. */
    OVERLOADED,
    /** All have been restarted. Most are quick, and the others have a backlog by turns. */
    RECOVERING
  }

  /** What happened in one period. The figures of leads are means over its time. */
  static final class Counts {
    int setAside;
    int handovers;
    int copies;
    int views;
    int mostLeads;
    double sharedLeads;
    double slowLeads;
    double hottestOnSlow;
    double controlOnSlow;

    @Override
    public String toString() {
      return ("set aside %d, handovers %d, copies %d, views %d, most leads %d, leads that share"
              + " %.1f, on slow machines %.1f, the hottest %.0f%%, the control group's %.0f%%")
          .formatted(
              setAside,
              handovers,
              copies,
              views,
              mostLeads,
              sharedLeads,
              slowLeads,
              100 * hottestOnSlow,
              100 * controlOnSlow);
    }
  }

  private final class Machine {
    final NodeInfo info;
    final double cost = 0.7 * Math.pow(2, random.nextDouble());
    final double usualSteal = Math.min(0.2, 0.06 * noise(0.6));
    double spellSteal;
    double meteredSteal = usualSteal;
    double backlog = 1;
    int stalledRounds;
    int sickLagMillis;

    Machine(NodeInfo info) {
      this.info = info;
    }

    double steal() {
      return Math.max(usualSteal, spellSteal);
    }

    /** Draws the same numbers whatever the placement is, so that two builds meet the same hosts. */
    void advance() {
      if (spellSteal > 0 && happens(MEAN_SECONDS_OF_A_SPELL)) {
        spellSteal = 0;
      } else if (spellSteal == 0 && happens(MEAN_SECONDS_BETWEEN_SPELLS)) {
        spellSteal = random.nextDouble(SLOW_STEAL, 0.55);
      }
      meteredSteal += (Math.min(1, steal() * noise(0.4)) - meteredSteal) / 8;
      stalledRounds =
          happens(MEAN_SECONDS_BETWEEN_STALLS) ? random.nextInt(2, 8) : stalledRounds - 1;
      backlog = happens(4) ? noise(1) : backlog;
    }

    Heartbeat heartbeat(List<Integer> leads) {
      var heartbeat = Heartbeat.newBuilder().setNode(info).setVersion(view.getVersion());
      double cores = 0.45;
      for (int group : leads) {
        heartbeat.putRequestRates(group, (int) (1_200 * shares[group]));
        cores += group == Groups.CONTROL ? 0.3 : 0.88 * (2 + shares[group]) / 3;
      }
      double busy = cores * cost / 3;
      double use = Math.min(0.99, busy / (1 - steal()));
      double lag =
          switch (condition) {
            case CALM -> 0.3 * use / (1 - use) * Math.sqrt(backlog);
            case OVERLOADED -> leads.isEmpty() ? 1 : 20 * Math.min(backlog, 6);
            case RECOVERING -> backlog > 1.5 ? 100 * backlog : 3;
          };
      lag = Math.max(lag, Math.max(sickLagMillis, stalledRounds > 0 ? 50 : 0));
      heartbeat.addMeasurements(measurement(Indicator.LAG, lag));
      heartbeat.addMeasurements(measurement(Indicator.ROUND_TRIP, 3 + lag / 2));
      if (busy <= 0.4 && condition == Condition.CALM) {
        heartbeat.addMeasurements(measurement(Indicator.STEAL, 1_000 * meteredSteal));
      }
      heartbeat.setStealPermille((int) (1_000 * meteredSteal));
      return heartbeat.setRecovering(condition == Condition.RECOVERING).build();
    }
  }

  private final VirtualLoop loop;
  private final Random random;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final List<String> leaders = new ArrayList<>();
  private final double[] usualShares;
  private final double[] shares;
  private final long[] dueAtMillis;
  private final int hottest;
  private View view;
  private ControlLeader control;
  private Counts counts = new Counts();
  private Condition condition = Condition.CALM;

  /** The machines have two lanes each, and are in three zones. */
  UnevenMachines(long seed, int nodes, int shards) {
    loop = new VirtualLoop(seed);
    random = new Random(seed);
    for (int n = 0; n < nodes; n++) {
      var info = NodeInfo.newBuilder().setId("n" + n).setZone("z" + n % 3).setStorage(true);
      machines.put(info.getId(), new Machine(info.setLanes(2).build()));
    }
    view = InitialView.of("c", machines.values().stream().map(it -> it.info).toList(), shards, 3);
    view.getGroupsList().forEach(group -> leaders.add(group.getPreferredLeader()));
    var byHeat = new ArrayList<>(IntStream.rangeClosed(1, shards).boxed().toList());
    Collections.shuffle(byHeat, random);
    hottest = byHeat.getFirst();
    usualShares = new double[shards + 1];
    for (int rank = 0; rank < shards; rank++) {
      usualShares[byHeat.get(rank)] = rank < HOT_SHARES.length ? HOT_SHARES[rank] : 1;
    }
    shares = usualShares.clone();
    dueAtMillis = new long[shards + 1];
    control = new ControlLeader(log(), view, loop, ControlTimings.REBUILD_AFTER_MILLIS);
  }

  /** By group, the node that leads it now. */
  List<String> leaders() {
    return List.copyOf(leaders);
  }

  void setLag(String node, int millis) {
    machines.get(node).sickLagMillis = millis;
  }

  Counts run(int seconds, Condition during) {
    condition = during;
    counts = new Counts();
    int rounds = seconds * 1_000 / ROUND_MILLIS;
    for (int round = 0; round < rounds; round++) {
      machines.values().forEach(Machine::advance);
      for (int group = 0; group < shares.length; group++) {
        shares[group] = happens(10) ? usualShares[group] * noise(0.15) : shares[group];
      }
      var leads = new HashMap<String, List<Integer>>();
      for (int group = 0; group < leaders.size(); group++) {
        leads.computeIfAbsent(leaders.get(group), _ -> new ArrayList<>()).add(group);
      }
      machines.forEach(
          (id, machine) -> {
            var heartbeat = machine.heartbeat(leads.getOrDefault(id, List.of()));
            ask(ControlRequest.newBuilder().setHeartbeat(heartbeat));
          });
      count(leads, 1.0 / rounds);
      loop.runFor(ROUND_MILLIS);
      IntStream.range(0, leaders.size()).forEach(this::reconcile);
    }
    return counts;
  }

  private void count(Map<String, List<Integer>> leads, double weight) {
    leads.forEach(
        (id, groups) -> {
          counts.mostLeads = Math.max(counts.mostLeads, groups.size());
          counts.sharedLeads += groups.size() > 1 ? weight * groups.size() : 0;
          if (machines.get(id).steal() >= SLOW_STEAL) {
            counts.slowLeads += weight * groups.size();
            counts.hottestOnSlow += groups.contains(hottest) ? weight : 0;
            counts.controlOnSlow += groups.contains(Groups.CONTROL) ? weight : 0;
          }
        });
  }

  private void reconcile(int group) {
    var info = view.getGroups(group);
    var leader = leaders.get(group);
    var preferred = info.getPreferredLeader();
    boolean isDue = loop.millis() >= dueAtMillis[group];
    boolean mustLeave = info.getMoving() && isDue && !info.getWantedList().contains(leader);
    if (mustLeave || !isInService(leader)) {
      Successors.of(view, group, leader)
          .or(
              () ->
                  info.getWantedList().stream()
                      .filter(it -> !info.getJoiningList().contains(it))
                      .filter(it -> mustLeave || isInService(it))
                      .findFirst())
          .ifPresent(successor -> handOver(group, successor));
    }
    if (info.getMoving()) {
      if (isDue) {
        var moved = Moved.newBuilder().setGroup(group).setSince(info.getSince());
        ask(ControlRequest.newBuilder().setMoved(moved));
      }
    } else if (!isInService(preferred) || preferred.equals(leaders.get(group))) {
      dueAtMillis[group] = loop.millis() + SLOW_START_MILLIS;
    } else if (isDue) {
      handOver(group, preferred);
    }
  }

  private void handOver(int group, String successor) {
    counts.handovers++;
    leaders.set(group, successor);
    if (group == Groups.CONTROL) {
      control.close();
      control = new ControlLeader(log(), view, loop, ControlTimings.REBUILD_AFTER_MILLIS);
    }
  }

  private void commit(View next) {
    assertThat(next.getVersion()).isEqualTo(view.getVersion() + 1);
    counts.views++;
    for (int n = 0; n < next.getNodesCount(); n++) {
      counts.setAside += next.getNodes(n).hasSlow() && !view.getNodes(n).hasSlow() ? 1 : 0;
    }
    for (int group = 0; group < next.getGroupsCount(); group++) {
      var before = view.getGroups(group);
      var after = next.getGroups(group);
      long copies =
          after.getReplicasList().stream()
              .filter(node -> !before.getReplicasList().contains(node))
              .count();
      counts.copies += (int) copies;
      if (copies > 0) {
        dueAtMillis[group] = loop.millis() + COPY_MILLIS;
      } else if (!after.getPreferredLeader().equals(before.getPreferredLeader())) {
        dueAtMillis[group] = loop.millis() + SLOW_START_MILLIS;
      }
    }
    view = next;
  }

  /** A log that commits at once. */
  @SuppressWarnings("unchecked")
  private Log<ControlCommand, View> log() {
    return (Log<ControlCommand, View>)
        Proxy.newProxyInstance(
            Log.class.getClassLoader(),
            new Class<?>[] {Log.class},
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "confirm" -> ((Runnable) arguments[0]).run();
                case "propose" -> {
                  commit(((ControlCommand) arguments[0]).getNext());
                  ((Consumer<View>) arguments[1]).accept(view);
                }
                default -> throw new UnsupportedOperationException(method.getName());
              }
              return null;
            });
  }

  private void ask(ControlRequest.Builder request) {
    control.serve(Request.newBuilder().setControl(request).build(), _ -> {});
  }

  private boolean isInService(String node) {
    return Views.node(view, node).filter(Views::isInService).isPresent();
  }

  private boolean happens(double meanSeconds) {
    return random.nextDouble() < ROUND_MILLIS / (1_000 * meanSeconds);
  }

  private double noise(double sigma) {
    return Math.exp(sigma * random.nextGaussian());
  }

  private static Measurement measurement(Indicator indicator, double value) {
    return Measurement.newBuilder().setIndicator(indicator).setValue((int) value).build();
  }
}
