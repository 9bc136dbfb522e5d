package dev.fermata.core.space;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Prepare;
import java.util.List;
import java.util.function.Consumer;

/**
 * A part that has been granted and waits for its home's decision. A combined one is that of several
 * attempts, and waits for a decision for each.
 *
 * @param number increases with each grant. It is local to this replica
 * @param channelParts what is still held. It shrinks while a large commit is being applied
 */
public record Hold(long number, Prepare prepare, List<ChannelPart> channelParts) {
  /** Its only attempt, or its first. */
  public AttemptId attempt() {
    return prepare.getAttempt();
  }

  public boolean isCombined() {
    return prepare.getMembersCount() > 0;
  }

  public void forEachAttempt(Consumer<AttemptId> action) {
    if (isCombined()) {
      prepare.getMembersList().forEach(member -> action.accept(member.getAttempt()));
    } else {
      action.accept(attempt());
    }
  }
}
