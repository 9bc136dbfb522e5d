package dev.fermata.testkit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.LocalDate;
import java.util.UUID;

/** Has dates and ids in its records, and returns something that is no record. */
final class Diary {
  record Slot(LocalDate day, UUID room) {}

  static final Channels<Slot> SLOTS = Channels.named("slots", Slot.class);

  private Diary() {}

  @Workflow
  static LocalDate dayAfter(Flow flow, Slot wanted) {
    var slot = flow.take(SLOTS.at("free").where(Slot::room, wanted.room()));
    return slot.day().plusDays(1);
  }
}
