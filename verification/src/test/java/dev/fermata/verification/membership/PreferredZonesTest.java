package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Six nodes, of which n1 and n2 are in the zone a, n3 and n4 in b, and n5 and n6 in c. */
class PreferredZonesTest {
  private final Fleet fleet = new Fleet(1, 0);

  PreferredZonesTest() {
    for (int i = 0; i < 6; i++) {
      var node =
          MemoryNode.info("n" + (i + 1)).toBuilder().setZone(Character.toString('a' + i / 2));
      fleet.add(node.build(), Fleet.peers("n1", "n3", "n5"));
    }
    fleet.found("n1", 8, 3);
    fleet.awaitRest();
  }

  @Test
  void leadsAreSpreadOverThoseZonesUntilThatIsUndone() {
    assertThat(prefer(Stamps.NONE, "a", "b")).isEqualTo(new Outcome.Done<>(List.of("a", "b")));
    fleet.awaitRest();
    assertThat(leaders()).containsOnly("n1", "n2", "n3", "n4");

    prefer(Stamps.NONE);
    fleet.awaitRest();
    assertThat(leaders()).containsAll(fleet.machines.keySet());
  }

  /** An election favours the lower name, so the zone a wins those that c leaves. */
  @Test
  void theyStayThereWhileOneOfThemIsLeftAndReturnAfterwards() {
    prefer(Stamps.NONE, "b", "c");
    fleet.awaitRest();

    Stream.of("n5", "n6").forEach(fleet::kill);
    fleet.scheduler.runFor(8_000);
    assertThat(leaders()).containsOnly("n3", "n4");

    Stream.of("n5", "n6").forEach(fleet::start);
    fleet.awaitRest();
    assertThat(leaders()).containsOnly("n3", "n4", "n5", "n6");
  }

  @Test
  void theOthersLeadWhileNoneIsLeft() {
    prefer(Stamps.NONE, "c");
    fleet.awaitRest();
    var load = new Load(fleet);

    Stream.of("n5", "n6").forEach(fleet::kill);
    fleet.scheduler.runFor(60_000);
    assertThat(leaders()).containsOnly("n1", "n2", "n3", "n4");

    Stream.of("n5", "n6").forEach(fleet::start);
    fleet.scheduler.runFor(5_000);
    fleet.awaitRest();
    assertThat(leaders()).containsOnly("n5", "n6");
    load.verify();
  }

  /** Followers that lead nothing would otherwise be given a share. */
  @Test
  void noWorkflowIsSentToAnotherZone() {
    prefer(Stamps.NONE, "a");
    fleet.awaitRest();
    var jar = Program.pack(List.of(Copying.class));
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(jar, Map.of(), then));
    int[] wakes = {0};
    fleet.dropped =
        (to, packet) -> {
          wakes[0] += packet.hasWake() && !List.of("n1", "n2").contains(to) ? 1 : 0;
          return false;
        };

    var input = ByteString.copyFromUtf8("{\"keys\":[\"k\"]}");
    var clients = fleet.node("n1").lane(0).clientService();
    IntStream.range(0, 50).forEach(i -> clients.start("w" + i, "copy", input, "", _ -> {}));
    fleet.scheduler.runFor(5_000);

    Outcome<Status> last = fleet.await(then -> clients.status("w49", 0, then));
    assertThat(last.toString()).contains("committed: true");
    assertThat(wakes[0]).isZero();
  }

  @Test
  void anUnknownZoneOrALateRequestChangesNothing() {
    var earlier = stamp();
    prefer(stamp(), "b");

    assertThat(prefer(stamp(), "a", "d").toString()).contains("zone 'd'", "[a, b, c]");
    assertThat(prefer(earlier, "a")).isEqualTo(Stamps.overtaken());
    assertThat(fleet.view().getPreferredZonesList()).containsExactly("b");
  }

  private Stamp stamp() {
    return Stamps.at(fleet.<Position>await(fleet.node("n1").lane(0).positions()::next));
  }

  private Outcome<List<String>> prefer(Stamp stamp, String... zones) {
    return fleet.await(then -> fleet.admin("n1").preferZones(List.of(zones), stamp, then));
  }

  private List<String> leaders() {
    var overview = fleet.overview();
    return Stream.concat(Stream.of(overview.sequencer()), overview.shards().stream())
        .map(ClusterOverview.Group::leader)
        .toList();
  }
}
