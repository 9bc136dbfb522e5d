package dev.fermata.testkit;

import static dev.fermata.testkit.Diary.SLOTS;
import static dev.fermata.testkit.Tickets.AUTHORIZE;
import static dev.fermata.testkit.Tickets.SEATS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.fermata.testkit.Diary.Slot;
import dev.fermata.testkit.Tickets.Paid;
import dev.fermata.testkit.Tickets.Seat;
import dev.fermata.testkit.Tickets.Ticket;
import dev.fermata.testkit.Tickets.Wish;
import java.time.Duration;
import java.time.LocalDate;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TestClusterTest {
  private static final Slot SLOT = new Slot(LocalDate.of(2027, 2, 28), new UUID(1, 2));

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

  @Test
  void datesAndIdsTravelAndAResultNeedNotBeARecord() {
    var cluster = TestCluster.resumingAtEveryWait(Diary.class);
    cluster.put(SLOTS.at("free"), SLOT);
    var run = cluster.start("dayAfter", SLOT);

    assertEquals(LocalDate.of(2027, 3, 1), run.result(LocalDate.class));
    assertEquals("\"2027-03-01\"", run.resultJson());
    assertThatThrownBy(() -> run.result(Seat.class))
        .hasMessageEndingWith("returned \"2027-03-01\", which is no Seat: it must be an object.");
    assertThatThrownBy(
            () -> cluster.start("b", "dayAfter", "{\"day\":\"2027-02-28\",\"room\":\"1-1-1-1-1\"}"))
        .hasMessageContaining("input.room must be a UUID");
  }

  @Test
  void aWorkflowThatNeverEndsSaysWhereItWaits() {
    var run = TestCluster.of(Diary.class).start("dayAfter", SLOT);

    assertThatThrownBy(run::committed).hasMessageContainingAll("Diary.java:", "on slots/free");
  }

  @Test
  void aCallWithoutAStubSaysSo() {
    var cluster = TestCluster.of(Tickets.class);
    cluster.put(SEATS.at("tosca"), new Seat(1, 1));
    var run = cluster.start("book", new Wish("tosca", "ann"));

    assertThatThrownBy(run::committed).hasMessageContainingAll("'bank'", "stub it");
  }

  @Test
  void aProgramMayDragInLibrariesThatNoWorkflowReaches() {
    var cluster = TestCluster.of(TestClusterTest.class);
    cluster.put(SLOTS.at("free"), SLOT);

    assertEquals(LocalDate.of(2027, 3, 1), cluster.start("dayAfter", SLOT).result(LocalDate.class));
  }
}
