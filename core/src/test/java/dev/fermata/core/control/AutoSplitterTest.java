package dev.fermata.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Timings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Heartbeat;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sizes on disk follow a split only once the states are compacted, which may be never. */
class AutoSplitterTest {
  private static final NodeInfo NODE = NodeInfo.newBuilder().setId("n1").setStorage(true).build();

  private View view =
      InitialView.of("c", List.of(NODE), 3, 1).toBuilder()
          .setAutoSplit(AutoSplitter.DEFAULT)
          .build();

  @Test
  void sizesThatDoNotFallCauseNoFurtherSplit() {
    assertThat(shardsAfterAnHourAt(11)).isEqualTo(6);
    assertThat(shardsAfterAnHourAt(12)).isEqualTo(6);
  }

  @Test
  void sizesThatFallAndGrowAgainDo() {
    assertThat(shardsAfterAnHourAt(11)).isEqualTo(6);
    assertThat(shardsAfterAnHourAt(6)).isEqualTo(6);
    assertThat(shardsAfterAnHourAt(11)).isEqualTo(12);
  }

  @Test
  void shardsThatAreFarTooLargeAreDoubledAsOftenAsItTakes() {
    assertThat(shardsAfterAnHourAt(45)).isEqualTo(24);
  }

  /** Each hour has a new control leader. */
  private int shardsAfterAnHourAt(long gibibytes) {
    var heartbeats = new HeartbeatTable(view, 0, Timings.DEFAULT.control());
    var splitter = new AutoSplitter(heartbeats);
    for (long millis = 0; millis < 3_600_000; millis += 1_000) {
      var heartbeat = Heartbeat.newBuilder().setNode(NODE).setSpareBytes(Long.MAX_VALUE);
      for (int group = 0; group < view.getGroupsCount(); group++) {
        heartbeat.putRequestRates(group, 0).putStateBytes(group, gibibytes << 30);
      }
      heartbeats.onHeartbeat(heartbeat.build(), () -> {});
      var draft = new ViewBuilder(view);
      splitter.enterInto(draft, millis);
      draft.noteServingShards(ShardMap.MAX_SHARDS);
      view = draft.build();
    }
    return Groups.shardCount(view);
  }
}
