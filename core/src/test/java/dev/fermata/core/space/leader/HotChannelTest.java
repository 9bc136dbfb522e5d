package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.commit.Attempts;
import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lane combines its requests about a hot channel, and each still gets its own answer. */
class HotChannelTest {
  private static final String STOCK = "stock/hot";
  private static final Pattern UNITS = Messages.pattern(STOCK, "{}");
  private static final int IN_A_MILLISECOND = 15;
  private static final int MILLIS_UNTIL_HOT = 120;

  private final SpaceHarness rig = new SpaceHarness(1, 2);
  private final int shard = rig.router.shardOf("hot");
  private final Attempts attempts = new Attempts(new CountingStore());
  private final Coordinator coordinator =
      new Coordinator(1, 1, attempts, rig.router, rig::nextPosition, this::log);
  private final Map<AttemptId, Decide> decisions = new HashMap<>();
  private int orders;

  @Test
  void aRushSharesHoldsAndSellsEachUnitOnceThroughAFailover() {
    stock(10_000);
    long holdsBefore = rig.space(shard).holds.lastNumber();
    repeatFor(500, () -> begin(purchase(1)));
    assertThat(rig.space(shard).holds.lastNumber() - holdsBefore).isLessThan(orders * 3L / 4);
    rig.failOver(shard);
    repeatFor(500, () -> begin(purchase(1)));
    rig.runUntil(coordinator::isIdle);

    var positions =
        decisions.values().stream()
            .filter(it -> !it.hasConflict())
            .map(it -> it.getDecision().getPosition());
    assertThat(positions.distinct().count()).isEqualTo(10_000);
    assertThat(rig.space(shard).channels.count(UNITS)).isZero();
    assertThat(rig.space(shard).channels.total(Messages.channel("orders/hot"))).isEqualTo(10_000);
    assertThat(rig.space(shard).holds()).isZero();
  }

  @Test
  void membersAreJudgedSinglyIfTheirSumDoesNotFit() {
    stock(5);
    heatPrepares();
    var ids = IntStream.of(2, 6, 3).mapToObj(units -> begin(purchase(units))).toList();

    assertThat(conflictsOf(ids))
        .containsExactly(Verdict.VERDICT_UNSPECIFIED, Verdict.STALE, Verdict.VERDICT_UNSPECIFIED);
  }

  @Test
  void aPutDoesNotPayForAnotherMembersTake() {
    heatPrepares();
    begin(Part.newBuilder().setShard(shard).addDeltas(Messages.delta(STOCK, "{}", 1)));

    assertThat(conflictsOf(List.of(begin(purchase(1))))).containsExactly(Verdict.BUSY);
  }

  @Test
  void aClaimBeyondItsTakeIsKept() {
    stock(5);
    heatPrepares();
    begin(purchase(1));
    var demanding = begin(purchase(1).addClaims(Messages.atLeast(6, UNITS)));

    assertThat(conflictsOf(List.of(demanding))).containsExactly(Verdict.STALE);
  }

  @Test
  void aMemberThatWaitsForADeadShardHoldsUpNoOther() {
    stock(5);
    heatPrepares();
    rig.depose(1 - shard);
    var elsewhere = Part.newBuilder().setShard(1 - shard).addDeltas(Messages.delta("n/k", "{}", 1));
    long holdsBefore = rig.space(shard).holds.lastNumber();
    var stuck = begin(purchase(2), elsewhere);
    begin(purchase(1));
    rig.loop.runFor(500);

    assertThat(rig.space(shard).holds.lastNumber()).isEqualTo(holdsBefore + 1);
    assertThat(rig.space(shard).channels.count(UNITS)).isEqualTo(4);
    rig.failOver(shard);
    assertThat(rig.space(shard).holders()).containsExactly(stuck);
    rig.failOver(1 - shard);
    rig.runUntil(coordinator::isIdle);
    assertThat(rig.space(shard).channels.count(UNITS)).isEqualTo(2);
  }

  @Test
  void aReaderOfOneMembersPutDoesNotWaitForAnothersDeadShard() {
    stock(5);
    heatPrepares();
    rig.depose(1 - shard);
    var put = Messages.delta("n/k", "{}", 1);
    begin(purchase(2), Part.newBuilder().setShard(1 - shard).addDeltas(put));
    var putting = begin(purchase(1).addDeltas(put));
    rig.runUntil(() -> decisions.containsKey(putting));
    var reading = check(Messages.atLeast(1, Messages.pattern("n/k", "{}")));
    reading.getCheckBuilder().setPosition(decisions.get(putting).getDecision().getPosition());

    assertThat(answersTo(reading).getFirst().getChecked()).isEqualTo(Checked.getDefaultInstance());
  }

  @Test
  void aQuietChannelOfTheSameShardDoesNotWait() {
    stock(5);
    heatPrepares();
    var hot = begin(purchase(1));
    var quiet = begin(Part.newBuilder().setShard(shard).addDeltas(Messages.delta("n/k", "{}", 1)));
    rig.loop.runFor(3);

    assertThat(rig.space(shard).knownVerdict(quiet)).isNotNull();
    assertThat(rig.space(shard).knownVerdict(hot)).isNull();
  }

  @Test
  void aLeaderThatFallsBehindGetsLargerRequestsAndNoMoreOfThem() {
    heatPrepares();
    var sizes = new ArrayList<Integer>();
    var granted = SpaceResponse.newBuilder().setVerdict(Verdict.GRANTED);
    var response = Response.newBuilder().setSpace(granted).setGatherMillis(10).build();
    rig.router.host(
        Groups.ofShard(shard),
        (request, reply) -> {
          if (request.getSpace().hasPrepare()) {
            sizes.add(request.getSpace().getPrepare().getMembersCount());
            rig.loop.after(500, () -> reply.accept(response));
          }
        });
    for (int i = 0; i < 100; i++) {
      begin(purchase(1));
      rig.loop.runFor(2);
    }
    rig.runUntil(() -> decisions.size() == 100);

    assertThat(sizes).hasSize(2);
  }

  @Test
  void eachCheckIsToldOfItsOwnBound() {
    stock(5);
    heat(check(Messages.atLeast(1, UNITS)));

    assertThat(answersTo(check(Messages.atLeast(6, UNITS)), check(Messages.atLeast(5, UNITS))))
        .extracting(it -> it.getChecked().getStaleCount())
        .containsExactly(1, 0);
  }

  @Test
  void anItemIsNotSoldOutAtAPositionFromBeforeItsLastSale() {
    stock(1);
    Position before = rig.await(rig::nextPosition);
    stock(-1);
    Position after = rig.await(rig::nextPosition);
    heat(soldOutAt(after));

    assertThat(answersTo(soldOutAt(after), soldOutAt(before)))
        .extracting(it -> it.getChecked().getStaleCount())
        .containsExactly(0, 1);
  }

  @Test
  void findsShareAnAnswerWithTheWholeCount() {
    stock(3);
    heat(find(1));
    var answers = answersTo(find(1), find(5));

    assertThat(answers.getFirst()).isSameAs(answers.getLast());
    assertThat(answers.getFirst().getFound().getRows(0).getCount()).isEqualTo(3);
  }

  private void stock(int units) {
    rig.commitNow(List.of(Messages.delta(STOCK, "{}", units)));
  }

  /** These ask for too much, so they leave no trace. */
  private void heatPrepares() {
    var hopeless = Messages.prepare(Messages.attempt(1, 1_000), purchase(1_000).build());
    heat(SpaceRequest.newBuilder().setPrepare(hopeless.getPrepare()));
  }

  /** Sends a burst that makes the channel hot, and returns just as a window has begun. */
  private void heat(SpaceRequest.Builder request) {
    IntStream.range(0, 5_000).forEach(_ -> rig.ask(shard, request, _ -> {}));
    rig.loop.runFor(MILLIS_UNTIL_HOT);
    assertThat(rig.router.servesHotChannel()).isTrue();
    var _ = answersTo(request);
  }

  private void repeatFor(int millis, Runnable action) {
    for (int i = 0; i < millis; i++) {
      IntStream.range(0, IN_A_MILLISECOND).forEach(_ -> action.run());
      rig.loop.runFor(1);
    }
  }

  private List<SpaceResponse> answersTo(SpaceRequest.Builder... requests) {
    var answers = new TreeMap<Integer, SpaceResponse>();
    IntStream.range(0, requests.length)
        .forEach(i -> rig.ask(shard, requests[i], it -> answers.put(i, it)));
    rig.runUntil(() -> answers.size() == requests.length);
    return List.copyOf(answers.values());
  }

  private List<Verdict> conflictsOf(List<AttemptId> ids) {
    rig.runUntil(coordinator::isIdle);
    return ids.stream().map(decisions::get).map(it -> it.getConflict().getVerdict()).toList();
  }

  private static SpaceRequest.Builder check(Claim claim) {
    return SpaceRequest.newBuilder().setCheck(Check.newBuilder().addClaims(claim));
  }

  private static SpaceRequest.Builder soldOutAt(Position position) {
    var none = Claim.newBuilder().setPattern(UNITS).setMax(0);
    return SpaceRequest.newBuilder()
        .setCheck(Check.newBuilder().addClaims(none).setPosition(position));
  }

  private static SpaceRequest.Builder find(int copies) {
    var find = Find.newBuilder().setPattern(UNITS).setCopies(copies).setTaker("w" + copies);
    return SpaceRequest.newBuilder().setFind(find);
  }

  private Part.Builder purchase(int units) {
    return Part.newBuilder()
        .setShard(shard)
        .addClaims(Messages.atLeast(units, UNITS))
        .addDeltas(Messages.delta(STOCK, "{}", -units))
        .addDeltas(Messages.delta("orders/hot", "{'n':" + orders++ + "}", 1));
  }

  private AttemptId begin(Part.Builder... parts) {
    var append = Append.newBuilder();
    List.of(parts).forEach(append::addParts);
    var named = coordinator.begin(append.build());
    attempts.intend(Coordinator.attemptOf(named));
    return named.getAttempt();
  }

  private void log(HomeCommand command) {
    var attempt = Objects.requireNonNull(attempts.decide(command.getDecide().getDecision()));
    decisions.put(attempt.getId(), command.getDecide());
    rig.loop.soon(() -> coordinator.decided(attempt));
  }
}
