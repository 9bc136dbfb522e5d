package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home releases reservations while the shard of some of them is down. */
class ReleasesTest {
  private final Fleet fleet = Fleet.founded(1, 2, 2, 1);
  private final String survivor = fleet.view().getGroups(Groups.CONTROL).getPreferredLeader();
  private final Lane lane = fleet.node(survivor).lane(1);

  @Test
  void aCancelFreesCopiesOnAHealthyShard() {
    cancelBehind(20);
  }

  @Test
  void alsoBehindManyReleasesForTheOneThatIsDown() {
    cancelBehind(300);
  }

  private void cancelBehind(int stuck) {
    var jar = Program.pack(List.of(Hoarder.class));
    this.<Admin.Deployed>done(then -> fleet.admin(survivor).deploy(jar, Map.of(), then));
    var ids = namesOn(true).subList(0, stuck + 1);
    var healthy = ids.getLast();
    var down = namesOn(false).getFirst();
    var put = "{'put': [{'channel': 'stock', 'key': '%s', 'tuple': {}, 'count': %d}]}";
    transact("few", put.formatted(healthy, 1));
    transact("many", put.formatted(down, stuck));
    for (var id : ids) {
      var wish = json("{'item': '%s'}".formatted(id.equals(healthy) ? healthy : down));
      this.<Status>done(then -> lane.clientService().start(id, "hoard", wish, "", then));
    }
    fleet.scheduler.runFor(3_000);
    var take = "{'take': [{'channel': 'stock', 'key': '%s'}]}".formatted(healthy);
    var rivals = namesOn(true).reversed();
    assertThat(transact(rivals.get(0), take)).isEqualTo("reserved");

    var victim = nodeOf(down);
    fleet.kill(victim);
    ids.forEach(id -> this.<Status>done(then -> lane.clientService().cancel(id, then)));
    fleet.scheduler.runFor(20_000);

    assertThat(transact(rivals.get(1), take)).as("the rival's refusal").isEmpty();

    fleet.start(victim);
    fleet.scheduler.runFor(120_000);
    var rest = "{'take': [{'channel': 'stock', 'key': '%s', 'count': %d}]}".formatted(down, stuck);
    assertThat(transact(rivals.get(2), rest)).as("the refusal once the shard is back").isEmpty();
  }

  private String transact(String id, String body) {
    Status status = done(then -> lane.clientService().transact(id, json(body), then));
    return status.getEnding().getReason();
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    return ((Outcome.Done<T>) fleet.await(request)).value();
  }

  private List<String> namesOn(boolean theSurvivor) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "n" + i)
        .filter(name -> nodeOf(name).equals(survivor) == theSurvivor)
        .toList();
  }

  private String nodeOf(String name) {
    return fleet.view().getGroups(Groups.ofShard(lane.router().shardOf(name))).getPreferredLeader();
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
