package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.MigrationResult.Kind;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MigrationFaultsTest {
  private final Fleet fleet = Fleet.founded(1, 9, 1, 3);

  /** A node without a replica, so that all it learns comes over the network. */
  private final String migrating =
      fleet.machines.keySet().stream().filter(id -> !hasReplica(id)).findFirst().orElseThrow();

  private final String other = fleet.view().getGroups(0).getReplicas(0);

  @Test
  void aWorkflowThatEndsWhileTheReplyIsLostIsReportedAsMigrated() {
    deploy(Napper.class);
    start(10);
    deploy(NewNapper.class);
    fleet.dropped = (_, packet) -> packet.getResponse().getHome().hasMigrated();
    var first = beginMigration();
    assertThat(result()).isEqualTo("\"new\"");
    fleet.dropped = (_, _) -> false;

    assertThat(await(first).kind()).isEqualTo(Kind.MIGRATED);
    assertThat(await(beginMigration()))
        .isEqualTo(new MigrationResult("w", Kind.ENDED, "It ended on the latest deploy."));
  }

  @Test
  void aWorkflowThatEndsBeforeTheRequestArrivesIsReportedAsEnded() {
    deploy(Napper.class);
    start(10);
    deploy(NewNapper.class);
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().hasMigrate();
    var migration = beginMigration();
    assertThat(result()).isEqualTo("\"old\"");
    fleet.dropped = (_, _) -> false;

    assertThat(await(migration))
        .isEqualTo(new MigrationResult("w", Kind.ENDED, "It ended on an earlier deploy."));
  }

  @Test
  void aMigrationThatMissedADeployDoesNotMoveAWorkflowBack() {
    deploy(Napper.class);
    fleet.dropped = (_, packet) -> packet.getResponse().hasInspect();
    var migration = beginMigration();
    fleet.scheduler.runFor(100);
    fleet.dropped =
        (to, packet) ->
            to.equals(migrating) && (packet.getResponse().hasInspect() || carriesView(packet));
    deploy(NewNapper.class);
    start(30);
    fleet.dropped = (to, packet) -> to.equals(migrating) && carriesView(packet);
    fleet.scheduler.runFor(10_000);
    assertThat(fleet.node(migrating).view().getTypesMap()).isNotEqualTo(fleet.view().getTypesMap());
    fleet.dropped = (_, _) -> false;

    assertThat(await(migration).kind()).isEqualTo(Kind.CURRENT);
    assertThat(result()).isEqualTo("\"new\"");
  }

  @Test
  void aLostReplayOfTheOldCodeIsNotHeldAgainstTheNew() {
    var losses = new AtomicInteger(1);
    fleet.isolation = loop -> LosingSandbox.on(loop, losses);
    fleet.kill(migrating);
    fleet.start(migrating);
    fleet.awaitRest();
    deploy(FailingNapper.class);
    start(600);
    deploy(FailingNapper.class, Tally.class);

    assertThat(await(beginMigration()).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(await(beginMigration()).kind()).isEqualTo(Kind.MIGRATED);
  }

  private static boolean carriesView(Packet packet) {
    return packet.hasGossip() || packet.getResponse().hasControl();
  }

  private boolean hasReplica(String id) {
    return fleet.view().getGroupsList().stream().anyMatch(it -> it.getReplicasList().contains(id));
  }

  private void deploy(Class<?>... workflows) {
    var jar = Program.pack(List.of(workflows));
    Outcome<Admin.Deployed> outcome =
        fleet.await(then -> fleet.admin(other).deploy(jar, Map.of(), then));
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
  }

  private void start(int seconds) {
    var input = ByteString.copyFromUtf8("{\"seconds\":" + seconds + "}");
    fleet.<Outcome<Status>>await(then -> client().start("w", "nap", input, "", then));
    fleet.scheduler.runFor(100);
  }

  private String result() {
    Outcome<Status> ended = fleet.await(then -> client().status("w", 60_000, then));
    return ((Outcome.Done<Status>) ended).value().getEnding().getResult().toStringUtf8();
  }

  private ClientService client() {
    return fleet.node(other).lane(1).clientService();
  }

  private CompletableFuture<Outcome<List<MigrationResult>>> beginMigration() {
    var outcome = new CompletableFuture<Outcome<List<MigrationResult>>>();
    var migrator = fleet.node(migrating).lane(1).migrator();
    migrator.migrate(List.of("w"), new Migrator.Options(false, false), outcome::complete);
    return outcome;
  }

  private MigrationResult await(CompletableFuture<Outcome<List<MigrationResult>>> outcome) {
    fleet.awaitThat("the migration has ended", outcome::isDone);
    return ((Outcome.Done<List<MigrationResult>>) outcome.join()).value().getFirst();
  }
}
