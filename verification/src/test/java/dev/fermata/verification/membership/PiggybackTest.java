package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that no ack waits for shares the log entries of holds and decisions. */
class PiggybackTest {
  private static final int PER_SECOND_AND_SHARD = 80;

  private final Fleet fleet = new Fleet(1, 0);
  private final Shop shop = new Shop(fleet);

  /** Those are a decision and 1.7 holds, since both keys may be on one of the three shards. */
  @Test
  void aPurchaseMakesHardlyAnyEntryButItsUrgentOnes() {
    int shards = 3;
    shop.open(3, shards);
    buyFor(1_000, shards);
    long entriesBefore = entries(shards);
    int committedBefore = shop.committed;
    buyFor(3_000, shards);

    double purchases = shop.committed - committedBefore;
    assertThat((entries(shards) - entriesBefore) / purchases).isBetween(1.0, 2.7);
  }

  /** Its own commits are frequent, but none can come while it waits. */
  @Test
  void aClientThatBuysInTurnSeldomWaitsForAnEntryThatCannotCome() {
    shop.open(3, 1);
    shop.approvalMillis = 0;
    shop.quoteMillis = 0;
    millisOfOnePurchase();
    long piggybackMillis = fleet.scheduler.timings().shard().piggybackMillis;

    var delayed = IntStream.range(0, 500).filter(_ -> millisOfOnePurchase() >= piggybackMillis);
    assertThat(delayed.count()).isLessThanOrEqualTo(5);
  }

  @Test
  void mostSettlesLetTheirAcknowledgementWaitAndFewAreRepeated() {
    shop.open(3, 3);
    var requests = new ArrayList<Packet>();
    fleet.observer = requests::add;
    buyFor(2_000, 3);

    var settles = requests.stream().filter(it -> it.getRequest().getSpace().hasSettle()).toList();
    assertThat(settles)
        .filteredOn(it -> it.getResponseDelayMillis() > 0)
        .hasSizeGreaterThan(settles.size() / 2);
    assertThat(settles.stream().map(it -> List.of(it.getGroup(), it.getRequest())).distinct())
        .hasSizeGreaterThan(settles.size() * 95 / 100);
  }

  @Test
  void aLeaderThatIsCutOffAnswersNoLazyCheck() {
    shop.open(3, 1);
    buyFor(1_000, 1);
    var leader = leaderOf(0);
    var answers = new ArrayList<SpaceResponse>();
    var check = SpaceRequest.newBuilder().setCheck(Check.newBuilder().setLazy(true));
    fleet.cutOff.add(leader);
    fleet.node(leader).lane(1).router().askSpace(0, check, 0, answers::add);
    fleet.scheduler.runFor(3_000);
    assertThat(answers).isEmpty();

    fleet.cutOff.clear();
    fleet.awaitThat("the next leader has answered", () -> answers.size() == 1);
  }

  private long millisOfOnePurchase() {
    long began = fleet.scheduler.millis();
    shop.buy();
    assertThat(fleet.scheduler.runUntil(() -> shop.committed == shop.started, 10_000)).isTrue();
    return fleet.scheduler.millis() - began;
  }

  private void buyFor(long millis, int shards) {
    for (long left = millis; left > 0; left--) {
      if (fleet.random.nextInt(1_000) < PER_SECOND_AND_SHARD * shards) {
        shop.buy();
      }
      fleet.scheduler.runFor(1);
    }
  }

  private long entries(int shards) {
    return IntStream.range(0, shards).mapToLong(this::lastIndexOf).sum();
  }

  private long lastIndexOf(int shard) {
    int group = Groups.ofShard(shard);
    return fleet
        .node(leaderOf(shard))
        .lane(group % 2)
        .router()
        .replicaHere(group)
        .lastEntry()
        .index();
  }

  private String leaderOf(int shard) {
    return fleet.view().getGroups(Groups.ofShard(shard)).getPreferredLeader();
  }
}
