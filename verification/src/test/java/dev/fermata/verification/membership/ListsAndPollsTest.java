package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.lane.Lane;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Lists and long polls are current, and one namespace's flood of them stops no other's. */
class ListsAndPollsTest {
  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private final Lane lane = fleet.node("n1").lane(0);

  @Test
  void aListDoesNotWaitBehindThoseOfAnotherNamespace() {
    var flood = new ArrayList<Outcome<Page>>();
    for (int i = 0; i < 1_100; i++) {
      list("batch", flood::add);
    }
    assertThat(flood).isNotEmpty().allMatch(Outcome.Refused.class::isInstance);

    Outcome<Page> inbox = fleet.await(then -> list("shop", then));

    assertThat(inbox).isInstanceOf(Outcome.Done.class);
    assertThat(flood).filteredOn(Outcome.Done.class::isInstance).hasSizeLessThan(32);
  }

  @Test
  void anInspectionIsNotRefusedForThoseOfAnotherNamespace() {
    var flood = new ArrayList<Outcome<?>>();
    for (int i = 0; i < 100; i++) {
      lane.inspector().export(Namespace.named("batch").stored("w"), flood::add);
    }

    Outcome<Export> own = fleet.await(then -> lane.inspector().export("w", then));

    assertThat(((Outcome.Refused<Export>) own).why()).isEqualTo(Outcome.Why.NOT_FOUND);
    assertThat(flood).hasSizeLessThan(10);
  }

  @Test
  void aPollIsNotRefusedForThoseOfAnotherNamespace() {
    var flood = new ArrayList<Outcome<ChangeFeed.Page>>();
    for (int i = 0; i < 1_100; i++) {
      poll(Namespace.named("batch").stored("jobs" + i), 60_000, flood::add);
      fleet.scheduler.runFor(5);
    }
    assertThat(flood).isNotEmpty().allMatch(Outcome.Refused.class::isInstance);

    Outcome<ChangeFeed.Page> quiet = fleet.await(then -> poll("orders", 1_000, then));

    assertThat(quiet).isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aLeaderThatIsCutOffListsNoReservations() {
    var leader = fleet.overview().shards().getFirst().leader();
    var seats = ListTickets.newBuilder().setChannel(ChannelId.newBuilder().setName("seats"));
    var inspector = fleet.node(leader).lane(0).inspector();
    Consumer<Consumer<Outcome<TicketPage>>> list =
        then -> inspector.reservations(seats.setLimit(10).build(), then);
    assertThat(fleet.await(list)).isInstanceOf(Outcome.Done.class);

    fleet.cutOff.add(leader);

    assertThat(fleet.await(list)).isInstanceOf(Outcome.Unknown.class);
  }

  private void list(String namespace, Consumer<Outcome<Page>> then) {
    lane.inspector().list(Browse.newBuilder().setNamespace(namespace).setLimit(1).build(), then);
  }

  private void poll(String channel, long waitMillis, Consumer<Outcome<ChangeFeed.Page>> then) {
    var request = new ChangeFeed.Request(channel, Position.getDefaultInstance(), 10, waitMillis);
    lane.clientService().changes(request, then);
  }
}
