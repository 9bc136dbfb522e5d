package dev.fermata.core.space;

import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Prepare;
import java.util.List;

/**
 * A part that has been granted and waits for its home's decision.
 *
 * @param number increases with each grant. It is local to this replica
 * @param channelParts what is still held. It shrinks while a large commit is being applied
 */
public record Hold(long number, Prepare prepare, List<ChannelPart> channelParts) {
  public AttemptId attempt() {
    return prepare.getAttempt();
  }
}
