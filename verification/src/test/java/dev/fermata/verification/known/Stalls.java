package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** The workflows of {@link OpenStallsTest}. */
final class Stalls {
  record Amount(int value) {}

  static final Channel<Amount> WANTED = Channels.named("wanted", Amount.class).at("");
  static final Channel<Amount> SEATS = Channels.named("seats", Amount.class).at("");
  static final Operation<Amount, Amount> PAY = Operation.of("bank", "pay", Amount.class);
  static final Operation<Amount, Amount> BOOK =
      Operation.of("ledger", "book", Amount.class).prepares();
  static final Operation<Amount, Amount> APPROVE = Operation.of("boss", "approve", Amount.class);

  private Stalls() {}

  /** Its deadline runs on while a conflict holds back the request for approval. */
  @Workflow
  static String asksInTime(Flow flow, Amount unused) {
    var racers =
        flow.forkEach(
            List.of("approved", "too late"),
            (branch, outcome) -> {
              if (outcome.equals("approved")) {
                var amount = branch.call(PAY, branch.read(WANTED));
                branch.sleep(Duration.ofHours(1));
                branch.call(APPROVE, amount);
              } else {
                branch.sleep(Duration.ofDays(1));
              }
              return outcome;
            });
    return racers.first(1).getFirst();
  }

  @Workflow
  static void holdsSeats(Flow flow, Amount unused) {
    int wanted = flow.read(WANTED).value();
    if (wanted > 0) {
      flow.reserve(SEATS, wanted, Duration.ofDays(7));
    }
    flow.sleep(Duration.ofDays(1));
  }

  /** Only an answer that comes a day after its rewind says whether it wants the seat again. */
  @Workflow
  static String holdsSeatsLater(Flow flow, Amount unused) {
    holdsSeats(flow, unused);
    return flow.call(APPROVE, unused).value() > 0 ? reservesOne(flow, unused) : "unwanted";
  }

  @Workflow
  static void putsAt(Flow flow, Amount key) {
    flow.put(Channels.named("notes", Amount.class).at("k" + key.value()), key);
  }

  @Workflow
  static void putsLaterAt(Flow flow, Amount key) {
    flow.sleep(Duration.ofMillis(1));
    putsAt(flow, key);
  }

  @Workflow
  static void awaitsSeat(Flow flow, Amount seat) {
    flow.take(SEATS.where(Amount::value, seat.value()));
  }

  @Workflow
  static void freesSeat(Flow flow, Amount seat) {
    flow.put(SEATS, seat);
  }

  @Workflow
  static String reservesOne(Flow flow, Amount unused) {
    return flow.reserve(SEATS, 1, Duration.ofHours(1)).outcome().name();
  }

  @Workflow
  static void votes(Flow flow, Amount unused) {
    flow.atCommit(BOOK, flow.read(WANTED));
  }
}
