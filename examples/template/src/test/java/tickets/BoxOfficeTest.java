package tickets;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tickets.BoxOffice.PAYMENTS;
import static tickets.BoxOffice.SEATS;

import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tickets.BoxOffice.Payment;
import tickets.BoxOffice.Seat;
import tickets.BoxOffice.Ticket;
import tickets.BoxOffice.Wish;

class BoxOfficeTest {
  // Both modes find what would otherwise show only in production: state that cannot be saved at a
  // wait, and an outside call that would no longer fit once a rival has changed a tuple.
  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(BoxOffice.class).changingEachMatch();

  @Test
  void aGuestWhoPaysGetsTheSeat() {
    cluster.put(SEATS.at("tosca"), new Seat(1, 7));
    var booking = cluster.start("book", new Wish("tosca", "ann"));
    cluster.skip(Duration.ofHours(5));
    cluster.failOver();
    cluster.put(PAYMENTS.at("ann"), new Payment("p1"));

    assertEquals(new Seat(1, 7), booking.result(Ticket.class).seat());
    assertEquals(0, cluster.count(SEATS.at("tosca")));
  }

  @Test
  void theLastSeatGoesToWhoeverPaysFirstAndTheOtherKeepsTheMoney() {
    cluster.put(SEATS.at("tosca"), new Seat(1, 7));
    var ann = cluster.start("book", new Wish("tosca", "ann"));
    var bob = cluster.start("book", new Wish("tosca", "bob"));
    cluster.put(PAYMENTS.at("bob"), new Payment("p1"));
    bob.committed();
    cluster.put(PAYMENTS.at("ann"), new Payment("p2"));

    assertEquals("sold-out", ann.abortReason());
    assertEquals(1, cluster.count(PAYMENTS.at("ann")));
  }

  @Test
  void aGuestWhoDoesNotPayLeavesNoTrace() {
    cluster.put(SEATS.at("tosca"), new Seat(1, 7));
    var booking = cluster.start("book", new Wish("tosca", "bob"));
    cluster.skip(Duration.ofHours(25));

    assertEquals("unpaid", booking.abortReason());
    assertEquals(1, cluster.count(SEATS.at("tosca")));
  }
}
