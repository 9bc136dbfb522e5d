package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Part;
import dev.fermata.core.space.leader.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnPartTest {
  @Test
  void aLargePartKeepsEveryChannelItsCountsAndWhatIsKnownToBeFalse() {
    var whole = Part.newBuilder();
    for (int n = 0; n < 5_000; n++) {
      whole.addClaims(Messages.atLeast(1, Messages.pattern("jobs", "{'n':" + n + "}")));
      whole.addDeltas(Messages.delta("jobs", "{'n':" + n + "}", -1));
      whole.addDeltas(Messages.delta("done", "{'n':" + n + "}", 1));
    }
    var all = Claim.newBuilder().setPattern(Messages.pattern("jobs", "*")).setMax(5_000).build();
    var total = Messages.delta("totals", "{}", 1);
    var stale = whole.getClaims(4_000);

    var part = TurnPart.of(whole.addClaims(all).addDeltas(total).build(), List.of(stale));

    assertThat(part.getClaimsList()).hasSizeLessThan(200).contains(all, stale);
    assertThat(part.getDeltasList())
        .hasSizeLessThan(400)
        .contains(total, Messages.delta("jobs", "{'n':4000}", -1))
        .anyMatch(delta -> delta.getChannel().getName().equals("done"));
  }
}
