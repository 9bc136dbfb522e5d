package dev.fermata.core.tuple;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Prepare;
import java.util.ArrayList;
import java.util.List;

/** One attempt's share of a combined prepare. It claims only that its takes find enough. */
public record Member(AttemptId attempt, String workflow, List<Delta> deltas) {
  /** Bounds a combined prepare, since it is always applied in one task. */
  public static final int MAX_COMBINED_DELTAS = 256;

  /** The members of a combined prepare. Any other has none. */
  public static List<Member> allOf(Prepare combined) {
    var members = new ArrayList<Member>(combined.getMembersCount());
    var deltas = combined.getPart().getDeltasList();
    int from = 0;
    for (var member : combined.getMembersList()) {
      int to = from + member.getDeltas();
      members.add(new Member(member.getAttempt(), member.getWorkflow(), deltas.subList(from, to)));
      from = to;
    }
    return members;
  }

  /** One prepare for these members, which waits behind the contenders from before {@code since}. */
  public static Prepare combine(List<Member> members, int shard, long since) {
    var part = Part.newBuilder().setShard(shard);
    var combined =
        Prepare.newBuilder()
            .setAttempt(members.getFirst().attempt)
            .setContender(Contender.newBuilder().setSince(since));
    for (var member : members) {
      member.deltas.forEach(part::addDeltas);
      combined.addMembers(
          Prepare.Member.newBuilder()
              .setAttempt(member.attempt)
              .setWorkflow(member.workflow)
              .setDeltas(member.deltas.size()));
    }
    return combined.setPart(part).build();
  }
}
