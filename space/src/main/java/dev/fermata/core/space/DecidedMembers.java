package dev.fermata.core.space;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.AttemptIds;
import dev.fermata.core.tuple.Member;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that one settle has for the members of a combined hold. Each member commits at its
 * own position, and those without a decision stay held.
 */
final class DecidedMembers {
  private final Hold hold;
  private final Map<AttemptId, Decision> decisions = new TreeMap<>(AttemptIds.ORDER);

  DecidedMembers(Hold hold) {
    this.hold = hold;
  }

  void add(Decision decision) {
    decisions.putIfAbsent(decision.getAttempt(), decision);
  }

  void apply(Holds holds, RecentDeltas recent, Space.Observer observer, long shardTime) {
    var committed = new ArrayList<Member>(decisions.size());
    var undecided = new ArrayList<Member>();
    var latest = Position.getDefaultInstance();
    for (var member : Member.allOf(hold.prepare())) {
      var decision = decisions.get(member.attempt());
      if (decision == null) {
        undecided.add(member);
      } else if (decision.hasPosition()) {
        committed.add(member);
        latest = SerialOrder.later(latest, decision.getPosition());
        recent.add(decision.getPosition(), member.workflow(), 0, member.deltas(), shardTime);
      }
    }
    if (committed.size() == hold.prepare().getMembersCount()) {
      observer.committed(hold, latest);
      holds.release(hold, latest);
      observer.released(hold, true);
      return;
    }
    var applied = shareOf(committed);
    holds.divide(hold, applied, latest, shareOf(undecided));
    if (applied != null) {
      observer.committed(applied, latest);
      observer.releasedShare(applied, true);
    }
    if (undecided.isEmpty()) {
      observer.released(hold, false);
    } else {
      observer.releasedShare(hold, false);
    }
  }

  private @Nullable Hold shareOf(List<Member> members) {
    if (members.isEmpty()) {
      return null;
    }
    var whole = hold.prepare();
    var share =
        Member.combine(members, whole.getPart().getShard(), whole.getContender().getSince());
    return new Hold(hold.number(), share, ChannelPart.of(share.getPart()));
  }
}
