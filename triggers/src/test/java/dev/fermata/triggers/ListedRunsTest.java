package dev.fermata.triggers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Position;
import dev.fermata.core.snapshot.Snapshots.Reading;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ListedRunsTest {
  @Test
  void onlyAnEmptyPageThatIsTheLastShowsThatNoRunIsListed() {
    var position = Position.getDefaultInstance();
    assertThat(
            ListedRuns.idsIn(Namespace.DEFAULT, new Reading(position, List.of(List.of()), "more")))
        .isEmpty();
    assertThat(ListedRuns.idsIn(Namespace.DEFAULT, new Reading(position, List.of(List.of()), null)))
        .contains(Set.of());
  }
}
