package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.commit.Attempts;
import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An attempt that waits for a dead shard must not make a healthy shard's commits cost more. */
class OpenAttemptTest {
  private final SpaceHarness rig = new SpaceHarness(1, 3);
  private final Attempts attempts = new Attempts(new CountingStore());
  private final Coordinator coordinator =
      new Coordinator(0, 1, attempts, rig.router, rig::nextPosition, this::log);
  private final List<AttemptId> committed = new ArrayList<>();

  @Test
  void whatTheHealthyShardRemembersDoesNotGrow() {
    rig.depose(1);
    begin(1);
    rig.loop.runFor(500);
    var stuck = begin(0, 1);

    commit(100);
    int bytes = settledBytes();
    commit(10_000);

    assertThat(committed).hasSize(2 * 10_100);
    assertThat(settledBytes()).isLessThanOrEqualTo(bytes + 8);
    assertThat(rig.space(0).knownVerdict(committed.get(5_000))).isEqualTo(Verdict.SETTLED);
    assertThat(rig.space(0).knownVerdict(stuck)).isNull();

    rig.failOver(0);
    rig.failOver(1);
    rig.loop.runFor(2_000);
    assertThat(committed).contains(stuck);
  }

  /** Every other attempt is for another shard, so shard 0 sees gaps in the ids. */
  private void commit(int count) {
    for (int i = 0; i < count; i++) {
      begin(0);
      begin(2);
      rig.loop.runFor(1);
    }
    rig.loop.runFor(100);
  }

  private AttemptId begin(int... shards) {
    var append = Append.newBuilder();
    IntStream.of(shards)
        .mapToObj(
            it -> Part.newBuilder().setShard(it).addDeltas(Messages.delta("n/k" + it, "{}", 1)))
        .forEach(append::addParts);
    var named = coordinator.begin(append.build());
    attempts.intend(Coordinator.attemptOf(named));
    return named.getAttempt();
  }

  private void log(HomeCommand command) {
    var attempt = Objects.requireNonNull(attempts.decide(command.getDecide().getDecision()));
    if (attempt.hasPosition()) {
      committed.add(attempt.getId());
    }
    rig.loop.soon(() -> coordinator.decided(attempt));
  }

  private int settledBytes() {
    rig.save();
    return Objects.requireNonNull(rig.store(0).get(Tables.SETTLED.bytes())).length;
  }
}
