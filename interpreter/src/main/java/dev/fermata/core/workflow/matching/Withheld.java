package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;

/** The committed copies that a read must pass over, since others have reserved them. */
interface Withheld {
  Withheld NOTHING = (_, _, _) -> 0;

  /** Returns how many of these committed copies are reserved. It may say more than there are. */
  long copiesOf(ChannelId channel, ByteString tuple, long committed);

  /** Returns how many of these committed copies the read passes over. */
  default long among(ChannelId channel, ByteString tuple, long committed) {
    return committed <= 0 ? 0 : Math.clamp(copiesOf(channel, tuple, committed), 0, committed);
  }
}
