package dev.fermata.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  @Test
  void triggersReadsDoNotKeepOutTheirOwnScans() {
    var loop = new VirtualLoop(0);
    var scheduler = new LaneScheduler(0, loop, Budgets.DEFAULT, Monitor.NONE);
    var queue = new ReadQueue(loop, scheduler, Party.TRIGGERS, (_, _, _) -> {});
    var query = Patterns.everyKeyOf("jobs");
    for (int limit = 1; limit <= 20; limit++) {
      queue.add(new ReadQueue.Request(Namespace.DEFAULT, List.of(query), limit, null), _ -> {});
    }
    loop.runFor(0);

    var scans = new ArrayList<Permit>();
    scheduler
        .tenantOfRequest(Namespace.DEFAULT, Party.TRIGGERS)
        .submit(Priority.SCAN.readBy(Party.TRIGGERS), ChannelHashes.of(query), 0, scans::add);
    loop.runFor(0);

    assertThat(scans).hasSize(1);
  }
}
