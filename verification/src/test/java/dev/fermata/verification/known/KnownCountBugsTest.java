package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownCountBugsTest {
  private record Root(int number) implements OwnChannels.Observer {
    @Override
    public boolean isWithin(int branch) {
      return branch == number;
    }
  }

  @Test
  @KnownBug(number = 441, failsWith = "the claims of a count without a hash")
  void aCountOfAnEarlierReleaseIsFalseOnceItsTupleIsReplacedByAMalformedOne() {
    var channels = new OwnChannels("w", false);
    var count = new Want(1, Want.Verb.COUNT, Patterns.any(Limits.channel("jobs", "")), true, 0);
    var one = SeenCopies.newBuilder().setCopies(1).setSeen(1);
    var finding = Finding.newBuilder().setAlternative(1).setCount(1);
    channels.apply(finding.addFloors(one).addCeilings(one).build(), List.of(count), new Root(0), 0);
    var junk = new MultisetHash();
    junk.add(ByteString.copyFromUtf8("{\"size\":\"large\"}"), 1);

    assertThat(channels.claims().all())
        .as("the claims of a count without a hash")
        .anyMatch(it -> Bounds.of(it).includesNone(Bounds.exactly(junk.countFor(it.getPattern()))));
  }
}
