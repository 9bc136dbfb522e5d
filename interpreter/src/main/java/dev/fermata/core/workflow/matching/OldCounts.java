package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.ArrayList;
import java.util.List;

/**
 * The counts that an earlier release made for a read-only workflow, which may include malformed
 * tuples. Each is made again at the same snapshot once the replay has ended.
 *
 * <p>Invariant: until all have come out the same, the workflow has a claim that cannot be true. So
 * if one differs, or the snapshot is gone, it is rewound to its first read, and takes a new one.
 */
final class OldCounts {
  private record Count(List<Want> wants, Fit fit, long number) {}

  private final List<Count> counts = new ArrayList<>(0);
  private final Claims claims;
  private int confirmed;

  /** Whether the checkpoint had such a claim, whose count is not known any more. */
  private boolean inherited;

  /** The event of the first read. It stays 0 if that lies before the checkpoint. */
  long snapshotEvent;

  OldCounts(Claims claims) {
    this.claims = claims;
  }

  void doubt(Finding finding, List<Want> wants, Fit fit) {
    inherited |= counts.isEmpty() && !claims.all().isEmpty();
    counts.add(new Count(wants, fit, finding.getCount()));
    var never = Claim.newBuilder().setPattern(wants.getFirst().pattern()).setMin(1).setMax(0);
    claims.add(never.build(), snapshotEvent);
  }

  void confirm(OwnChannels channels) throws PageWanted {
    for (; confirmed < counts.size(); confirmed++) {
      var count = counts.get(confirmed);
      if (channels.match(count.wants, count.fit).getCount() != count.number) {
        confirmed = counts.size();
      } else if (confirmed == counts.size() - 1 && !inherited) {
        claims.withdrawAll();
      }
    }
  }
}
