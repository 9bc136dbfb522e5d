package dev.fermata.core.view;

import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the offers that the counter's replicas of one membership make for one request. Each
 * replica takes ticks for that request alone, so its counter and its voter number form a unique
 * value.
 *
 * <p>This follows the register of Attiya, Bar-Noy and Dolev (ABD). A value is above all that were
 * chosen earlier if it is the highest of some majority's offers, and below all that will be chosen
 * later once a majority has reached it. When all replicas answer, the median meets both conditions,
 * so one round trip is enough. Otherwise the replicas that are behind are first raised: the
 * write-back.
 */
public final class CounterQuorum {
  public static final int MAX_VOTERS = 16;

  private static final Comparator<Offer> ORDER =
      Comparator.comparing(Offer::getReached, SerialOrder::compare)
          .thenComparingInt(Offer::getVoter);

  /**
   * A replica's first offer, and the highest value that its counter is known to have reached since.
   */
  private static final class Voter {
    final String node;
    final Offer offer;
    Position reached;

    Voter(String node, Offer offer) {
      this.node = node;
      this.offer = offer;
      this.reached = offer.getReached();
    }
  }

  /** In the order of their offers. */
  private final List<Voter> voters = new ArrayList<>();

  /** For each voter, the latest incarnation that any of the answers knows of. */
  private final long[] fences;

  CounterQuorum(int voterCount) {
    fences = new long[voterCount];
  }

  void add(String node, Offer offer) {
    if (offer.getIncarnationsCount() != fences.length) {
      return;
    }
    for (int i = 0; i < fences.length; i++) {
      fences[i] = Math.max(fences[i], offer.getIncarnations(i));
    }
    voters.removeIf(voter -> isFromReplacedMachine(voter.offer));
    if (isFromReplacedMachine(offer)) {
      return;
    }
    for (var voter : voters) {
      if (voter.offer.getVoter() == offer.getVoter()) {
        voter.reached = SerialOrder.later(voter.reached, offer.getReached());
        return;
      }
    }
    if (offer.getTaken()) {
      voters.add(new Voter(node, offer));
      voters.sort((a, b) -> ORDER.compare(a.offer, b.offer));
    }
  }

  /** The lowest offer that is the highest of a majority's; null until a majority has answered. */
  @Nullable Offer choice() {
    return isMajority(voters.size()) ? voters.get(fences.length / 2).offer : null;
  }

  /** Whether a majority has reached this offer, which may then be used. */
  boolean isWrittenBack(Offer choice) {
    return isMajority(voters.size() - behind(choice).size());
  }

  /** The nodes that have answered, and not reached this offer. */
  List<String> behind(Offer choice) {
    var behind = new ArrayList<String>();
    for (var voter : voters) {
      if (SerialOrder.isBefore(voter.reached, choice.getReached())) {
        behind.add(voter.node);
      }
    }
    return behind;
  }

  private boolean isFromReplacedMachine(Offer offer) {
    return offer.getIncarnations(offer.getVoter()) < fences[offer.getVoter()];
  }

  private boolean isMajority(int count) {
    return count > fences.length / 2;
  }
}
