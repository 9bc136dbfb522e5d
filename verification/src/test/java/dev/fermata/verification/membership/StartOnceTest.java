package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the cluster itself starts runs once, though outcomes are kept for only two seconds. */
class StartOnceTest {
  private static final ByteString JAR = Program.pack(List.of(Payouts.class));
  private static final HomePolicy BRIEF =
      new HomePolicy(Duration.ofSeconds(1), Duration.ofSeconds(2), false);

  private final Fleet fleet = new Fleet(1, 4, new Shard.Settings(BRIEF));

  @BeforeEach
  void found() {
    assertThat(fleet.found("n1", 4, 1)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    this.<Admin.Deployed>done(then -> fleet.admin("n1").deploy(JAR, Map.of(), then));
    fleet.scheduler.runFor(3_000);
  }

  @Test
  void aChildIsNotStartedAgainAfterItsSiblingsHomeWasDown() {
    var shards = shardsAwayFromControl();
    int down = shards.get(0);
    int home = shards.get(1);
    fleet.kill(nodeOf(down));
    start(nameOn(home, "parent"), "payAll", nameOn(home, "key"));
    fleet.scheduler.runFor(15_000);

    fleet.kill(nodeOf(home));
    fleet.start(nodeOf(home));
    fleet.start(nodeOf(down));
    fleet.scheduler.runFor(20_000);

    assertThat(paid()).hasSize(20).allMatch(row -> row.getCount() == 1);
    assertAllArePurged();
  }

  @Test
  void aStartThatArrivesAfterItsChildWasPurgedDoesNothing() {
    var starts = new ArrayList<HomeRequest>();
    fleet.observer =
        packet -> {
          if (packet.getRequest().getHome().hasChild()) {
            starts.add(packet.getRequest().getHome());
          }
        };
    start("parent", "payAll", "key");
    fleet.scheduler.runFor(10_000);
    assertAllArePurged();

    assertThat(starts).isNotEmpty();
    for (var late : List.copyOf(starts)) {
      lane().router().askHome(late.getChild().getWorkflow(), late.toBuilder(), _ -> {});
    }
    fleet.scheduler.runFor(5_000);

    assertThat(paid()).hasSize(20).allMatch(row -> row.getCount() == 1);
  }

  @Test
  void aTimeOfAScheduleDoesNotRunAgainAfterTheTriggersShardWasDown() {
    int down = lane().router().shardOf("");
    long now = fleet.node("n1").loops().getFirst().wallMillis();
    var due = Instant.ofEpochSecond(now / 1_000 + 4);
    var name =
        IntStream.range(0, 100)
            .mapToObj(i -> "nightly" + i)
            .filter(it -> lane().router().shardOf(it + "@" + due) != down)
            .findFirst()
            .orElseThrow();
    var time = due.atZone(ZoneOffset.UTC);
    var spec =
        "{'kind':'schedule','type':'pay','cron':'%d %d %d * * *','input':{'key':'%s','seconds':3}}"
            .formatted(
                time.getSecond(), time.getMinute(), time.getHour(), nameOn((down + 1) % 4, "k"));
    this.<Json>done(then -> lane().triggers().define(name, Json.parse(json(spec)), then));
    fleet.scheduler.runFor(5_000);

    // The node stays up, since it may also hold the control group.
    fleet.dropped =
        (to, packet) ->
            to.equals(nodeOf(down))
                && (packet.getResponse().hasHome() || packet.getRequest().hasSpace());
    fleet.scheduler.runFor(45_000);
    fleet.dropped = (_, _) -> false;
    fleet.kill(nodeOf(down));
    fleet.start(nodeOf(down));
    fleet.scheduler.runFor(25_000);

    assertThat(paid()).singleElement().matches(row -> row.getCount() == 1);
    assertAllArePurged();
  }

  @Test
  void aRunThatWasRecordedStartsThoughItsScheduleIsDeletedBeforeTheStartArrives() {
    var own = nodeOf(lane().router().shardOf(""));
    long now = fleet.node("n1").loops().getFirst().wallMillis();
    var due = Instant.ofEpochSecond(now / 1_000 + 4);
    var name =
        IntStream.range(0, 100)
            .mapToObj(i -> "nightly" + i)
            .filter(it -> !nodeOf(lane().router().shardOf(it + "@" + due)).equals(own))
            .findFirst()
            .orElseThrow();
    var time = due.atZone(ZoneOffset.UTC);
    var spec =
        "{'kind':'schedule','type':'pay','cron':'%d %d %d * * *','input':{'key':'k','seconds':0}}"
            .formatted(time.getSecond(), time.getMinute(), time.getHour());
    this.<Json>done(then -> lane().triggers().define(name, Json.parse(json(spec)), then));
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().getStart().hasStarter();
    fleet.scheduler.runFor(6_000);

    Outcome<Json> deleted = fleet.await(then -> lane().triggers().delete(name, then));
    fleet.dropped = (_, _) -> false;
    for (int tries = 0; tries < 20 && !(deleted instanceof Outcome.Done); tries++) {
      fleet.scheduler.runFor(1_000);
      deleted = fleet.await(then -> lane().triggers().delete(name, then));
    }
    fleet.scheduler.runFor(20_000);

    assertThat(deleted).isInstanceOf(Outcome.Done.class);
    assertThat(paid()).singleElement().matches(row -> row.getCount() == 1);
  }

  /** Its first run cannot start, so the later times are owed when the delete pauses it. */
  @Test
  void aScheduleThatIsResumedAfterAFailedDeleteStartsTheTimesThatItOwed() {
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().getStart().hasStarter();
    var spec =
        "{'kind':'schedule','type':'pay','cron':'* * * * * *','overlap':'wait','missed':'all','input':{'key':'k','seconds':0}}";
    this.<Json>done(then -> lane().triggers().define("often", Json.parse(json(spec)), then));
    fleet.scheduler.runFor(15_000);
    assertThat(paid()).hasSizeLessThan(5);
    Outcome<Json> deleted = fleet.await(then -> lane().triggers().delete("often", then));
    assertThat(deleted).isNotInstanceOf(Outcome.Done.class);

    fleet.dropped = (_, _) -> false;
    this.<Json>done(then -> lane().triggers().setPaused("often", false, then));
    fleet.scheduler.runFor(30_000);

    assertThat(paid()).hasSizeGreaterThanOrEqualTo(42).allMatch(row -> row.getCount() == 1);
  }

  /** The clocks are ahead twice, and come to those times again long after the runs were purged. */
  @Test
  void aTimeThatRanByAWrongClockDoesNotRunAgainWhenItComes() {
    var spec =
        "{'kind':'schedule','type':'pay','cron':'*/5 * * * * *','input':{'key':'k','seconds':0}}";
    this.<Json>done(then -> lane().triggers().define("often", Json.parse(json(spec)), then));
    for (long jumpMillis : List.of(0L, 90_000L, 90_000L, -180_000L)) {
      fleet.machines.keySet().stream()
          .flatMap(node -> fleet.node(node).loops().stream())
          .forEach(loop -> loop.jumpWallClock(jumpMillis));
      fleet.scheduler.runFor(12_000);
    }
    int before = paid().size();
    fleet.scheduler.runFor(20_000);
    assertThat(paid()).as("it goes on once the clocks are right").hasSizeGreaterThan(before + 2);

    fleet.scheduler.runFor(200_000);

    assertThat(paid()).allMatch(row -> row.getCount() == 1);
    assertThat(paid())
        .as("each time of the three minutes that the clocks had run through or skipped")
        .filteredOn(row -> row.getTuple().toStringUtf8().matches(".*T00:0[123]:.*"))
        .hasSize(36);
  }

  /** The clocks are a year ahead, and jump more often than a schedule keeps spans. */
  @Test
  void aScheduleGoesOnAfterAClockThatJumpedOften() {
    define("*/5 * * * * *");
    long year = 365L * 86_400_000;
    jump(0);
    jump(year);
    for (int i = 0; i < 34; i++) {
      jump(3_600_000);
    }
    jump(-year - 34 * 3_600_000L);
    fleet.scheduler.runFor(20_000);
    int before = paid().size();
    fleet.scheduler.runFor(60_000);
    assertThat(paid().size() - before).as("runs in a minute, with right clocks").isGreaterThan(9);
  }

  /** A daily schedule has run through three wrong days, and is then changed to every 5 s. */
  @Test
  void aChangedScheduleRunsTimesThatTheOldOneNeverHad() {
    define("0 0 0 * * *");
    jump(0);
    for (int i = 0; i < 3; i++) {
      jump(86_400_000);
      fleet.scheduler.runFor(23_000); // An idle schedule reads the clock only now and then.
    }
    jump(-2 * 86_400_000L + 3_600_000);
    define("*/5 * * * * *");
    fleet.scheduler.runFor(20_000);
    int before = paid().size();
    fleet.scheduler.runFor(60_000);
    assertThat(paid().size() - before).as("runs in a minute, with right clocks").isGreaterThan(9);
  }

  @Test
  void theTimesOfAPauseDoNotRunThoughANodeWithASlowClockResumesIt() {
    define("* * * * * *");
    fleet.scheduler.runFor(5_000);
    this.<Json>done(then -> lane().triggers().setPaused("often", true, then));
    fleet.scheduler.runFor(20_000);
    int before = paid().size();

    var slow = fleet.node(controlNode().equals("n1") ? "n2" : "n1");
    slow.loops().forEach(loop -> loop.jumpWallClock(-30_000));
    this.<Json>done(then -> slow.lane(1).triggers().setPaused("often", false, then));
    fleet.scheduler.runFor(5_000);

    assertThat(paid().size() - before).isBetween(3, 6);
  }

  private void define(String cron) {
    var spec = "{'kind':'schedule','type':'pay','cron':'%s','input':{'key':'k','seconds':0}}";
    this.<Json>done(
        then -> lane().triggers().define("often", Json.parse(json(spec.formatted(cron))), then));
  }

  private void jump(long millis) {
    fleet.machines.keySet().stream()
        .flatMap(node -> fleet.node(node).loops().stream())
        .forEach(loop -> loop.jumpWallClock(millis));
    fleet.scheduler.runFor(12_000);
  }

  private void assertAllArePurged() {
    for (var row : paid()) {
      var id = ((Json.Text) Json.parse(row.getTuple()).at(List.of("workflow"))).value();
      Outcome<Status> status = fleet.await(then -> lane().clientService().status(id, 0, then));
      assertThat(status).as(id).isInstanceOf(Outcome.Refused.class);
    }
  }

  private List<Integer> shardsAwayFromControl() {
    return IntStream.range(0, 4).filter(it -> !nodeOf(it).equals(controlNode())).boxed().toList();
  }

  private String controlNode() {
    return fleet.view().getGroups(0).getPreferredLeader();
  }

  private String nodeOf(int shard) {
    return fleet.view().getGroups(Groups.ofShard(shard)).getPreferredLeader();
  }

  private String nameOn(int shard, String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(i -> prefix + i)
        .filter(it -> lane().router().shardOf(it) == shard)
        .findFirst()
        .orElseThrow();
  }

  private void start(String id, String type, String key) {
    var input = json("{'key':'" + key + "','seconds':0}");
    this.<Status>done(then -> lane().clientService().start(id, type, input, "", then));
  }

  private List<Row> paid() {
    var all = List.of(Patterns.everyKeyOf("paid"));
    Snapshots.Reading page = done(then -> lane().clientService().read(all, 1_000, null, then));
    return page.results().getFirst();
  }

  private Lane lane() {
    return fleet.node(controlNode()).lane(1);
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    var outcome = fleet.await(request);
    if (outcome instanceof Outcome.Done<T>(var value)) {
      return value;
    }
    throw new AssertionError(outcome);
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
