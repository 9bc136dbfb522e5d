package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A workflow's staged effects, tracked by branch so that a branch's share can be dropped.
 *
 * <p>An observation may depend on a sibling's share. If committed tuples would do as well, its
 * claim is tightened so that it holds without that share. If not, the observer is recorded as
 * relying on the sibling, which can then be dropped only together with the observer.
 */
final class Staging {
  /** The root is never dropped, so its share need not be known. */
  private static final int ROOT = 0;

  private record Reliance(int observer, int contributor) {}

  final Deltas net;
  private final SequencedMap<Integer, Deltas> shares = new LinkedHashMap<>();
  private final SizeEstimate sizeEstimate;
  private Set<Reliance> reliances = new LinkedHashSet<>();
  private long returns;

  Staging(SizeEstimate sizeEstimate) {
    this.sizeEstimate = sizeEstimate;
    net = new Deltas(sizeEstimate);
  }

  void stage(int branch, ChannelId channel, ByteString tuple, long change) {
    changeNet(channel, tuple, change);
    changeShare(branch, channel, tuple, change);
  }

  /** Returns a counter that increases whenever taken copies become available again. */
  long returns() {
    return returns;
  }

  /**
   * Returns how much a bound on {@code pattern} must be tightened to hold if shares are dropped.
   *
   * @param sign 1 for a lower bound, which may depend on puts; -1 for an upper bound, on takes
   * @param slack the distance between the observed count and the bound
   * @param inseparable the branches that cannot be dropped without the observer
   */
  long margin(int observer, IntPredicate inseparable, Pattern pattern, int sign, long slack) {
    long margin = 0;
    for (var share : shares.reversed().entrySet()) {
      long help = sign * share.getValue().of(pattern);
      if (help <= 0 || inseparable.test(share.getKey())) {
        continue;
      }
      if (help <= slack - margin) {
        margin += help;
      } else {
        reliances.add(new Reliance(observer, share.getKey()));
      }
    }
    return margin;
  }

  /** Returns how many copies were put by branches that can be dropped without the observer. */
  long droppablePuts(IntPredicate inseparable, ChannelId channel, ByteString tuple) {
    long puts = 0;
    for (var share : shares.entrySet()) {
      if (!inseparable.test(share.getKey())) {
        puts += Math.max(0, share.getValue().of(channel, tuple));
      }
    }
    return puts;
  }

  /** Stages this channel's takes of committed copies there too, each for the branch that has it. */
  void copyTakesTo(Staging other, ChannelId channel) {
    shares.forEach((branch, share) -> copyTakes(share, branch, other, channel));
    copyTakes(net, ROOT, other, channel);
  }

  private void copyTakes(Deltas from, int branch, Staging other, ChannelId channel) {
    from.forEachIn(
        channel,
        (tuple, change) -> {
          long copies = Math.min(-change, other.net.of(channel, tuple) - net.of(channel, tuple));
          if (copies > 0) {
            other.stage(branch, channel, tuple, -copies);
          }
        });
  }

  /** A joined branch's effects and observations are its parent's from now on. */
  void merge(int branch, int parent) {
    var share = shares.remove(branch);
    if (share != null) {
      share.forEach((channel, tuple, change) -> changeShare(parent, channel, tuple, change));
      share.discard();
    }
    if (!reliances.isEmpty()) {
      var renamed = new LinkedHashSet<Reliance>();
      for (var reliance : reliances) {
        int observer = reliance.observer() == branch ? parent : reliance.observer();
        int contributor = reliance.contributor() == branch ? parent : reliance.contributor();
        if (observer != contributor && contributor != ROOT) {
          renamed.add(new Reliance(observer, contributor));
        }
      }
      reliances = renamed;
    }
  }

  /** Drops these branches' shares, and returns a survivor that relied on one, if there is any. */
  Optional<Integer> drop(Set<Integer> branches, OwnChannels.Visitor changed) {
    for (int branch : branches) {
      var share = shares.remove(branch);
      if (share != null) {
        share.forEach(
            (channel, tuple, change) -> {
              changeNet(channel, tuple, -change);
              changed.visit(channel, tuple, -change);
            });
        share.discard();
      }
    }
    reliances.removeIf(reliance -> branches.contains(reliance.observer()));
    return reliances.stream()
        .filter(reliance -> branches.contains(reliance.contributor()))
        .map(Reliance::observer)
        .findFirst();
  }

  void save(SavedChannels.Builder saved) {
    saved.addAllStaged(net.save());
    shares.forEach(
        (branch, share) -> saved.addSharesBuilder().setBranch(branch).addAllChannels(share.save()));
    for (var reliance : reliances) {
      saved
          .addReliancesBuilder()
          .setObserver(reliance.observer())
          .setContributor(reliance.contributor());
    }
  }

  void restore(SavedChannels saved) {
    net.restore(saved.getStagedList());
    for (var share : saved.getSharesList()) {
      shareOf(share.getBranch()).restore(share.getChannelsList());
    }
    for (var reliance : saved.getReliancesList()) {
      reliances.add(new Reliance(reliance.getObserver(), reliance.getContributor()));
    }
  }

  private void changeNet(ChannelId channel, ByteString tuple, long change) {
    if (change > 0 && net.of(channel, tuple) < 0) {
      returns++;
    }
    net.change(channel, tuple, change);
  }

  private void changeShare(int branch, ChannelId channel, ByteString tuple, long change) {
    if (branch != ROOT) {
      shareOf(branch).change(channel, tuple, change);
    }
  }

  private Deltas shareOf(int branch) {
    return shares.computeIfAbsent(branch, _ -> new Deltas(sizeEstimate));
  }
}
