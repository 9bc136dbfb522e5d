package dev.fermata.verification.demo;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Purchases on three nodes, one of which is killed while they wait; then the books are checked. */
public final class Demo {
  private static final int FIRST_WAVE = 100;
  private static final int SECOND_WAVE = 200;
  private static final int SUPPLIERS = 5;
  private static final int KEYS = 20;
  private static final long UNITS = 200;
  private static final long CENTS = 1_000_000;
  private static final double REJECTIONS = 0.05;
  private static final Traffic TRAFFIC =
      new Traffic(KEYS, 0.99, 0.8, SUPPLIERS, SUPPLIERS, 1, 2, 0, 0, 0, 16, REJECTIONS);

  /** A run this short is over before the optimising compiler has paid for itself. */
  private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");

  private final Rig rig;
  private final Market market;
  private final PrintStream out;

  private Demo(Rig rig, PrintStream out) {
    this.rig = rig;
    this.out = out;
    long seed = ThreadLocalRandom.current().nextLong();
    this.market = Market.open(rig.driver(), rig.phase(), TRAFFIC, seed, UNITS, CENTS);
  }

  /** Returns whether the books balance and every promise held, unless it is to stay up. */
  public static boolean run(Path scratch, int port, boolean stay, PrintStream out)
      throws IOException, InterruptedException {
    out.println(
        "1. Starting three nodes, with three replicas of each shard, and Tidewell's stubs.");
    var setup = Setup.local(scratch).with(plan -> plan.port(port).jvmFlags(QUICK_START));
    try (var rig = Rig.start(setup, Example.TIDEWELL)) {
      out.println(
          "   Watch at "
              + rig.processes().cluster().urls().getFirst()
              + (stay ? "" : ", or take your time with --stay."));
      boolean sound = new Demo(rig, out).tell();
      if (sound && stay) {
        InteractiveDemo.hold(rig, TRAFFIC, out);
      }
      return sound;
    }
  }

  private boolean tell() throws IOException {
    // Answers go by callback, so the stubs know which of them the cluster has recorded.
    var prompt = Behaviour.PROMPT.by(Delivery.CALLBACK).after(20);
    rig.stubs().behave(Service.SUPPLIER, prompt);
    rig.stubs().behave(Service.CREDIT, prompt);
    rig.stubs().behave(Service.APPROVER, prompt.denying(REJECTIONS));
    step(
        "2. %d purchases. Each forks %d quotes, a credit check and an approval."
            .formatted(FIRST_WAVE, SUPPLIERS));
    finish(submit(FIRST_WAVE));

    step("3. %d more, but now the approver is out to lunch.".formatted(SECOND_WAVE));
    rig.stubs().behave(Service.APPROVER, prompt.denying(REJECTIONS).by(Delivery.HELD));
    // A rejected purchase may have ended before its once call had a connection.
    long neverAsked = unasked();
    var waiting = park(submit(SECOND_WAVE), neverAsked);
    long fetched = recordedAnswersFetched();

    var victim =
        Collections.max(byWorker(waiting).entrySet(), Map.Entry.comparingByValue()).getKey();
    var orphans = waiting.stream().filter(status -> status.worker().equals(victim)).toList();
    step("4. kill -9 %s, where %d of them are waiting.".formatted(victim, orphans.size()));
    rig.processes().kill(victim);

    step("5. The approver is back, and answers them all.");
    rig.stubs().behave(Service.APPROVER, prompt);
    rig.stubs().release(_ -> true);
    finish(waiting);
    out.printf("   Those of %s resumed on %s.%n", victim, byWorker(refresh(orphans)));

    step("6. Checking the books.");
    return check(recordedAnswersFetched() - fetched);
  }

  private List<Status> submit(int count) {
    return Await.askEach(
        Stream.generate(market::nextId).limit(count).toList(),
        id -> rig.driver().submit(id, Purchase.TYPE, market.nextPurchase()));
  }

  /** Waits until each purchase has all answers but its approval, or has found its item sold out. */
  private List<Status> park(List<Status> submitted, long neverAsked) {
    var outcomes = submitted.stream().map(status -> rig.driver().await(status.id())).toList();
    progress("waiting", submitted.size(), () -> rig.stubs().held() + done(outcomes));
    Await.require(
        "the quotes", () -> unasked() <= neverAsked && rig.stubs().owed() == rig.stubs().held());
    var waiting = refresh(submitted).stream().filter(status -> !status.hasEnded()).toList();
    out.printf("   They hold no thread and no lock. Their workers: %s.%n", byWorker(waiting));
    return waiting;
  }

  private void finish(List<Status> submitted) {
    var outcomes = submitted.stream().map(status -> rig.driver().await(status.id())).toList();
    progress("ended", outcomes.size(), () -> done(outcomes));
    var ends =
        Await.joinAll(outcomes).stream()
            .map(status -> status.json().path("reason").asText("committed"))
            .collect(groupingBy(end -> end, TreeMap::new, counting()));
    out.printf("   %s%n", ends);
  }

  private boolean check(long fetchedAgain) throws IOException {
    var totals = Totals.of(market.seededChannels().audit());
    boolean balanced = totals.balances(KEYS * UNITS, KEYS * CENTS);
    out.printf(
        "   Stock:  %,d units left + %,d reserved = %,d, of %,d.%n",
        totals.stock(), totals.reserved(), totals.stock() + totals.reserved(), KEYS * UNITS);
    out.printf(
        "   Escrow: %,d cents left + %,d spent = %,d, of %,d.%n",
        totals.escrow(), totals.spent(), totals.escrow() + totals.spent(), KEYS * CENTS);
    out.printf("   Recorded answers that were fetched again: %d.%n", fetchedAgain);
    var verdict = rig.check(rig.endPhase(), FIRST_WAVE);
    out.printf("   %s%n", verdict);

    boolean sound = balanced && fetchedAgain == 0 && verdict.passed();
    step(sound ? "The books balance." : "THE BOOKS DO NOT BALANCE. This is a bug in Fermata.");
    return sound;
  }

  /** The quotes and credit checks that purchases whose approver was asked have not sent. */
  private long unasked() {
    return rig.stubs().requestCounts().requests(Service.APPROVER) * (SUPPLIERS + 1)
        - recordedAnswersFetched();
  }

  private long recordedAnswersFetched() {
    var requestCounts = rig.stubs().requestCounts();
    return requestCounts.requests(Service.SUPPLIER) + requestCounts.requests(Service.CREDIT);
  }

  private List<Status> refresh(List<Status> statuses) {
    return Await.askEach(statuses, status -> rig.driver().status(status.id()));
  }

  private static Map<String, Long> byWorker(List<Status> statuses) {
    return statuses.stream().collect(groupingBy(Status::worker, TreeMap::new, counting()));
  }

  private static long done(List<CompletableFuture<Status>> outcomes) {
    return outcomes.stream().filter(CompletableFuture::isDone).count();
  }

  /** Prints a dot for every fifth purchase that has got this far. */
  private void progress(String what, int total, LongSupplier soFar) {
    out.print("   ");
    for (int step = 5; step < total + 5; step += 5) {
      int goal = Math.min(step, total);
      Await.require("purchases to have " + what, () -> soFar.getAsLong() >= goal);
      out.print('.');
      out.flush();
    }
    out.printf(" %d %s%n", total, what);
  }

  private void step(String text) {
    out.printf("%n%s%n", text);
  }
}
