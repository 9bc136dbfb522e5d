package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.program.ProgramCache;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class DeployTest {
  @Test
  void onceItReturnsEveryNodeHasTheTypeAndCanRunIt() throws IOException {
    var fleet = Fleet.founded(1, 5, 4, 3);
    fleet.loss = 0.05;
    assertThat(deploy(fleet, bulkyJar())).isInstanceOf(Outcome.Done.class);

    for (var id : fleet.machines.keySet()) {
      assertThat(fleet.node(id).view().getTypesMap()).containsKey("greet");
      assertThat(fleet.node(id).view().getServicesMap()).containsEntry("credit", "http://bank");
    }
    fleet.loss = 0;
    for (var id : fleet.machines.keySet()) {
      var clientService = fleet.node(id).lane(1).clientService();
      var input = ByteString.copyFromUtf8("{\"name\":\"Ada\"}");
      fleet.<Outcome<Status>>await(then -> clientService.start(id, "greet", input, "", then));
      Outcome<Status> ended = fleet.await(then -> clientService.status(id, 30_000, then));
      assertThat(ended.toString()).contains("committed: true", "Ada");
    }
  }

  @Test
  void aNodeThatWasDownDuringADeployStartsNothingOnTheOldProgram() {
    var fleet = Fleet.founded(1, 5, 4, 3);
    deploy(fleet, Program.pack(List.of(Greeter.class)));
    var input = ByteString.copyFromUtf8("{\"name\":\"Ada\"}");
    fleet.kill("n5");
    deploy(fleet, Program.pack(List.of(NewGreeter.class)));
    fleet.start("n5");

    var clientService = fleet.node("n5").lane(1).clientService();
    fleet.<Outcome<Status>>await(then -> clientService.start("late", "greet", input, "", then));
    Outcome<Status> ended = fleet.await(then -> clientService.status("late", 30_000, then));
    assertThat(ended.toString()).contains("Welcome back");
  }

  @Test
  void norDoesOneThatHearsNoViewsStartAChildOnIt() {
    var fleet = Fleet.founded(1, 3, 3, 3);
    deploy(fleet, Program.pack(List.of(Greeter.class, Doorman.class)));
    var deaf = fleet.overview().sequencer().leader().equals("n1") ? "n3" : "n1";
    var clients = fleet.node("n2").lane(1).clientService();
    var input = ByteString.copyFromUtf8("{\"name\":\"Ada\"}");
    var ids = IntStream.range(0, 20).mapToObj(i -> "door" + i).toList();
    ids.forEach(id -> clients.start(id, "admit", input, "", _ -> {}));
    fleet.scheduler.runFor(1_000);

    fleet.dropped =
        (to, packet) ->
            to.equals(deaf) && (packet.hasGossip() || packet.getResponse().hasControl());
    deploy(fleet, Program.pack(List.of(NewGreeter.class)));
    fleet.scheduler.runFor(30_000);
    fleet.dropped = (_, _) -> false;
    fleet.scheduler.runFor(30_000);

    for (var id : ids) {
      Outcome<Status> ended = fleet.await(then -> clients.status(id + "-guest", 0, then));
      assertThat(ended.toString()).contains("Welcome back");
    }
  }

  @Test
  void aBadJarIsRefusedAndChangesNothing() {
    var fleet = Fleet.founded(1, 3, 2, 3);
    var before = fleet.view();

    assertThat(deploy(fleet, ByteString.copyFromUtf8("no JAR")))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(deploy(fleet, Program.pack(List.of(Clockwatcher.class))).toString())
        .contains("Refused", "nanoTime");
    assertThat(fleet.view()).isEqualTo(before);
  }

  @Test
  void aMisspeltServiceIsRefusedAndChangesNothing() {
    var fleet = Fleet.founded(1, 3, 2, 3);
    var before = fleet.view();

    assertThat(deploy(fleet, Program.pack(List.of(Borrower.class))).toString())
        .contains("Refused", "never calls 'credit'", "--service credits=URL");
    assertThat(fleet.view()).isEqualTo(before);
  }

  @Test
  void aProgramCanBeHadWhileAnyTwoShardsAreDown() throws IOException {
    for (int survivor = 0; survivor < 3; survivor++) {
      var fleet = Fleet.founded(1, 8, 3, 1);
      deploy(fleet, bulkyJar());
      var view = fleet.view();
      for (int dead : List.of((survivor + 1) % 3, (survivor + 2) % 3)) {
        fleet.kill(view.getGroups(Groups.ofShard(dead)).getReplicas(0));
      }

      var node = fleet.node(view.getGroups(Groups.CONTROL).getReplicas(0));
      var programLoader =
          new ProgramLoader(
              node.lane(0).router(), node.loops().getFirst(), new ProgramCache(LoadResult::of));
      Program program =
          fleet.await(then -> programLoader.load(view.getTypesOrThrow("greet"), then));
      assertThat(program.types()).containsExactly("greet");
    }
  }

  @Test
  void aJarThatWasReplacedAndNeverRanIsRemoved() {
    var fleet = Fleet.founded(1, 3, 1, 3);
    deploy(fleet, Program.pack(List.of(Greeter.class)));
    var replaced = fleet.view().getTypesOrThrow("greet");
    deploy(fleet, Program.pack(List.of(NewGreeter.class)));
    assertThat(fleet.view().getTypesOrThrow("greet")).isNotEqualTo(replaced);
    fleet.scheduler.runFor(600_000);

    var node = fleet.node("n1");
    var found = new ArrayList<Integer>();
    new ProgramLoader(
            node.lane(0).router(), node.loops().getFirst(), new ProgramCache(LoadResult::of))
        .download(replaced, jar -> found.add(jar.size()));
    fleet.scheduler.runFor(10_000);
    assertThat(found).as("copies of a JAR that nothing needs").isEmpty();
  }

  private static Outcome<Admin.Deployed> deploy(Fleet fleet, ByteString jar) {
    return fleet.await(
        then -> fleet.admin("n2").deploy(jar, Map.of("credit", "http://bank"), then));
  }

  /** One of several chunks. */
  private static ByteString bulkyJar() throws IOException {
    var fillerFile = new byte[400_000];
    new Random(1).nextBytes(fillerFile);
    var jar = ByteString.newOutput();
    try (var in = new ZipInputStream(Program.pack(List.of(Greeter.class)).newInput());
        var out = new ZipOutputStream(jar)) {
      for (var entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        add(out, entry.getName(), in.readAllBytes());
      }
      add(out, "ballast", fillerFile);
    }
    return jar.toByteString();
  }

  private static void add(ZipOutputStream jar, String name, byte[] content) throws IOException {
    var entry = new ZipEntry(name);
    entry.setTime(0);
    jar.putNextEntry(entry);
    jar.write(content);
  }
}

final class Greeter {
  record Guest(String name) {}

  @Workflow
  static Guest greet(Flow flow, Guest guest) {
    return guest;
  }
}

final class Doorman {
  @Workflow
  static Greeter.Guest admit(Flow flow, Greeter.Guest guest) {
    flow.sleep(Duration.ofSeconds(20));
    flow.startAfterCommit(flow.id() + "-guest", "greet", guest);
    return guest;
  }
}

final class Clockwatcher {
  record Time(long nanos) {}

  @Workflow
  static Time watch(Flow flow, Time ignored) {
    return new Time(System.nanoTime());
  }
}

final class Borrower {
  record Loan(long cents) {}

  @Workflow
  static Loan borrow(Flow flow, Loan loan) {
    return flow.call(Operation.of("credits", "lend", Loan.class), loan);
  }
}
