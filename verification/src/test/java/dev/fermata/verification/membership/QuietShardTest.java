package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.replication.host.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The room of taken tuples comes back although nothing more is written. */
class QuietShardTest {
  private static final int TUPLES = 50;
  private static final String TEXT = "x".repeat(20_000);

  private final Fleet fleet =
      new Fleet(
          1,
          0,
          new Shard.Settings(new HomePolicy(Duration.ofSeconds(1), Duration.ofSeconds(1), false))
              .withChanges(ChangeRetention.newBuilder().setMillis(60_000).build()));

  @Test
  void theChangesOfAQuietShardAreDeletedAfterTheirRetention() {
    fleet.replication = Settings.TINY;
    fleet.add("n1");
    Region.valueOf(fleet.found("n1", 1, 1));
    fleet.awaitRest();
    for (int i = 0; i < TUPLES; i++) {
      transact(
          "put" + i, "{'put':[{'channel':'c','key':'k','tuple':{'text':'%s'}}]}".formatted(TEXT));
      transact("take" + i, "{'take':[{'channel':'c','key':'k','match':{}}]}");
      fleet.scheduler.runFor(200);
    }
    var disk = fleet.machines.get("n1").disk;
    fleet.scheduler.runFor(30_000);
    long kept = disk.usedBytes();
    assertThat(kept).isGreaterThan(TUPLES * TEXT.length());

    fleet.scheduler.runFor(120_000);
    assertThat(disk.usedBytes()).isLessThan(kept / 4);
  }

  private void transact(String id, String body) {
    var json = ByteString.copyFromUtf8(body.replace('\'', '"'));
    Outcome<Status> outcome =
        fleet.await(then -> fleet.node("n1").lane(0).clientService().transact(id, json, then));
    assertThat(Region.valueOf(outcome).getEnding().getCommitted()).isTrue();
  }
}
