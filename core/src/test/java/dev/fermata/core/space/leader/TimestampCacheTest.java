package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.space.ChannelPart;
import dev.fermata.core.space.Hold;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TimestampCacheTest {
  private static final Position LATE = Messages.position(1_000);

  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private long attempts;

  @BeforeEach
  void letTheLeaderFetchItsLowWaterMark() {
    rig.loop.runFor(10);
  }

  @Test
  void aReadIsRecordedOnlyForItsOwnChannel() {
    read("stock/a", false);

    assertThat(grant("stock/a").getLatestAccess()).isEqualTo(LATE);
    assertThat(SerialOrder.isBefore(grant("stock/b").getLatestAccess(), LATE)).isTrue();
  }

  @Test
  void aReadOfEveryKeyCoversKeysThatDidNotExist() {
    read("stock/a", true);

    assertThat(grant("stock/b").getLatestAccess()).isEqualTo(LATE);
  }

  @Test
  void soIsACheck() {
    var claim = Messages.atLeast(1, Messages.pattern("stock/a", "{}"));
    ask(SpaceRequest.newBuilder().setCheck(Check.newBuilder().setPosition(LATE).addClaims(claim)));

    assertThat(grant("stock/a").getLatestAccess()).isEqualTo(LATE);
  }

  @Test
  void soIsACommit() {
    grant("stock/a");
    var settle = Messages.settle(Messages.attempt(0, attempts), LATE).getSettle();
    ask(SpaceRequest.newBuilder().setSettle(settle));

    assertThat(grant("stock/a").getLatestAccess()).isEqualTo(LATE);
  }

  /**
   * Otherwise a commit to B could take a position below A's, and the check would have seen a state
   * that never existed.
   */
  @Test
  void aCheckWithoutAPositionRaisesAllItsChannelsToTheLatestOne() {
    grant("stock/a");
    var settle = Messages.settle(Messages.attempt(0, attempts), LATE).getSettle();
    ask(SpaceRequest.newBuilder().setSettle(settle));
    var check =
        Check.newBuilder()
            .addClaims(Messages.atLeast(1, Messages.pattern("stock/a", "{}")))
            .addClaims(
                Messages.atLeast(0, Messages.pattern("stock/b", "{}")).toBuilder().setMax(0));
    assertThat(ask(SpaceRequest.newBuilder().setCheck(check)).getChecked().getStaleList())
        .isEmpty();

    assertThat(grant("stock/b").getLatestAccess()).isEqualTo(LATE);
  }

  /** That position may be of a commit on another shard, which the find's workflow has seen. */
  @Test
  void aLinearizableFindIsOrderedAfterEveryEarlierPosition() {
    Position before = rig.await(rig::nextPosition);
    var find = Find.newBuilder().setPattern(Messages.pattern("stock/a", "*")).setLinearizable(true);
    ask(SpaceRequest.newBuilder().setFind(find));
    rig.loop.runFor(10);

    assertThat(SerialOrder.isBefore(before, grant("stock/a").getLatestAccess())).isTrue();
  }

  @Test
  void aCommitFetchesItsOwnPositionUntilEachReadOfThePresentHasOne() {
    var asked = new ArrayList<Consumer<Position>>();
    var timestampCache = new TimestampCache(asked::add);
    var prepare = Messages.prepare(Messages.attempt(0, 1), putOn("stock/a")).getPrepare();
    var hold = new Hold(1, prepare, ChannelPart.of(prepare.getPart()));
    asked.get(0).accept(Messages.position(1));

    timestampCache.readNow(hold.channelParts().getFirst().channel());
    timestampCache.readNow(hold.channelParts().getFirst().channel());
    asked.get(1).accept(Messages.position(2));
    assertThat(timestampCache.latestAccess(hold)).isNull();

    asked.get(2).accept(LATE);
    assertThat(timestampCache.latestAccess(hold)).isEqualTo(LATE);
  }

  @Test
  void aNewLeaderAssumesThatEverythingHasBeenRead() {
    Position before = rig.await(rig::nextPosition);
    rig.failOver(0);
    rig.loop.runFor(10);

    assertThat(SerialOrder.isBefore(before, grant("stock/a").getLatestAccess())).isTrue();
  }

  @Test
  void aLowWaterMarkThatWasFetchedBeforeABackupBeganDoesNotCount() {
    var asked = new ArrayList<Consumer<Position>>();
    var timestampCache = new TimestampCache(asked::add);
    var prepare = Messages.prepare(Messages.attempt(0, 1), putOn("stock/a")).getPrepare();
    var hold = new Hold(1, prepare, ChannelPart.of(prepare.getPart()));
    assertThat(timestampCache.latestAccess(hold)).isNull();

    timestampCache.invalidate();
    asked.get(0).accept(Messages.position(1));
    assertThat(timestampCache.latestAccess(hold)).isNull();

    timestampCache.renew();
    asked.get(1).accept(LATE);
    assertThat(timestampCache.latestAccess(hold)).isEqualTo(LATE);
  }

  private void read(String channel, boolean everyKey) {
    var query =
        Query.newBuilder().setPattern(Messages.pattern(channel, "{}")).setEveryKey(everyKey);
    var read = Read.newBuilder().setPosition(LATE).setQuery(query).setLimit(1);
    ask(SpaceRequest.newBuilder().setRead(read));
  }

  private SpaceResponse grant(String channel) {
    var prepare = Messages.prepare(Messages.attempt(0, ++attempts), putOn(channel)).getPrepare();
    return ask(SpaceRequest.newBuilder().setPrepare(prepare));
  }

  private static Part putOn(String channel) {
    return Part.newBuilder().addDeltas(Messages.delta(channel, "{}", 1)).build();
  }

  private SpaceResponse ask(SpaceRequest.Builder request) {
    return rig.await(then -> rig.ask(0, request, then));
  }
}
