package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.program.ProgramCache;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.ProgramHashes;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A JAR that a deploy has replaced stays for as long as anything may need it, and no longer. */
class JarCollectionTest {
  private static final long ROUND_MILLIS = 150_000;
  private static final ByteString OLD = Program.pack(List.of(OldRelay.class));
  private static final ByteString NEW = Program.pack(List.of(NewRelay.class));
  private static final ByteString MENDED = Program.pack(List.of(MendedRelay.class));

  private Fleet fleet = founded(Duration.ofSeconds(1));
  private int rounds;

  @Test
  void aSleepingWorkflowKeepsItsJarAcrossASplit() {
    deploy(OLD);
    var id =
        IntStream.range(0, 100)
            .mapToObj(i -> "w" + i)
            .filter(it -> new ShardMap(2, 4).shardOf(it) == 3)
            .findFirst()
            .orElseThrow();
    start(id, 300_000, 0);
    deploy(NEW);
    fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(4, then));
    collect();
    assertThat(Groups.shardCount(fleet.view())).isEqualTo(4);
    assertThat(isStored(OLD)).isTrue();

    fleet.scheduler.runFor(ROUND_MILLIS);
    collect();
    assertThat(isStored(OLD)).isFalse();
  }

  @Test
  void soDoesAJournalUntilItIsPurged() {
    fleet = founded(Duration.ofSeconds(200));
    deploy(OLD);
    start("w", 0, 0);
    deploy(NEW);
    collect();
    assertThat(isStored(OLD)).isTrue();

    collect();
    assertThat(isStored(OLD)).isFalse();
  }

  @Test
  void soDoesAChildThatIsPromisedAndCannotStartYet() {
    deploy(OLD);
    start("parent", 5_000, 8);
    deploy(NEW);
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().hasChild();
    fleet.scheduler.runFor(10_000);
    deploy(OLD);
    collect();
    assertThat(isStored(NEW)).isTrue();

    fleet.dropped = (_, _) -> false;
    collect();
    assertThat(isStored(NEW)).isFalse();
  }

  @Test
  void aSurveyEndsWhileAscendingIdsArriveFasterThanItsTicksRead() {
    var policy = new HomePolicy(Duration.ofSeconds(1), Duration.ofDays(1), false);
    var cluster = new SoloCluster(1, 1, new Shard.Settings(policy), _ -> (_, _) -> {});
    var unused = ProgramHashes.newBuilder().addHashes(Digests.sha256(OLD));
    var survey = Request.newBuilder().setProgram(ProgramRequest.newBuilder().setSurvey(unused));
    var put = ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"c\",\"key\":\"k\",\"tuple\":{}}]}");
    var reports = new ArrayList<Response>();

    for (int i = 0; i < 20_000; i++) {
      cluster.lane().clientService().transact("t%06d".formatted(i), put, _ -> {});
      cluster.scheduler().runFor(1);
      if (i >= 3_000 && i % 1_000 == 0) {
        cluster.lane().router().ask(Groups.ofShard(0), survey.build(), reports::add);
      }
    }

    assertThat(reports).map(it -> it.getProgram().getSurveyed().getDone()).contains(false, true);
  }

  @Test
  void aStartThatChoseItsProgramBeforeThatWasRemovedIsRefused() {
    deploy(OLD);
    var late =
        Start.newBuilder()
            .setWorkflow("late")
            .setType("relay")
            .setInput(input(0, 0))
            .setSecret(ByteString.copyFrom(new byte[16]))
            .setProgram(Digests.sha256(OLD));
    deploy(NEW);
    collect();
    assertThat(isStored(OLD)).isFalse();

    var router = fleet.node("n1").lane(0).router();
    HomeResponse response =
        fleet.await(then -> router.askHome("late", HomeRequest.newBuilder().setStart(late), then));
    assertThat(response.hasRefusal()).isTrue();
    assertThat(start("late", 0, 0)).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void soIsAMigrationToIt() {
    deploy(OLD);
    start("w", 86_400_000, 0);
    deploy(MENDED);
    var lost = new ArrayList<HomeRequest>();
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getHome().hasMigrate() && lost.add(packet.getRequest().getHome());
    int home = Groups.ofShard(ShardMap.of(fleet.view()).shardOf("w"));
    var other = fleet.view().getGroups(home).getPreferredLeader().equals("n1") ? "n2" : "n1";
    var lane = fleet.node(other).lane(0);
    lane.migrator().migrate(List.of("w"), new Migrator.Options(false, false), _ -> {});
    fleet.awaitThat("the migration is sent", () -> !lost.isEmpty());
    deploy(OLD);
    collect();
    assertThat(isStored(MENDED)).isFalse();

    fleet.dropped = (_, _) -> false;
    HomeResponse response =
        fleet.await(then -> lane.router().askHome("w", lost.getFirst().toBuilder(), then));
    assertThat(response.getMigrated()).isFalse();
  }

  @Test
  void aLateRemovalSparesAJarThatWasDeployedAgain() {
    deploy(OLD);
    deploy(NEW);
    collect();
    var removal =
        ProgramRequest.newBuilder()
            .setRemove(Digests.sha256(OLD))
            .setVersion(fleet.view().getProgramsClosedIn());
    deploy(OLD);

    var request = Request.newBuilder().setProgram(removal).build();
    for (int group : List.of(Groups.ofShard(0), Groups.ofShard(1))) {
      fleet.<Response>await(then -> fleet.node("n1").lane(0).router().ask(group, request, then));
    }
    assertThat(isStored(OLD)).isTrue();
  }

  private static Fleet founded(Duration journals) {
    var fleet =
        new Fleet(1, 3, new Shard.Settings(new HomePolicy(journals, Duration.ofDays(1), false)));
    assertThat(fleet.found("n1", 2, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    return fleet;
  }

  /** Replaces another type's program, which makes a round due, and waits for that. */
  private void collect() {
    if (rounds++ == 0) {
      deploy(Program.pack(List.of(Greeter.class)));
    }
    deploy(Program.pack(List.of(rounds % 2 == 0 ? Greeter.class : NewGreeter.class)));
    fleet.scheduler.runFor(ROUND_MILLIS);
  }

  private void deploy(ByteString jar) {
    Outcome<Admin.Deployed> outcome =
        fleet.await(then -> fleet.admin("n2").deploy(jar, Map.of(), then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private Outcome<Status> start(String id, long sleepMillis, int children) {
    var clients = fleet.node("n1").lane(0).clientService();
    return fleet.await(then -> clients.start(id, "relay", input(sleepMillis, children), "", then));
  }

  private static ByteString input(long sleepMillis, int children) {
    return ByteString.copyFromUtf8(
        "{\"children\":%d,\"sleepMillis\":%d}".formatted(children, sleepMillis));
  }

  private boolean isStored(ByteString jar) {
    var node = fleet.node("n1");
    var found = new ArrayList<ByteString>();
    var cancel =
        new ProgramLoader(
                node.lane(0).router(), node.loops().getFirst(), new ProgramCache(LoadResult::of))
            .download(Digests.sha256(jar), found::add);
    fleet.scheduler.runFor(10_000);
    cancel.run();
    return found.contains(jar);
  }
}

final class OldRelay {
  record Leg(long sleepMillis, int children) {}

  @Workflow
  static void relay(Flow flow, Leg leg) {
    flow.sleep(Duration.ofMillis(leg.sleepMillis));
    for (int i = 0; i < leg.children; i++) {
      flow.startAfterCommit("relay", new Leg(0, 0));
    }
  }
}

final class MendedRelay {
  record Leg(long sleepMillis, int children) {}

  @Workflow
  static void relay(Flow flow, Leg leg) {
    flow.sleep(Duration.ofMillis(leg.sleepMillis));
  }
}

final class NewRelay {
  record Leg(long sleepMillis, int children) {}

  @Workflow
  static void relay(Flow flow, Leg leg) {}
}
