package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.verification.known.Assumption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Histories that break an assumption of the promises, and that the nodes cannot tell from one in
 * which they must act as they do. journal/limits names that other history for each.
 */
class AssumptionsTest {
  private record Copy(MemoryDisk.Image disk, MemoryRecords records) {}

  private static final String STALE = "a read shows the acknowledged put, or is not answered";
  private static final String READABLE = "the acknowledged put can be read";
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");
  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");

  private Fleet fleet = Fleet.founded(1, 3, 1, 3);

  /** Only the lost disk knew of the put, so the copy looks like a sound disk after a reboot. */
  @Test
  @Assumption(that = "An only replica keeps its disk", failsWith = STALE)
  void anOldDiskOfTheOnlyNodeLosesNothing() {
    fleet = Fleet.founded(1, 1, 1, 1);
    fleet.machines.get("n1").seeds = Fleet.peers("n1");
    rollBackTheOnlyReplica();
  }

  private void rollBackTheOnlyReplica() {
    var node = fleet.view().getGroups(1).getReplicas(0);
    var old = copyOf(node);
    put(node);

    rebootOn(node, old);

    assertNoStaleRead(node);
  }

  @Test
  @Assumption(that = "No machine is restored with its memory", failsWith = STALE)
  void aMachineThatIsRestoredWithItsMemoryCatchesUpBeforeItVotes() {
    fleet.kill("n2");
    var old = copyOf("n2");
    var disk = fleet.machines.get("n2").disk;
    var mounted = disk.mount(fleet.scheduler.newLoop());
    var marks = Stream.of(0, 1).map(mounted::mark).toList();
    fleet.cutOff.add("n3");
    fleet.start("n2");
    fleet.scheduler.runFor(5_000);
    put("n1");

    fleet.kill("n2");
    disk.restore(old.disk);
    fleet.machines.get("n2").records = old.records;
    for (int group = 0; group < marks.size(); group++) {
      disk.mount(fleet.scheduler.newLoop()).mark(group, marks.get(group));
    }
    fleet.cutOff.clear();
    fleet.cutOff.add("n1");
    fleet.start("n2");

    assertNoStaleRead("n2");
  }

  /** The network holds the first send for a minute, and its sender dies meanwhile. */
  @Test
  @Assumption(
      that = "A service tolerates a late repeat",
      failsWith = "requests after the workflow's end")
  void noKeyedCallArrivesAfterItsAnswerWasRecorded() {
    var senders = new ArrayList<Object>();
    var arrivals = new ArrayList<Long>();
    fleet.services =
        loop ->
            (_, then) -> {
              senders.add(loop);
              long delayMillis = senders.size() == 1 ? 60_000 : 1;
              fleet.scheduler.after(delayMillis, () -> arrivals.add(fleet.scheduler.millis()));
              loop.after(delayMillis, () -> then.accept(new CallTransport.Responded(200, EMPTY)));
            };
    var jar = Program.pack(List.of(Asking.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    fleet.<Outcome<Status>>await(then -> clients("n1").start("a", "ask", EMPTY, "", then));
    fleet.awaitThat("the call is sent", () -> !senders.isEmpty());
    fleet.machines.keySet().stream()
        .filter(node -> fleet.node(node).loops().stream().anyMatch(senders::contains))
        .toList()
        .forEach(fleet::kill);
    fleet.scheduler.runFor(20_000);
    Outcome<Status> ended = fleet.await(then -> clients(fleet.witness()).status("a", 0, then));
    assertThat(ended.toString()).contains("committed: true");
    arrivals.clear();

    fleet.scheduler.runFor(60_000);

    assertThat(arrivals).as("requests after the workflow's end").isEmpty();
  }

  @Test
  @Assumption(that = "Every voter returns after a power cut", failsWith = READABLE)
  void twoOfThreeServeAfterAPowerCutOfAll() {
    fleet = Fleet.withTokenStore(3, 1);
    put("n1");
    fleet.kill("n3");
    List.of("n1", "n2").forEach(node -> rebootOn(node, copyOf(node)));
    fleet.scheduler.runFor(60_000);

    assertReadable(1);
  }

  @Test
  @Assumption(that = "A death and a power cut do not coincide", failsWith = READABLE)
  void twoOfThreeServeThoughOneRebootsJustAfterTheThirdHasDied() {
    put("n1");
    fleet.kill("n3");
    fleet.scheduler.runFor(5_000);
    rebootOn("n2", copyOf("n2"));
    fleet.scheduler.runFor(60_000);

    assertReadable(1);
  }

  /** Five seconds are enough to name the two as survivors. */
  @Test
  void soTheyDoWithATokenStore() {
    fleet = Fleet.withTokenStore(3, 1);
    twoOfThreeServeThoughOneRebootsJustAfterTheThirdHasDied();
  }

  /** Only a read that gets no answer fails as expected, and not one that gets a wrong answer. */
  private void assertReadable(long copies) {
    var read = copiesAt("n1");
    assertThat(read).as(READABLE).isPresent();
    assertThat(read).hasValue(copies);
  }

  private void put(String node) {
    Outcome<Status> outcome = fleet.await(then -> clients(node).transact("put", PUT, then));
    assertThat(outcome.toString()).contains("committed: true");
  }

  private void assertNoStaleRead(String node) {
    fleet.scheduler.runFor(15_000);
    assertThat(copiesAt(node).orElse(1)).as(STALE).isOne();
  }

  private OptionalLong copiesAt(String node) {
    var notes = Query.newBuilder().setPattern(Patterns.any(Limits.channel("notes", "k"))).build();
    Outcome<Snapshots.Reading> read =
        fleet.await(then -> clients(node).read(List.of(notes), 10, null, then));
    return read instanceof Outcome.Done<Snapshots.Reading>(var page)
        ? OptionalLong.of(page.results().getFirst().stream().mapToLong(Row::getCount).sum())
        : OptionalLong.empty();
  }

  private Copy copyOf(String node) {
    var machine = fleet.machines.get(node);
    return new Copy(machine.disk.image(), machine.records.copy());
  }

  private void rebootOn(String node, Copy copy) {
    var machine = fleet.machines.get(node);
    fleet.kill(node);
    machine.disk.restore(copy.disk);
    machine.disk.cutPower();
    machine.records = copy.records;
    fleet.start(node);
  }

  private ClientService clients(String node) {
    return fleet.node(node).lane(1).clientService();
  }
}
