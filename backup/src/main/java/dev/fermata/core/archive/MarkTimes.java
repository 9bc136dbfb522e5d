package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.Reclaim;

/**
 * The shard times in a shard's successive {@link ArchiveMark}s.
 *
 * <p>Invariant: a once call that needs a cut, and was granted after a mark's {@code ruleSince},
 * leaves only once its log has a {@code LetGo}. Earlier releases logged neither.
 */
final class MarkTimes {
  private MarkTimes() {}

  /** Gives the next mark its times. */
  static ArchiveMark following(ArchiveMark last, ArchiveMark next, long shardTime) {
    // Under another rule, any deed may have left without a cut.
    boolean sameRule = logsLetGo(last) && last.getRule().equals(next.getRule());

    return next.toBuilder().setRuleSince(sameRule ? last.getRuleSince() : shardTime).build();
  }

  /** Adds which of a lost sender's deeds cannot have left. */
  static Reclaim withHeldDeeds(Reclaim loss, ArchiveMark mark) {
    return logsLetGo(mark)
        ? loss.toBuilder().setDeedRule(mark.getRule()).setRuleSince(mark.getRuleSince()).build()
        : loss;
  }

  private static boolean logsLetGo(ArchiveMark mark) {
    return mark.hasRule() && mark.getRuleSince() != 0;
  }
}
