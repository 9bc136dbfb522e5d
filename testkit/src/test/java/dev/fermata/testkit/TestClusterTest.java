package dev.fermata.testkit;

import static dev.fermata.testkit.Tickets.AUTHORIZE;
import static dev.fermata.testkit.Tickets.SEATS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.fermata.testkit.Tickets.Paid;
import dev.fermata.testkit.Tickets.Seat;
import dev.fermata.testkit.Tickets.Ticket;
import dev.fermata.testkit.Tickets.Wish;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TestClusterTest {
  @Test
  void theLastSeatGoesToWhoeverPaysFirst() {
    var cluster = TestCluster.resumingAtEveryWait(Tickets.class);
    var bank = cluster.stub(AUTHORIZE, Wish.class);
    cluster.put(SEATS.at("tosca"), new Seat(1, 1));

    var ann = cluster.start("book", new Wish("tosca", "ann"));
    var annsCall = bank.next();
    var bob = cluster.start("book", new Wish("tosca", "bob"));
    bank.next().answer(new Paid("p1"));
    cluster.skip(Duration.ofMinutes(30));
    annsCall.answer(new Paid("p2"));

    assertEquals(new Seat(1, 1), bob.result(Ticket.class).seat());
    assertEquals("sold-out", ann.abortReason());
  }

  @Test
  void aRefusedSaveFailsTheTest() {
    var size = new Hoarder.Size(3);
    assertEquals(
        size, TestCluster.of(Hoarder.class).start("hoard", size).result(Hoarder.Size.class));

    var run = TestCluster.resumingAtEveryWait(Hoarder.class).start("hoard", size);
    assertThatThrownBy(run::committed)
        .hasMessageContainingAll("cannot be checkpointed", "Hoarder.java:");
  }

  @Test
  void aClientCanCancel() {
    var cluster = TestCluster.of(Tickets.class);
    var bank = cluster.stub(AUTHORIZE, Wish.class);
    cluster.put(SEATS.at("tosca"), new Seat(1, 1));
    var run = cluster.start("book", new Wish("tosca", "ann"));
    bank.next();

    run.cancel();

    assertEquals("cancelled", run.abortReason());
    assertEquals(1, cluster.count(SEATS.at("tosca")));
  }
}
