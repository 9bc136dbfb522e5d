package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.ImageConverter;
import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Finished;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Starter;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finished workflows are purged by age or by size, oldest first. */
class RetentionTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration DAY = Duration.ofDays(1);
  private static final int WORKFLOWS = 1_000;

  private final MeasuredHome replica = new MeasuredHome();

  @Test
  void purgingReadsNoSmallWorkflowAndLeavesWhatARepeatNeeds() {
    finishAll(500);
    replica.restart();
    assertThat(journals()).isEqualTo(WORKFLOWS);

    replica.reads = 0;
    purge(new HomePolicy(HOUR, DAY, false), 2 * HOUR.toMillis());
    assertThat(replica.reads).isLessThan(WORKFLOWS / 10);
    assertThat(journals()).isZero();
    assertThat(start("w7", 500, 0).getStatus().hasEnding()).isTrue();
    assertThat(start("w7", 501, 0).getRefusal()).isEqualTo(HomeResponse.Refusal.ID_TAKEN);

    purge(new HomePolicy(HOUR, DAY, false), 2 * DAY.toMillis());
    assertThat(outcomes()).isZero();
    assertThat(replica.home.retention.journalBytes()).isZero();
    assertThat(replica.home.retention.outcomeBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5_000})
  void aPurgedIdStartsNothing(int inputBytes) {
    finishAll(inputBytes);
    purge(new HomePolicy(HOUR, DAY, false), 2 * DAY.toMillis());
    replica.restart();

    assertThat(start("w7", inputBytes, 2 * DAY.toMillis()).getRefusal())
        .isEqualTo(HomeResponse.Refusal.ID_USED);
    assertThat(outcomes()).isZero();
  }

  @Test
  void allIdsAreKeptButThoseOfTheTriggersOwnTransactions() {
    var parent = Starter.newBuilder().setParent("p");
    for (var start :
        List.of(
            Start.newBuilder().setWorkflow("by-trigger").setParty(Party.TRIGGERS),
            Start.newBuilder().setWorkflow("by-chance").setStarter(parent),
            Start.newBuilder().setWorkflow("by-parent").setStarter(parent).setSpareId("s"))) {
      replica.home.apply(HomeCommand.newBuilder().setStart(start).build(), 0);
      replica.home.apply(HomeCommand.newBuilder().setCancel(start.getWorkflow()).build(), 0);
    }
    purge(new HomePolicy(HOUR, DAY, false), 2 * DAY.toMillis());
    List.of("by-chance", "by-parent").forEach(replica.home.workflows.pins()::remove);
    purge(new HomePolicy(HOUR, DAY, false), 4 * DAY.toMillis());

    assertThat(keysWith("by-trigger")).isZero();
    assertThat(keysWith("by-chance")).isOne();
    assertThat(keysWith("by-parent")).isOne();
  }

  @Test
  void aPurgeInAnOldLogStillFreesItsIds() {
    start("w0", 10, 0);
    replica.home.apply(HomeCommand.newBuilder().setCancel("w0").build(), 0);
    long now = 2 * DAY.toMillis();
    var old = new HomePolicy(HOUR, DAY, false).purgeAt(now).toBuilder().clearKeepsIds();
    replica.home.apply(HomeCommand.newBuilder().setPurge(old).build(), now);

    assertThat(start("w0", 11, now).hasStatus()).isTrue();
  }

  @Test
  void aLimitOnBytesDropsTheOldestJournalsLargeOrSmall() {
    finishAll(5_000);
    purge(new HomePolicy(HOUR, DAY, 1_000_000, 0, false), 2_000);
    assertThat(journals()).isBetween(180L, 200L);
    assertThat(hasJournal(WORKFLOWS - 1)).isTrue();
    assertThat(outcomes()).isEqualTo(WORKFLOWS);
    replica.restart();
    assertThat(replica.entries.values().stream().mapToLong(it -> it.length).sum())
        .isLessThan(1_100_000);
  }

  @Test
  void aLimitOnBytesSparesOutcomesThatAClientMayStillAskFor() {
    finishAll(10);
    var policy = new HomePolicy(HOUR, DAY, 0, 20_000, false);
    purge(policy, 60_000);
    assertThat(outcomes()).isEqualTo(WORKFLOWS);
    purge(policy, 180_000);
    assertThat(outcomes()).isBetween(100L, 300L);
  }

  @Test
  void theListsOfAnOldBackupArePurgedToo() {
    var status = Status.newBuilder().setWorkflow("w0");
    status.getEndingBuilder().setCommitted(true);
    var record = WorkflowRecord.newBuilder().setStatus(status);
    restore(new byte[] {0x50, 'w', '0'}, record.build().toByteArray());
    var list = Finished.newBuilder().addWorkflows("w0").build();
    restore(ByteBuffer.allocate(9).put((byte) 0x54).putLong(5).array(), list.toByteArray());
    replica.restart();

    purge(new HomePolicy(HOUR, DAY, false), DAY.toMillis());
    assertThat(outcomes()).isEqualTo(1);
    purge(new HomePolicy(HOUR, DAY, false), DAY.toMillis() + 6_000);
    assertThat(outcomes()).isZero();
  }

  @Test
  void labelsLeaveTheIndexWithTheirOutcomesLargeOrSmall() {
    for (int bytes : new int[] {10, 5_000}) {
      start("w" + bytes, bytes, 0);
      var append = Append.newBuilder().setWorkflow("w" + bytes).setNonce(1);
      append.setRevision(Revisions.first(0)).getEndingBuilder().setCommitted(true);
      append
          .getProgressBuilder()
          .getReportBuilder()
          .addLabelsBuilder()
          .setName("buyer")
          .setLasts(true);
      replica.home.apply(HomeCommand.newBuilder().setAppend(append).build(), 0);
    }
    replica.restart();
    assertThat(keysWith("buyer")).isEqualTo(2);

    purge(new HomePolicy(HOUR, DAY, false), 2 * HOUR.toMillis());
    assertThat(keysWith("buyer")).isEqualTo(2);

    purge(new HomePolicy(HOUR, DAY, false), 2 * DAY.toMillis());
    assertThat(keysWith("buyer")).isZero();
  }

  private long keysWith(String text) {
    return replica.entries.keySet().stream()
        .filter(key -> new String(key, StandardCharsets.UTF_8).contains(text))
        .count();
  }

  @Test
  void aChildIsKeptUntilEachOfItsParentsIsDoneWithIt() {
    for (var parent : List.of("a", "b", "c", "a", "c")) {
      var child = Start.newBuilder().setWorkflow("w0");
      child.getStarterBuilder().setParent(parent);
      replica.home.apply(HomeCommand.newBuilder().setStart(child).build(), 0);
    }
    replica.home.apply(HomeCommand.newBuilder().setCancel("w0").build(), 0);
    var pins = replica.home.workflows.pins();

    long now = 0;
    for (var parent : List.of("a", "c", "b")) {
      assertThat(outcomes()).isEqualTo(1);
      pins.after("", 9).stream()
          .filter(pin -> pin.starter().getParent().equals(parent))
          .forEach(pin -> pins.remove(pin.name()));
      now += 2 * DAY.toMillis();
      purge(new HomePolicy(HOUR, DAY, false), now);
    }
    assertThat(outcomes()).isZero();
  }

  private void restore(byte[] key, byte[] value) {
    replica.put(key, value);
    var converter = new ImageConverter(replica);
    converter.written(key, value);
    converter.save();
    replica.home = new Home(replica);
  }

  private void finishAll(int inputBytes) {
    for (int i = 0; i < WORKFLOWS; i++) {
      start("w" + i, inputBytes, i);
      replica.home.apply(HomeCommand.newBuilder().setCancel("w" + i).build(), i);
    }
  }

  private HomeResponse start(String id, int inputBytes, long time) {
    var input = ByteString.copyFrom(new byte[inputBytes]);
    var start = Start.newBuilder().setWorkflow(id).setInput(input);
    return replica.home.apply(HomeCommand.newBuilder().setStart(start).build(), time);
  }

  private void purge(HomePolicy policy, long now) {
    while (replica.home.retention.isDue(policy.purgeAt(now))) {
      replica.home.apply(HomeCommand.newBuilder().setPurge(policy.purgeAt(now)).build(), now);
    }
  }

  private boolean hasJournal(int number) {
    return !Objects.requireNonNull(replica.home.workflows.find("w" + number)).isPurged();
  }

  private long journals() {
    return IntStream.range(0, WORKFLOWS).filter(this::hasJournal).count();
  }

  private long outcomes() {
    return IntStream.range(0, WORKFLOWS)
        .filter(i -> replica.home.workflows.find("w" + i) != null)
        .count();
  }
}
