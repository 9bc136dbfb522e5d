package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.verification.known.Assumption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Three of five lose power, and one of them stays away. The other four have the same disks in two
 * histories, in one of which only the fifth has an acknowledged put. See
 * journal/limits/T04-three-of-five.md.
 */
class ThreeOfFiveTest {
  private record Copy(String node, MemoryDisk.Image disk, MemoryRecords records) {}

  private static final String READABLE = "the four answer a read";
  private static final List<String> STAYING = List.of("n1", "n2");
  private static final List<String> RETURNING = List.of("n4", "n5");
  private static final String ABSENT = "n3";

  private final Fleet fleet = new Fleet(1, 0);

  @Test
  @Assumption(that = "Three of a group of five keep their power", failsWith = READABLE)
  void theFourServe() {
    loseTheThirdForGood();

    assertThat(keys()).as(READABLE).isPresent();
    assertThat(keys()).hasValue(List.of("early"));
  }

  @Test
  void theySayWhomTheyAwaitAndWhatBringsAllBack() {
    loseTheThirdForGood();
    assertThatTheyWait();

    fleet.start(ABSENT);
    RETURNING.forEach(node -> fleet.await(fleet.admin(node)::trustDisk));
    fleet.awaitRest();

    assertThat(keys()).hasValue(List.of("early"));
  }

  @Test
  void withATokenStoreTheyNeedNobody() {
    fleet.useANewTokenStore();
    loseTheThirdForGood();

    assertThat(keys()).hasValue(List.of("early"));
  }

  @Test
  void theirWaitSavesAPutThatOnlyTheAbsentOneHas() {
    hideAPutOnTheThird();
    assertThatTheyWait();

    fleet.cutOff.clear();
    fleet.awaitRest();

    assertThat(keys()).hasValue(List.of("early", "late"));
  }

  @Test
  void soItDoesWithATokenStore() {
    fleet.useANewTokenStore();
    hideAPutOnTheThird();
    assertThat(keys()).isEmpty();

    fleet.cutOff.clear();
    fleet.awaitRest();

    assertThat(keys()).hasValue(List.of("early", "late"));
  }

  /** Any rule that lets the four go on by themselves does what this operator does. */
  @Test
  void trustingTheirDisksLosesThatPut() {
    hideAPutOnTheThird();

    RETURNING.forEach(node -> fleet.await(fleet.admin(node)::trustDisk));
    fleet.scheduler.runFor(60_000);

    assertThat(keys()).hasValue(List.of("early"));
  }

  private void loseTheThirdForGood() {
    var disks = killTwo();
    fleet.wipe(ABSENT);
    bootOn(disks);
  }

  private void hideAPutOnTheThird() {
    var disks = killTwo();
    fleet.cutOff.addAll(STAYING);
    RETURNING.forEach(fleet::start);
    fleet.scheduler.runFor(15_000);
    put("late");
    RETURNING.forEach(fleet::kill);
    fleet.cutOff.clear();
    fleet.cutOff.add(ABSENT);
    bootOn(disks);
  }

  /** Returns their disks. Their machines keep their marks until {@link #bootOn}. */
  private List<Copy> killTwo() {
    List.of("n1", "n2", "n3", "n4", "n5").forEach(fleet::add);
    assertThat(fleet.found("n1", 1, 5)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
    RETURNING.forEach(fleet::kill);
    fleet.scheduler.runFor(40_000);
    put("early");
    return RETURNING.stream().map(this::copyOf).toList();
  }

  private Copy copyOf(String node) {
    var machine = fleet.machines.get(node);
    return new Copy(node, machine.disk.image(), machine.records.copy());
  }

  private void bootOn(List<Copy> copies) {
    for (var copy : copies) {
      var machine = fleet.machines.get(copy.node);
      machine.disk.restore(copy.disk);
      machine.disk.cutPower();
      machine.records = copy.records;
      fleet.start(copy.node);
    }
    fleet.scheduler.runFor(60_000);
  }

  private void assertThatTheyWait() {
    assertThat(keys()).isEmpty();
    var overview = fleet.overview();
    for (var group : List.of(overview.sequencer(), overview.shards().getFirst())) {
      assertThat(group.waiting())
          .extractingByKeys("n1", "n2", "n4", "n5")
          .allSatisfy(it -> assertThat(it).contains("from n3.", "blank node"));
    }
  }

  private void put(String key) {
    var body = "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(key);
    Outcome<Status> outcome =
        fleet.await(then -> clients().transact(key, ByteString.copyFromUtf8(body), then));
    assertThat(outcome.toString()).contains("committed: true");
  }

  /** Empty if the read gets no answer. */
  private Optional<List<String>> keys() {
    var notes = Patterns.any(ChannelId.newBuilder().setName("notes").build());
    var query = List.of(Query.newBuilder().setPattern(notes).setEveryKey(true).build());
    Outcome<Snapshots.Reading> read = fleet.await(then -> clients().read(query, 10, null, then));
    return read instanceof Outcome.Done<Snapshots.Reading>(var page)
        ? Optional.of(page.results().getFirst().stream().map(Row::getKey).sorted().toList())
        : Optional.empty();
  }

  private ClientService clients() {
    return fleet.node(fleet.witness()).lane(1).clientService();
  }
}
