package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UsedIdsTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");
  private static final HomePolicy BRIEF =
      new HomePolicy(Duration.ofSeconds(1), Duration.ofSeconds(2), false);

  private final Fleet fleet = new Fleet(1, 3, new Shard.Settings(BRIEF));

  @BeforeEach
  void commitAndPurge() {
    fleet.found("n1", 1, 3);
    fleet.awaitRest();
    assertThat(putAll("old")).allMatch(UsedIdsTest::isCommitted);
    fleet.scheduler.runFor(20_000);
  }

  @Test
  void aRepeatAfterTheRetentionIsRefused() {
    assertOnlyNewIdsCommit();
  }

  @Test
  void soItIsAfterARestartOfAll() {
    NODES.forEach(fleet::kill);
    NODES.forEach(fleet::start);
    fleet.awaitRest();

    assertOnlyNewIdsCommit();
  }

  @Test
  void soItIsAfterASplit() {
    Outcome<Integer> asked = fleet.await(then -> fleet.admin("n1").reshard(4, then));
    assertThat(asked).isInstanceOf(Outcome.Done.class);
    fleet.awaitThat("all shards serve", () -> Groups.shardCount(fleet.view()) == 4);
    fleet.scheduler.runFor(10_000);

    assertOnlyNewIdsCommit();
  }

  @Test
  void aRepeatOfATypeThatIsGoneIsNotCalledInvalid() {
    var input = ByteString.copyFromUtf8("{}");
    Outcome<Status> outcome =
        fleet.await(
            then ->
                fleet.node("n1").lane(1).clientService().start("old0", "gone", input, "", then));

    assertThat(outcome).matches(UsedIdsTest::isForgotten);
  }

  @Test
  void nobodyIsToldThatThereWasNoSuchWorkflow() {
    var lane = fleet.node("n1").lane(1);
    var clients = lane.clientService();

    assertThat(fleet.<Outcome<Status>>await(then -> clients.status("old0", 0, then)))
        .matches(UsedIdsTest::isForgotten);
    assertThat(fleet.<Outcome<Status>>await(then -> clients.cancel("old0", then)))
        .matches(UsedIdsTest::isForgotten);
    assertThat(fleet.<Outcome<Export>>await(then -> lane.inspector().export("old0", then)))
        .matches(UsedIdsTest::isForgotten);
  }

  @Test
  void theIdThatAChildWasGivenStartsNothingEither() {
    var jar = Program.pack(List.of(Heirs.class));
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(jar, Map.of(), then));
    var clients = fleet.node("n1").lane(1).clientService();
    var input = ByteString.copyFromUtf8("{}");
    fleet.<Outcome<Status>>await(then -> clients.start("p", "bequeath", input, "", then));
    Outcome<Status> parent = fleet.await(then -> clients.status("p", 5_000, then));
    var result = ((Outcome.Done<Status>) parent).value().getEnding().getResult();
    var child = result.toStringUtf8().replace("\"", "");
    fleet.scheduler.runFor(20_000);

    assertThat(
            fleet.<Outcome<Status>>await(then -> clients.start(child, "inherit", input, "", then)))
        .matches(UsedIdsTest::isForgotten);
  }

  @Test
  void aSchedulesTimeRunsOnceWhoeverStartsItFirst() {
    var jar = Program.pack(List.of(Heirs.class));
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(jar, Map.of(), then));
    var triggers = fleet.node("n1").lane(0).triggers();
    var now = Instant.ofEpochSecond(fleet.node("n1").loops().getFirst().wallMillis() / 1_000);
    var early = "s@" + now.plusSeconds(30);
    assertThat(inherit(early)).isInstanceOf(Outcome.Done.class);
    var spec = "{\"kind\": \"schedule\", \"type\": \"inherit\", \"cron\": \"* * * * * *\"}";
    fleet.<Outcome<Json>>await(
        then -> triggers.define("s", Json.parse(ByteString.copyFromUtf8(spec)), then));
    fleet.scheduler.runFor(20_000);

    for (int second = 0; second < 40; second++) {
      assertThat(inherit(early)).matches(UsedIdsTest::isForgotten);
      fleet.scheduler.runFor(1_000);
    }
    assertThat(inherit("s@" + now.plusSeconds(35))).matches(UsedIdsTest::isForgotten);
  }

  private Outcome<Status> inherit(String id) {
    var clients = fleet.node("n1").lane(1).clientService();
    return fleet.await(
        then -> clients.start(id, "inherit", ByteString.copyFromUtf8("{}"), "", then));
  }

  private void assertOnlyNewIdsCommit() {
    assertThat(putAll("old")).allMatch(UsedIdsTest::isForgotten);
    assertThat(putAll("new")).allMatch(UsedIdsTest::isCommitted);
  }

  private List<Outcome<Status>> putAll(String prefix) {
    var clients = fleet.node("n1").lane(1).clientService();
    return IntStream.range(0, 20)
        .<Outcome<Status>>mapToObj(
            n -> fleet.await(then -> clients.transact(prefix + n, PUT, then)))
        .toList();
  }

  private static boolean isCommitted(Outcome<Status> outcome) {
    return outcome instanceof Outcome.Done<Status>(var status) && status.getEnding().getCommitted();
  }

  private static boolean isForgotten(Outcome<?> outcome) {
    return outcome instanceof Outcome.Refused<?>(var why, _) && why == Outcome.Why.FORGOTTEN;
  }
}
