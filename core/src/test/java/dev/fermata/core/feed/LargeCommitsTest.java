package dev.fermata.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Position;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.space.leader.SpaceHarness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeCommitsTest {
  private static final int COMMITS = 40;
  private static final int TUPLE_BYTES = 900_000;

  private final SpaceHarness rig = new SpaceHarness(1, 32);
  private final ChangeFeed feed = rig.keepChanges();
  private long mostGathered;

  @Test
  void aPageHoldsNoLargeCommitsButItsOwn() {
    var tuple = "{'text':'" + "x".repeat(TUPLE_BYTES) + "'}";
    var keys = new ArrayList<String>();
    for (int i = 0; i < COMMITS; i++) {
      keys.add("k" + i);
      rig.commitNow(List.of(Messages.delta("imports/k" + i, tuple, 1)));
      rig.commitNow(List.of(Messages.delta("other", "{}", 1))); // Leaves a position to end at.
    }

    var commits = new ArrayList<AppliedCommit>();
    var page = page(Position.getDefaultInstance());
    for (; !page.commits().isEmpty(); page = page(page.next())) {
      commits.addAll(page.commits());
    }

    assertThat(commits).map(it -> it.getDeltas(0).getChannel().getKey()).isEqualTo(keys);
    assertThat(mostGathered).isLessThan(6L * TUPLE_BYTES);
  }

  private ChangeFeed.Page page(Position after) {
    var outcomes = new ArrayList<Outcome<ChangeFeed.Page>>();
    feed.read(new ChangeFeed.Request("imports", after, 1_000, 0), outcomes::add);
    rig.runUntil(
        () -> {
          mostGathered = Math.max(mostGathered, feed.gatheredBytes);
          return !outcomes.isEmpty();
        });
    return ((Outcome.Done<ChangeFeed.Page>) outcomes.getFirst()).value();
  }
}
