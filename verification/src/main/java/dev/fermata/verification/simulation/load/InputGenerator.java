package dev.fermata.verification.simulation.load;

import dev.fermata.examples.classics.probes.Conflicts;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.programs.Accounts;
import dev.fermata.verification.simulation.programs.Correspondence;
import dev.fermata.verification.simulation.programs.Counters;
import dev.fermata.verification.simulation.programs.Improvisations;
import dev.fermata.verification.simulation.programs.Permits;
import dev.fermata.verification.simulation.programs.Queues;
import dev.fermata.verification.simulation.programs.Reports;
import dev.fermata.verification.simulation.programs.Rooms;
import dev.fermata.verification.simulation.programs.Rota;
import dev.fermata.verification.simulation.programs.Seats;
import dev.fermata.verification.simulation.programs.SideEffects;
import dev.fermata.verification.simulation.programs.Trades;
import dev.fermata.verification.simulation.world.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes up inputs and queries. They share a handful of keys, so that they collide. */
final class InputGenerator {
  /** A type of workflow and its input. */
  record Item(String type, Object input) {}

  /** An input that says when it was submitted. */
  interface Dated {
    Object at(long micros);
  }

  private record Put(String channel, String key, Object tuple, long count) {}

  private record Take(String channel, String key, Object match, long count) {}

  private static final List<String> CHANNELS =
      List.of(
          "stock",
          "escrow",
          "reservations",
          "orders",
          "counters",
          "rota",
          "guests",
          "seats",
          "chores",
          "jobs",
          "done",
          "bookings",
          "mail",
          "coins",
          "forgeries",
          "permits",
          "cues",
          "signals",
          "notes");
  private static final Map<String, Object> UNIT = Map.of();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  final List<String> keys;

  private final SeededRandom random;
  private final boolean hasLongRuns;
  private final boolean hasReservations;
  private final List<Supplier<List<Item>>> kinds;
  private int jobs;

  /**
   * @param hasLongRuns whether some workflows are long enough to take checkpoints without being
   *     forced to
   */
  InputGenerator(SeededRandom random, boolean hasLongRuns) {
    this.random = random;
    this.hasLongRuns = hasLongRuns;
    this.keys = IntStream.range(0, random.between(2, 5)).mapToObj(n -> "k" + n).toList();
    var kinds = new ArrayList<>(List.of(one(this::purchase)));
    kinds.addAll(
        random.some(
            List.of(
                one(this::purchase),
                one(this::restocking),
                one(this::increment),
                one(this::swap),
                () -> List.of(trade(), increment()),
                one(this::booking),
                this::shiftAndItsJobs,
                () ->
                    List.of(
                        new Item(Repairs.TYPE, new Permits.Application(random.chance(0.4))),
                        putting("permits", "k0", new Permits.Permit())),
                one(
                    () ->
                        new Item("increment", new Conflicts.Increment(key(), random.chance(0.5)))),
                one(
                    () ->
                        new Item(
                            "book",
                            new Conflicts.Book(key(), random.between(1, 3), random.chance(0.5)))),
                () ->
                    List.of(
                        new Item("work", new Conflicts.Work("k0", 2, random.chance(0.5))),
                        putting("jobs", "k0", new Conflicts.Job(jobs++))),
                () ->
                    List.of(
                        new Item("receive", new Waiting.Receive("k1", random.scale(5, 4_000))),
                        putting("mail", "k1", new Waiting.Letter("l" + jobs++))),
                one(this::transfer),
                one(this::transaction),
                this::improvisationAndItsRewinds,
                this::correspondenceAndItsRewinds,
                () -> List.of(declaration(), transfer(), transaction()),
                one(() -> new Item("inspect", new Accounts.Inspection(keys))),
                one(() -> new Item("plead", new SideEffects.Plea(random.scale(5, 1_000)))),
                () -> List.of(report(random.scale(1, 4_000)), transfer(), increment()),
                one(() -> new Item("doze", new SideEffects.Nap(random.scale(1, 4_000)))),
                one(
                    () ->
                        new Item("promise", new SideEffects.Promise(key(), random.chance(0.2)))))));
    if (random.chance(0.25)) {
      kinds.addAll(Collections.nCopies(kinds.size(), this::improvisationAndItsRewinds));
    }
    if (random.chance(0.15)) {
      kinds.addAll(Collections.nCopies(kinds.size() / 3, one(this::trade)));
    }
    if (random.chance(0.2)) {
      kinds.addAll(Collections.nCopies(kinds.size() / 2, this::correspondenceAndItsRewinds));
    }
    hasReservations = random.chance(0.35);
    if (hasReservations) {
      kinds.addAll(Collections.nCopies(1 + kinds.size() / 3, this::partyAndItsRivals));
    }
    this.kinds = kinds;
  }

  /** Little enough that some of it runs out. */
  Item opening() {
    var puts = new ArrayList<Put>();
    for (var key : keys) {
      puts.add(new Put("stock", key, UNIT, random.scale(15, 200)));
      puts.add(new Put("escrow", key, UNIT, random.scale(60, 1_000)));
      puts.add(new Put("coins", key, UNIT, random.between(3, 12)));
      puts.add(new Put("counters", key, new Counters.Counter(0), 1));
      puts.add(new Put("rota", key, UNIT, 1));
    }
    for (var key : Improvisations.KEYS) {
      puts.add(new Put("cues", key, new Improvisations.Cue(key, 3, 0), 1));
    }
    return putting(puts);
  }

  /** One item, or several of which the first waits for the others. */
  List<Item> next() {
    return random.pick(kinds).get();
  }

  /** An item that commits whatever else has happened. */
  Item alwaysCommitting() {
    return new Item("bump", new Counters.Increment(List.of(key()), 0, false));
  }

  List<Event.Query> someQueries() {
    var channel = random.pick(CHANNELS);
    return switch (random.between(0, 3)) {
      case 0 -> List.of(Event.Query.all(channel, null), Event.Query.all("stock", null));
      case 1 -> keys.stream().map(key -> Event.Query.all(channel, key)).toList();
      case 2 ->
          List.of(
              new Event.Query("guests", key(), "{\"night\":1}"), Event.Query.all("coins", null));
      default -> List.of(Event.Query.all("stock", key()), Event.Query.all("counters", key()));
    };
  }

  List<Event.Query> everything() {
    return CHANNELS.stream().map(channel -> Event.Query.all(channel, null)).toList();
  }

  private Item purchase() {
    var lines =
        Stream.generate(() -> new Purchase.Line(key(), random.between(1, 3), 5))
            .limit(random.between(1, 3))
            .toList();
    int count = random.between(1, 3);
    var suppliers = new ArrayList<>(Purchase.suppliers(count, random.between(0, count)));
    boolean shortTimeout = random.chance(0.2);
    if (shortTimeout && random.chance(0.5)) {
      suppliers.add(new Purchase.Supplier(Services.MUTE, random.chance(0.5)));
    }
    int rounds = random.chance(0.85) ? 0 : (int) random.scale(2, hasLongRuns ? 1_200 : 20);
    return new Item(
        Purchase.TYPE,
        new Purchase(
            key(),
            lines,
            suppliers,
            random.between(1, Math.min(2, count)),
            random.chance(0.3) ? 2 : 0,
            shortTimeout ? random.scale(5, 2_000) : DAY_MILLIS,
            random.chance(0.1) ? random.scale(5, 3_000) : DAY_MILLIS,
            rounds,
            rounds / random.between(1, 4),
            random.pick(List.of(0, 2, 5)),
            hasReservations && random.chance(0.6)));
  }

  /**
   * Purchases and quick sales of the first item, which may run out meanwhile, and a few
   * restockings.
   */
  Item inRush() {
    if (random.chance(0.1)) {
      return putting(List.of(new Put("stock", keys.getFirst(), UNIT, 10)));
    }
    if (random.chance(0.6)) {
      var take = new Take("stock", keys.getFirst(), UNIT, 1);
      return new Item(
          Event.Submission.TRANSACTION,
          Map.of("take", List.of(take), "put", List.of(new Put("escrow", key(), UNIT, 5))));
    }
    var line = new Purchase.Line(keys.getFirst(), random.between(1, 3), 5);
    return new Item(Purchase.TYPE, Purchase.of(key(), List.of(line), Purchase.suppliers(1, 0)));
  }

  private Item restocking() {
    return putting(List.of(new Put("stock", key(), UNIT, 5), new Put("escrow", key(), UNIT, 30)));
  }

  private Item increment() {
    int extraSteps = hasLongRuns && random.chance(0.15) ? random.between(200, 700) : 0;
    var counters = pair().subList(0, random.between(1, 2));
    return new Item("bump", new Counters.Increment(counters, extraSteps, random.chance(0.4)));
  }

  private Item trade() {
    long timeoutMillis = random.chance(0.3) ? random.scale(5, 500) : 10_000;
    return new Item(
        Participants.TYPE,
        new Trades.Trade(
            key(), random.scale(1, 500), timeoutMillis, random.chance(0.7), random.chance(0.1)));
  }

  private Item swap() {
    var doctors = random.shuffled(keys.subList(0, 2));
    return new Item("swap", new Rota.Swap(doctors.getFirst(), doctors.getLast()));
  }

  private Item booking() {
    return new Item(
        "lodge", new Rooms.Booking(keys.get(random.between(0, 1)), random.between(1, 2), 3));
  }

  private List<Item> partyAndItsRivals() {
    var hall = keys.get(random.between(0, 1));
    var items = new ArrayList<Item>();
    // Seats with equal numbers are copies of one tuple.
    items.add(
        putting(
            List.of(
                new Put(
                    "seats", hall, new Seats.Seat(random.between(1, 4)), random.between(1, 3)))));
    for (int i = random.between(2, 4); i > 0; i--) {
      long millis =
          random.pick(
              List.of(0L, random.scale(5, 2_000), Seats.FRAGILE_MILLIS, DAY_MILLIS, DAY_MILLIS));
      var party =
          new Seats.Party(
              hall,
              random.between(1, 2),
              millis,
              random.scale(1, 2_000),
              random.chance(0.2),
              false,
              random.chance(0.3),
              List.of());
      items.add(new Item(SeatingModel.TYPE, party));
      if (millis > 0 && party.napMillis() % 3 == 0) {
        items.add(new Item(SeatingModel.TYPE, changingItsMind(party)));
      }
    }
    if (random.chance(0.4)) {
      long nap = random.scale(100, 2_000);
      var couple =
          new Seats.Party(hall, 2, DAY_MILLIS, nap, random.chance(0.2), true, false, List.of());
      items.addFirst(new Item(SeatingModel.TYPE, couple));
      items.addFirst(putting(List.of(new Put("seats", hall, new Seats.Seat(0), 2))));
      items.add(new Item("bump", new Counters.Increment(List.of(hall), 0, false)));
    }
    items.add(increment());
    return items;
  }

  private Seats.Party changingItsMind(Seats.Party like) {
    var plan = Stream.generate(() -> random.between(1, 3)).limit(random.between(1, 3)).toList();
    long nap = random.scale(4, 2_000);
    return new Seats.Party(
        like.hall(), like.size(), like.reserveMillis(), nap, false, false, like.regrets(), plan);
  }

  private List<Item> shiftAndItsJobs() {
    var queues = Stream.generate(this::key).limit(random.between(1, 2)).toList();
    var items =
        new ArrayList<>(List.of(new Item("serve", new Queues.Shift(queues, random.chance(0.5)))));
    for (var queue : queues) {
      items.add(putting("chores", queue, new Queues.Job("j" + jobs++)));
    }
    return items;
  }

  private List<Item> improvisationAndItsRewinds() {
    var score = Composer.compose(random, jobs++);
    var items = new ArrayList<>(List.of(new Item(ImprovisationModel.TYPE, score)));
    for (int i = random.between(0, 2); i > 0; i--) {
      items.add(recue(random.pick(Improvisations.KEYS)));
    }
    for (int i = random.between(score.waits() / 2, score.waits()); i > 0; i--) {
      Dated put =
          now ->
              putting("signals", score.keyOfSignal(now), new Improvisations.Signal(score.id(), now))
                  .input();
      items.add(new Item(Event.Submission.TRANSACTION, put));
    }
    return items;
  }

  private List<Item> correspondenceAndItsRewinds() {
    var cue = random.pick(Improvisations.KEYS);
    boolean quotes = random.chance(0.2);
    var habit =
        new Correspondence.Habit(
            cue,
            random.between(1, 4),
            random.scale(20, 1_000),
            random.chance(0.4),
            quotes || random.chance(0.3),
            quotes);
    return List.of(new Item(CorrespondenceModel.TYPE, habit), recue(cue));
  }

  private Item recue(String key) {
    int present = random.between(0, (1 << Improvisations.ITEMS) - 1);
    return new Item(
        ImprovisationModel.RECUE, (Dated) now -> new Improvisations.Cue(key, present, now));
  }

  Item report(long pauseMillis) {
    return new Item("summarize", new Reports.Request(random.shuffled(keys), pauseMillis));
  }

  List<String> someBusyChannels() {
    var busy = List.of("stock", "orders", "coins", "counters", "reservations");
    return random.shuffled(busy).subList(0, random.between(0, 2));
  }

  Item transfer() {
    var pair = pair();
    return new Item(
        "transfer", new Accounts.Transfer(pair.getFirst(), pair.getLast(), random.between(1, 5)));
  }

  private Item declaration() {
    var accounts = random.shuffled(keys);
    var others = accounts.subList(1, random.chance(0.3) ? 1 : accounts.size());
    return new Item(
        "declare", new Accounts.Declaration(accounts.getFirst(), random.scale(1, 60), others));
  }

  /** Whether a commit of this type always changes some tuple. */
  static boolean alwaysChangesTuples(String type) {
    return !List.of(
            "inspect",
            "declare",
            "doze",
            "book",
            "work",
            "receive",
            "plead",
            CorrespondenceModel.TYPE,
            "summarize",
            ImprovisationModel.TYPE)
        .contains(type);
  }

  private Item transaction() {
    var pair = pair();
    int coins = random.between(1, 5);
    return new Item(
        Event.Submission.TRANSACTION,
        Map.of(
            "take", List.of(new Take("coins", pair.getFirst(), UNIT, coins)),
            "put", List.of(new Put("coins", pair.getLast(), UNIT, coins))));
  }

  private static Item putting(String channel, String key, Record tuple) {
    return putting(List.of(new Put(channel, key, tuple, 1)));
  }

  private static Item putting(List<Put> puts) {
    return new Item(Event.Submission.TRANSACTION, Map.of("put", puts));
  }

  private static Supplier<List<Item>> one(Supplier<Item> kind) {
    return () -> List.of(kind.get());
  }

  private String key() {
    return random.pick(keys);
  }

  private List<String> pair() {
    return random.shuffled(keys).subList(0, 2);
  }
}
