package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.timing.AdmissionTimings;
import dev.fermata.core.space.leader.VirtualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartGroupsTest {
  private final VirtualLoop loop = new VirtualLoop(0);
  private final long period = AdmissionTimings.START_GROUP_MILLIS;
  private final StartGroups groups = new StartGroups(loop);
  private final List<Long> startedAt = new ArrayList<>();

  private void start(StartGroups lane) {
    lane.add(() -> startedAt.add(loop.millis()));
  }

  @Test
  void onANodeWithTimeToSpareNoStartWaits() {
    start(groups);

    assertThat(startedAt).containsExactly(0L);
  }

  @Test
  void theStartsOfAllBusyLanesLeaveAtTheSameTicks() {
    var other = new StartGroups(loop);
    loop.setBusy(true);
    loop.runFor(1);
    start(groups);
    loop.runFor(period / 2);
    start(other);
    start(groups);
    loop.runFor(period);
    start(other);
    loop.runFor(period);

    assertThat(startedAt).containsExactly(period, period, period, 2 * period);
  }

  @Test
  void aStartDoesNotOvertakeTheLastGroupOfABusySpell() {
    var order = new ArrayList<String>();
    loop.setBusy(true);
    groups.add(() -> order.add("first"));
    loop.setBusy(false);
    groups.add(() -> order.add("second"));
    loop.runFor(period);

    assertThat(order).containsExactly("first", "second");
  }

  @Test
  void aFullGroupLeavesAtOnce() {
    loop.setBusy(true);
    for (int i = 0; i <= StartGroups.MAX_STARTS; i++) {
      start(groups);
    }

    assertThat(startedAt).hasSize(StartGroups.MAX_STARTS);
    loop.runFor(period);
    assertThat(startedAt).hasSize(StartGroups.MAX_STARTS + 1);
  }
}
