package dev.fermata.examples.classics;

import dev.fermata.api.Channel;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The dining philosophers. A join takes both chopsticks or neither, so they cannot deadlock. */
public final class Philosophers {
  public record Dinner(int seats, int helpings) {
    public Dinner {
      if (seats < 2) {
        throw new IllegalArgumentException("it takes two seats to have two chopsticks");
      }
    }
  }

  public record Note(int seat, int helping, boolean eating) {}

  /** Who began and stopped eating, in order. */
  public record Minutes(List<Note> notes) {}

  private record Chopstick(int place) {}

  private Philosophers() {}

  @Workflow
  public static Minutes dine(Flow flow, Dinner dinner) {
    var table = flow.privateChannel(Chopstick.class);
    var notes = flow.privateChannel(Note.class);
    var seats = IntStream.range(0, dinner.seats()).boxed().toList();
    seats.forEach(place -> flow.put(table, new Chopstick(place)));

    flow.forkEach(seats, (philosopher, seat) -> eat(philosopher, seat, dinner, table, notes))
        .join();

    var minutes = new ArrayList<Note>();
    flow.takeAll(notes).forEach(note -> minutes.add(note.tuple()));
    return new Minutes(minutes);
  }

  private static int eat(
      Flow flow, int seat, Dinner dinner, Channel<Chopstick> table, Channel<Note> notes) {
    var left = new Chopstick(seat);
    var right = new Chopstick((seat + 1) % dinner.seats());
    for (int helping = 0; helping < dinner.helpings(); helping++) {
      flow.await(table.exactly(left).take().and(table.exactly(right).take()));
      flow.put(notes, new Note(seat, helping, true));
      flow.sleep(Duration.ofMillis(10 + flow.random(90)));
      flow.put(notes, new Note(seat, helping, false));
      flow.put(table, left);
      flow.put(table, right);
    }
    return dinner.helpings();
  }
}
