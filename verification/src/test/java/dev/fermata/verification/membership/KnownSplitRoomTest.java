package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.verification.known.KnownBug;
import org.junit.jupiter.api.Test;

/** A split comes through the log, so unlike a copy it does not ask whether a disk has room. */
class KnownSplitRoomTest {
  @Test
  @KnownBug(number = 150, failsWith = "bytes on a disk that had little room")
  void aSplitStopsShortOfFillingADisk() {
    var fleet = Fleet.founded(1, 3, 1, 3);
    var service = fleet.node("n1").lane(0).clientService();
    for (int i = 0; i < 20; i++) {
      var id = "t" + i;
      var put = "{'put':[{'channel':'c','key':'k%d','tuple':{'text':'%s'}}]}";
      var body = ByteString.copyFromUtf8(put.formatted(i, "x".repeat(20_000)).replace('\'', '"'));
      Outcome<Status> outcome = fleet.await(then -> service.transact(id, body, then));
      assertThat(outcome).isInstanceOf(Outcome.Done.class);
    }
    fleet.scheduler.runFor(10_000);
    var disk = fleet.machines.get("n1").disk;
    long capacity = disk.usedBytes() * 5 / 4;
    disk.setCapacityBytes(capacity);

    Outcome<Integer> _ = fleet.await(then -> fleet.admin("n1").reshard(2, then));
    fleet.scheduler.runFor(10_000);

    assertThat(disk.usedBytes()).as("bytes on a disk that had little room").isLessThan(capacity);
  }
}
