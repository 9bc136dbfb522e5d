package dev.fermata.core.worker;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.tuple.ChannelHashes;
import java.util.ArrayList;
import java.util.List;

/** What a home is told of a parked workflow's channels, so that it can tell a crowd from others. */
final class Interests {
  private static final int MOST = 4;

  private Interests() {}

  static List<Integer> of(List<Claim> claims) {
    var interests = new ArrayList<Integer>(MOST);
    for (int n = 0; n < claims.size() && interests.size() < MOST; n++) {
      Integer hash = ChannelHashes.of(claims.get(n).getPattern().getChannel());
      if (!interests.contains(hash)) {
        interests.add(hash);
      }
    }
    return interests;
  }
}
