package dev.fermata.core.control;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Finds a quicker machine for a lead, in a cluster that has {@linkplain Groups#hasIdleMachines idle
 * machines}. Only a follower can take a lead. If that leads another shard, it passes that one on in
 * turn, until the chain ends on a machine that leads nothing. So no replica is copied, and no
 * machine gets a second lead.
 *
 * <p>A lead costs its shard's weight times its machine's slowdown, and each handover has a price. A
 * chain is taken only if it saves more than its handovers cost. So the busiest shards get the
 * quickest machines, noise moves nothing, and a lead does not return once its old machine is well.
 */
final class LeadChains {
  record Handover(int group, String to) {}

  /** Under load a handover stalls its shard, so one must spare a usual shard half its time. */
  private static final double HANDOVER_PRICE = 1;

  private static final int MAX_HANDOVERS = 5;

  /** The slowdown of a machine that is set aside or shared. Leaving it is worth any chain. */
  static final double UNFIT = 100;

  private record Chain(List<Handover> handovers, double saving) {
    static final Chain NONE = new Chain(List.of(), 0);

    Chain then(Handover next, double itsSaving) {
      var longer = new ArrayList<>(handovers);
      longer.add(next);
      return new Chain(longer, saving + itsSaving - HANDOVER_PRICE);
    }

    boolean reaches(String node) {
      return handovers.stream().anyMatch(handover -> handover.to().equals(node));
    }
  }

  private final ViewBuilder draft;
  private final ToDoubleFunction<String> slowdown;
  private final Function<String, List<Integer>> leadsOf;
  private final BiPredicate<String, Integer> canLead;

  LeadChains(
      ViewBuilder draft,
      ToDoubleFunction<String> slowdown,
      Function<String, List<Integer>> leadsOf,
      BiPredicate<String, Integer> canLead) {
    this.draft = draft;
    this.slowdown = slowdown;
    this.leadsOf = leadsOf;
    this.canLead = canLead;
  }

  /** The chain that saves most, of those that begin with this group. It is empty if none pays. */
  List<Handover> bestFor(int group) {
    var leader = draft.node(draft.group(group).getPreferredLeader());
    if (!leader.getUp()) {
      return List.of();
    }
    boolean isUnfit = leader.hasSlow() || leadsOf.apply(leader.getId()).size() > 1;
    double from = isUnfit ? UNFIT : slowdown.applyAsDouble(leader.getId());
    return extend(Chain.NONE, group, from, group).handovers();
  }

  /** Passes this group on from a machine with this slowdown, as the chain's next step. */
  private Chain extend(Chain chain, int group, double from, int first) {
    var best = Chain.NONE;
    var info = draft.group(group);
    if (chain.handovers().size() == MAX_HANDOVERS || info.getMoving() || draft.isPending(group)) {
      return best;
    }
    for (var voter : info.getWantedList()) {
      if (voter.equals(info.getPreferredLeader())
          || !mayTake(voter, group)
          || chain.reaches(voter)) {
        continue;
      }
      double to = slowdown.applyAsDouble(voter);
      var longer = chain.then(new Handover(group, voter), draft.weight(group) * (from - to));
      if (longer.saving() <= 0) {
        continue; // If the rest pays, it does so without this beginning.
      }
      var leads = leadsOf.apply(voter);
      var whole = Chain.NONE;
      // The machine that the first lead has left is idle too, so two shards can swap machines.
      if (leads.isEmpty() || leads.equals(List.of(first))) {
        whole = longer;
      } else if (leads.size() == 1 && leads.getFirst() != Groups.CONTROL) {
        // The control group never makes room: its new leader would forget all that was measured.
        whole = extend(longer, leads.getFirst(), to, first);
      }
      best = whole.saving() > best.saving() ? whole : best;
    }
    return best;
  }

  private boolean mayTake(String node, int group) {
    var info = draft.node(node);
    return Views.isInService(info) && !info.getWarming() && canLead.test(node, group);
  }
}
