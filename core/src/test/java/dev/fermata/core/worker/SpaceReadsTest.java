package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Find;
import dev.fermata.core.space.leader.SpaceHarness;
import dev.fermata.core.tuple.Patterns;
import org.junit.jupiter.api.Test;

class SpaceReadsTest {
  @Test
  void aReadThatNeedsDatesIsLeftToTheShard() {
    var harness = new SpaceHarness(1, 1);
    var chains = new Chains(harness.loop, harness.router);
    var retry = new ConflictRetry("w", harness.loop, harness.router, chains);
    var reads = new SpaceReads(harness.router, new SpeculativeReads(0));
    var stock = ChannelId.newBuilder().setName("stock").build();
    var find =
        Find.newBuilder()
            .setPattern(Patterns.exactly(stock, ByteString.copyFromUtf8("{}")))
            .setCopies(1);

    assertThat(reads.guess(find.setNeedsDates(true).build(), retry)).isNull();
    assertThat(reads.guess(find.setNeedsDates(false).build(), retry)).isNotNull();
  }
}
