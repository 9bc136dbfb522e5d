package dev.fermata.core.space.leader;

import static dev.fermata.core.schema.Verdict.BUSY;
import static dev.fermata.core.schema.Verdict.GRANTED;
import static dev.fermata.core.schema.Verdict.RESERVED;
import static dev.fermata.core.schema.Verdict.SETTLED;
import static dev.fermata.core.schema.Verdict.STALE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The space is rebuilt from its store after each command, as by a failover. */
class TicketsTest {
  private static final ChannelId STOCK = Limits.channel("stock", "i1");
  private static final ByteString UNIT = ByteString.copyFromUtf8("{}");
  private static final long MILLIS = 1_000;

  private final CountingStore store = new CountingStore();
  private final Map<String, AttemptId> attempts = new HashMap<>();
  private Space space = new Space(store);
  private long counter;
  private long time;
  private long work;

  @BeforeEach
  void stockFive() {
    assertThat(prepare("restock", 5)).isEqualTo(GRANTED);
    settle("restock", true);
  }

  @Test
  void rivalsGetOnlyFreeCopiesAndAreToldTheTruth() {
    assertThat(reserve("ann", 3)).isEqualTo(GRANTED);

    assertThat(reserve("bob", 3)).isEqualTo(RESERVED);
    assertThat(prepare("bob", -3)).isEqualTo(RESERVED);
    assertThat(prepare("bob", -6)).isEqualTo(STALE);
    assertThat(prepare("bob", -2)).isEqualTo(GRANTED);
  }

  @Test
  void holdersCommitTogetherAndTheirCommitsEndTheirTickets() {
    assertThat(reserve("ann", 3)).isEqualTo(GRANTED);
    assertThat(reserve("bob", 2)).isEqualTo(GRANTED);

    assertThat(prepare("ann", -4)).isEqualTo(RESERVED);
    assertThat(prepare("ann", -3)).isEqualTo(GRANTED);
    assertThat(prepare("bob", -2)).isEqualTo(GRANTED);
    settle("ann", true);
    settle("bob", false);

    assertThat(reserved()).isEqualTo(2);
    assertThat(space.tickets.table.live()).isEqualTo(1);
  }

  @Test
  void aHoldProtectsItsTakeOnceTheTicketHasExpired() {
    assertThat(reserve("ann", 5)).isEqualTo(GRANTED);
    assertThat(prepare("ann", -5)).isEqualTo(GRANTED);
    expireAfter(MILLIS - 1);
    assertThat(reserved()).isEqualTo(5);
    expireAfter(1);

    assertThat(reserved()).isZero();
    assertThat(reserve("bob", 1)).isEqualTo(BUSY);
    settle("ann", true);
    assertThat(reserve("bob", 1)).isEqualTo(RESERVED);
  }

  @Test
  void anExpiredHolderCompetesAsAnyTaker() {
    assertThat(reserve("ann", 5)).isEqualTo(GRANTED);
    expireAfter(MILLIS);

    assertThat(reserve("bob", 1)).isEqualTo(GRANTED);
    assertThat(prepare("ann", -5)).isEqualTo(RESERVED);
  }

  @Test
  void aTicketIsBusyUntilTheHoldsOfRivalsAreSettled() {
    assertThat(prepare("bob", -2)).isEqualTo(GRANTED);
    assertThat(prepare("restock", 1)).isEqualTo(GRANTED);

    assertThat(reserve("ann", 6)).isEqualTo(BUSY);
    settle("bob", false);
    assertThat(reserve("ann", 6)).isEqualTo(BUSY);
    settle("restock", true);
    assertThat(reserve("ann", 6)).isEqualTo(GRANTED);
  }

  @Test
  void copiesThatAWorkflowHasNeverWaitForAStrangersCommit() {
    assertThat(reserve("ann", 3)).isEqualTo(GRANTED);
    assertThat(reserve("bob", 2)).isEqualTo(GRANTED);
    assertThat(prepare("bob", -2)).isEqualTo(GRANTED);

    assertThat(reserveAgain("renewal", 3)).isEqualTo(GRANTED);
    assertThat(reserveAgain("cut", 1)).isEqualTo(GRANTED);
    assertThat(addUp(3)).isEqualTo(GRANTED);
    assertThat(addUp(4)).isNotEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(5);
  }

  @Test
  void aCommandOfFormat11KeepsItsResult() {
    assertThat(reserve("ann", 3)).isEqualTo(GRANTED);
    assertThat(reserve("bob", 2)).isEqualTo(GRANTED);
    assertThat(prepare("bob", -2)).isEqualTo(GRANTED);
    var renewal = renewal("renewal", 3, "call");
    var logged = SpaceCommand.newBuilder().setTicket(renewal);

    assertThat(apply(logged)).isEqualTo(BUSY);
    settle("bob", true);
    assertThat(apply(logged)).isEqualTo(GRANTED);
    assertThat(takesOver(renewal)).isFalse();
  }

  @Test
  void aTicketTakesOverOnlyIfAllThatItReplacesWereLive() {
    assertThat(reserve("ann", 3)).isEqualTo(GRANTED);
    expireAfter(MILLIS / 2);
    assertThat(takesOver(renewal("second", 3, "call"))).isTrue();
    expireAfter(MILLIS / 2);

    assertThat(takesOver(renewal("second", 3, "call"))).as("its repeat").isTrue();
    assertThat(takesOver(renewal("third", 4, "call", "second"))).isFalse();
  }

  @Test
  void aRepeatedRequestNeitherAddsNorProlongs() {
    assertThat(reserve("ann", 5)).isEqualTo(GRANTED);
    expireAfter(MILLIS / 2);

    assertThat(reserve("ann", 5)).isEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(5);
    expireAfter(MILLIS / 2);
    assertThat(reserved()).isZero();
  }

  @Test
  void aRequestAfterItsReleaseOrCommitIsRefusedAndLeavesNothing() {
    assertThat(reserve("ann", 0)).isEqualTo(SETTLED);
    assertThat(reserve("bob", 1)).isEqualTo(GRANTED);
    assertThat(prepare("bob", -1)).isEqualTo(GRANTED);
    settle("bob", true);
    expireAfter(ShardTimings.KEEP_ENDED_TICKET_MILLIS - 1);

    assertThat(reserve("ann", 1)).isEqualTo(SETTLED);
    assertThat(reserve("bob", 1)).isEqualTo(SETTLED);

    expireAfter(1);
    var left = new ArrayList<byte[]>();
    store.scan(Tables.TICKETS.bytes(), Tables.HOLDS.bytes(), (key, _) -> left.add(key));
    assertThat(left).isEmpty();
  }

  @Test
  void theTicketsOfOneWorkflowOverlapUntilTheyAreAddedUp() {
    assertThat(reserve("ann", 4)).isEqualTo(GRANTED);
    assertThat(reserveAgain("more", 5)).isEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(5);
    assertThat(reserveAgain("more", 0)).isEqualTo(SETTLED);
    assertThat(reserved()).isEqualTo(4);
    assertThat(reserve("bob", 1)).isEqualTo(GRANTED);

    assertThat(reserveAgain("second", 2)).isEqualTo(GRANTED);
    assertThat(addUp(5)).isEqualTo(RESERVED);
    assertThat(addUp(4)).isEqualTo(GRANTED);
    assertThat(reserve("ann", 0)).isEqualTo(SETTLED);
    assertThat(reserved()).isEqualTo(3);
  }

  @Test
  void aTicketThatReplacesTheFirstOfTwoAddsUpWithTheSecond() {
    assertThat(reserve("ann", 1)).isEqualTo(GRANTED);
    assertThat(reserveAgain("second", 1)).isEqualTo(GRANTED);
    assertThat(addUp(2)).isEqualTo(GRANTED);
    assertThat(reserve("ann", 0)).isEqualTo(SETTLED);

    assertThat(reserveAgain("first anew", 1)).isEqualTo(GRANTED);
    assertThat(addUp(2)).isEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(2);
  }

  @Test
  void aLateRequestToAddUpFreesNothingAndKeepsNoMoreThanTheTicketsHave() {
    assertThat(reserve("ann", 2)).isEqualTo(GRANTED);
    assertThat(reserveAgain("second", 2)).isEqualTo(GRANTED);
    assertThat(addUp(4)).isEqualTo(GRANTED);
    assertThat(addUp(3)).isEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(4);

    assertThat(reserve("ann", 0)).isEqualTo(SETTLED);
    assertThat(addUp(4)).isEqualTo(GRANTED);
    assertThat(reserved()).isEqualTo(2);
    expireAfter(MILLIS);
    assertThat(addUp(4)).isEqualTo(GRANTED);
    assertThat(reserved()).isZero();
  }

  @Test
  void pagesListEachLiveTicketOnce() {
    "abcde".chars().forEach(name -> reserve(Character.toString(name), 1));
    var _ = reserve("c", 0);
    var list = ListTickets.newBuilder().setChannel(STOCK).setLimit(2);
    var listed = new ArrayList<String>();
    do {
      var page = space.tickets.table.page(list.build(), Slice.unlimited());
      page.getTicketsList().forEach(it -> listed.add(it.getId().getWorkflow()));
      list.setAfter(page.getNext());
    } while (!list.getAfter().isEmpty());

    assertThat(listed).containsExactly("a", "b", "d", "e");
  }

  @Test
  void theWorkOfAPurchaseDoesNotGrowWithTheTickets() {
    assertThat(prepare("restock", 10_000)).isEqualTo(GRANTED);
    settle("restock", true);
    assertThat(reserve("first", 1)).isEqualTo(GRANTED);
    long besideOne = workOfAPurchase("ann");
    for (int i = 0; i < 5_000; i++) {
      assertThat(reserve("w" + i, 1)).isEqualTo(GRANTED);
    }

    assertThat(workOfAPurchase("bob")).isEqualTo(besideOne);
  }

  private long workOfAPurchase(String workflow) {
    work = 0;
    assertThat(reserve(workflow, 1)).isEqualTo(GRANTED);
    assertThat(prepare(workflow, -1)).isEqualTo(GRANTED);
    settle(workflow, true);
    return work;
  }

  private long reserved() {
    return space.tickets.table.reserved(STOCK, UNIT);
  }

  /** No copies make it a release. */
  private Verdict reserve(String workflow, long copies) {
    return ask(request(workflow, copies));
  }

  private Verdict reserveAgain(String call, long copies) {
    var request = request("ann", copies);
    request.getIdBuilder().setCall(ByteString.copyFromUtf8(call));
    return ask(request);
  }

  private Verdict addUp(long copies) {
    var request = request("ann", copies).setAddsUp(true);
    request.getIdBuilder().setCall(ByteString.copyFromUtf8("add up"));
    return ask(request);
  }

  private Verdict ask(TicketRequest.Builder request) {
    return apply(SpaceCommand.newBuilder().setTicket(request).setKeepsOwnCopies(true));
  }

  private static TicketRequest.Builder renewal(String call, long copies, String... replaced) {
    var request = request("ann", copies);
    request.getIdBuilder().setCall(ByteString.copyFromUtf8(call));
    Stream.of(replaced).map(ByteString::copyFromUtf8).forEach(request::addReplaces);
    return request;
  }

  private boolean takesOver(TicketRequest.Builder renewal) {
    assertThat(ask(renewal)).isEqualTo(GRANTED);
    return requireNonNull(space.tickets.table.get(renewal.getId())).getTookOver();
  }

  private static TicketRequest.Builder request(String workflow, long copies) {
    var request = TicketRequest.newBuilder().setMillis(MILLIS);
    request
        .getIdBuilder()
        .setChannel(STOCK)
        .setWorkflow(workflow)
        .setCall(ByteString.copyFromUtf8("call"));
    if (copies > 0) {
      request.addRowsBuilder().setTuple(UNIT).setCount(copies);
    }
    return request;
  }

  private Verdict prepare(String workflow, long change) {
    attempts.put(workflow, AttemptId.newBuilder().setTerm(1).setCounter(++counter).build());
    var command = SpaceCommand.newBuilder();
    var prepare = command.getPrepareBuilder().setAttempt(attempts.get(workflow));
    prepare.getContenderBuilder().setWorkflow(workflow);
    prepare.getPartBuilder().addDeltasBuilder().setChannel(STOCK).setTuple(UNIT).setChange(change);
    return apply(command);
  }

  private void settle(String workflow, boolean commits) {
    var command = SpaceCommand.newBuilder();
    var decision =
        command.getSettleBuilder().addDecisionsBuilder().setAttempt(attempts.get(workflow));
    if (commits) {
      decision.getPositionBuilder().setTerm(1).setCounter(++counter);
    }
    var _ = apply(command);
  }

  private void expireAfter(long millis) {
    time += millis;
    var _ = apply(SpaceCommand.newBuilder().setExpireTickets(true));
  }

  private Verdict apply(SpaceCommand.Builder command) {
    work -= store.work();
    var verdict = space.apply(command.build(), time);
    space.save();
    work += store.work();
    space = new Space(store);
    return verdict;
  }
}
