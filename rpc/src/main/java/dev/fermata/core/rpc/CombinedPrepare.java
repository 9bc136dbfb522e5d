package dev.fermata.core.rpc;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.AttemptIds;
import dev.fermata.core.tuple.Member;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prepares of one home that ask for one hold. If there are enough copies for the sum of their
 * takes, there are enough for each, whichever of the others commit and in whatever order.
 *
 * <p>Invariant: no channel has both takes and puts, since a put would hide a take in the sum.
 */
final class CombinedPrepare implements Combination {
  /** Well below the size at which a request waits among the large ones. */
  private static final int MAX_BYTES = 24 << 10;

  /** A larger part gains little from company. */
  private static final int MAX_ENTRIES_OF_A_MEMBER = 16;

  private final List<Member> members = new ArrayList<>();
  private final Map<ChannelId, Boolean> isTakenFrom = new HashMap<>();
  private int shard;
  private long since;
  private int deltas;
  private int bytes;

  /**
   * A workflow that has met a conflict asks alone, since it may have a turn at the shard. So does
   * one with a ticket.
   */
  static boolean accepts(Prepare prepare) {
    var part = prepare.getPart();
    return prepare.getContender().getConflicts() == 0
        && !prepare.hasAfter()
        && part.getClaimsCount() + part.getDeltasCount() <= MAX_ENTRIES_OF_A_MEMBER
        && prepare.getSerializedSize() <= MAX_BYTES
        && part.getClaimsList().stream().allMatch(claim -> followsFromATake(claim, part))
        && part.getDeltasList().stream().noneMatch(Delta::getUnderTicket)
        && keepsDirections(part, new HashMap<>());
  }

  @Override
  public boolean add(SpaceRequest request) {
    var prepare = request.getPrepare();
    var part = prepare.getPart();
    deltas += part.getDeltasCount();
    bytes += prepare.getSerializedSize();
    if (deltas > Member.MAX_COMBINED_DELTAS
        || bytes > MAX_BYTES
        || !keepsDirections(part, isTakenFrom)
        || (!members.isEmpty()
            && AttemptIds.ORDER.compare(members.getLast().attempt(), prepare.getAttempt()) >= 0)) {
      return false;
    }
    var contender = prepare.getContender();
    shard = part.getShard();
    since = Math.max(since, contender.getSince());
    return members.add(
        new Member(prepare.getAttempt(), contender.getWorkflow(), part.getDeltasList()));
  }

  @Override
  public SpaceRequest request() {
    return SpaceRequest.newBuilder().setPrepare(Member.combine(members, shard, since)).build();
  }

  @Override
  public boolean answersAll(SpaceResponse response) {
    return response.getVerdict() == Verdict.GRANTED;
  }

  private static boolean followsFromATake(Claim claim, Part part) {
    var pattern = claim.getPattern();
    long taken = 0;
    for (var delta : part.getDeltasList()) {
      if (delta.getTuple().equals(pattern.getExact())
          && delta.getChannel().equals(pattern.getChannel())) {
        taken -= delta.getChange();
      }
    }
    return Patterns.isExact(pattern) && !claim.hasMax() && taken > 0 && claim.getMin() <= taken;
  }

  /** Notes the direction of each delta, and returns false if its channel has the other one. */
  private static boolean keepsDirections(Part part, Map<ChannelId, Boolean> isTakenFrom) {
    for (var delta : part.getDeltasList()) {
      boolean takes = delta.getChange() < 0;
      var earlier = isTakenFrom.putIfAbsent(delta.getChannel(), takes);
      if (earlier != null && earlier != takes) {
        return false;
      }
    }
    return true;
  }
}
