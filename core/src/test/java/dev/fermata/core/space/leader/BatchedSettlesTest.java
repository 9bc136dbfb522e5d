package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A settle waits to share an entry, but never keeps anyone waiting. */
class BatchedSettlesTest {
  private static final Pattern ANY = Messages.pattern("n/k", "{}");

  private final SpaceHarness rig = new SpaceHarness(1, 1);

  @BeforeEach
  void commitWithoutASettle() {
    rig.keepsBatches = true;
    rig.commitNow(List.of(Messages.delta("n/k", "{}", 1)));
    assertThat(rig.space(0).holds()).isEqualTo(1);
  }

  @Test
  void aCheckSendsTheSettleThatItNeeds() {
    var answers = new ArrayList<List<Claim>>();
    rig.snapshots.verify(List.of(Messages.atLeast(1, ANY)), false, answers::add, () -> {});
    rig.loop.runFor(20);
    assertThat(answers).containsExactly(List.of());
  }

  @Test
  void aSettleWaitsLongOnlyIfNoOtherDecisionCanBeBehindIt() {
    assertThat(rig.longWindows).isEqualTo(1);
    var _ = rig.hold(Messages.delta("n/other", "{}", 1));
    rig.commitNow(List.of(Messages.delta("n/k", "{}", 1)));
    assertThat(rig.longWindows).isEqualTo(1);
  }

  @Test
  void aFindSeesACommitWhoseSettleWasKeptBack() {
    var find =
        SpaceRequest.newBuilder().setFind(Find.newBuilder().setPattern(ANY).setCountOnly(true));
    SpaceResponse response = rig.await(then -> rig.ask(0, find, then));
    assertThat(response.getFound().getTotal()).isEqualTo(1);
  }
}
