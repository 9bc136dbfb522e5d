package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.replication.host.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The logs that all of a node's groups keep for an absent member fit on its one disk. */
class DiskBudgetTest {
  private static final int SHARDS = 16;
  private static final long ROOM_BYTES = 3 << 20;
  private static final String BALLAST = "x".repeat(4_000);

  private final Fleet fleet =
      new Fleet(
          1,
          0,
          new Shard.Settings(new HomePolicy(Duration.ofSeconds(1), Duration.ofDays(1), false)));
  private int commits;

  @Test
  void anAbsentNodeDoesNotFillTheOthersDisksAndCatchesUpLater() {
    var usual = Settings.DEFAULT;
    fleet.replication =
        new Settings(
            usual.batchBytes(),
            usual.cachedLogBytes(),
            32 << 10,
            usual.absenceMillis(),
            usual.copyBytesPerSecond(),
            usual.saveMillis(),
            usual.flushMillis(),
            usual.backlogBytes(),
            usual.rules());
    List.of("n1", "n2", "n3").forEach(fleet::add);
    Region.valueOf(fleet.found("n1", SHARDS, 3));
    fleet.awaitRest();
    var disk = fleet.machines.get("n1").disk;
    long capacity = disk.usedBytes() + ROOM_BYTES;
    List.of("n1", "n2").forEach(it -> fleet.machines.get(it).disk.setCapacityBytes(capacity));
    fleet.kill("n3");

    for (int step = 0; step < 1_500; step++) {
      takeWhatIsNotThere(step);
      fleet.scheduler.runFor(20);
      // A real disk frees nothing at first when its log is trimmed, so some room must stay.
      assertThat(capacity - disk.usedBytes()).as("at step %d", step).isGreaterThan(ROOM_BYTES / 5);
    }
    assertThat((long) commits * BALLAST.length()).isGreaterThan(ROOM_BYTES);

    fleet.start("n3");
    fleet.awaitRest();
  }

  /** It grows the log, and leaves little in the state. */
  private void takeWhatIsNotThere(int step) {
    var take = "{'take':[{'channel':'c','key':'k%d','match':{'text':'%s'}}]}".replace('\'', '"');
    var body = ByteString.copyFromUtf8(take.formatted(step, BALLAST));
    fleet
        .node("n1")
        .lane(0)
        .clientService()
        .transact(
            "t" + step,
            body,
            outcome -> commits += outcome instanceof Outcome.Done<Status> ? 1 : 0);
  }
}
