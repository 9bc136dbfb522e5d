package dev.fermata.benchmarks.scenario;

import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Behaviour.Delivery;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.plot.Latency;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Many workflows that are submitted together, and whose approvals the stubs hold back. */
final class Crowd {
  /** Time for the quotes of the last arrivals to be answered and recorded. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private final Rig rig;
  private final List<String> ids;
  private List<CompletableFuture<Status>> outcomes = List.of();

  private Crowd(Rig rig, List<String> ids) {
    this.rig = rig;
    this.ids = ids;
  }

  static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
  }

  static Crowd submit(Rig rig, List<String> ids, String type, IntFunction<Object> input) {
    rig.stubs().behave(Service.APPROVER, Behaviour.PROMPT.by(Delivery.HELD));
    var _ =
        Await.askEach(
            IntStream.range(0, ids.size()).boxed().toList(),
            n -> rig.driver().submit(ids.get(n), type, input.apply(n)));
    return new Crowd(rig, ids);
  }

  /** Waits until the stubs hold this many answers for each workflow. */
  Crowd parked(int answersEach) {
    Await.follow("the workflows to park", rig.stubs()::held, (long) ids.size() * answersEach);
    Await.sleep(SETTLING);
    return this;
  }

  /** Has a client wait for each outcome from now on. */
  Crowd watched() {
    outcomes = ids.stream().map(rig.driver()::await).toList();
    return this;
  }

  /** Later approvals are given at once. Those that are held stay so. */
  void holdNoMore() {
    rig.stubs().behave(Service.APPROVER, Behaviour.PROMPT.by(Delivery.CALLBACK));
  }

  /** Releases all held answers, holds no more approvals, and returns the time just before. */
  long release() {
    long now = rig.now();
    holdNoMore();
    rig.stubs().release(_ -> true);
    return now;
  }

  /** The outcomes, of those that get one in time. */
  List<Status> ended() {
    var all = CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new));
    for (long before = -1; !all.isDone() && done() > before; ) {
      before = done(); // The wait goes on for as long as there is progress.
      var _ = Await.until(Await.AMPLE, all::isDone);
    }
    return outcomes.stream().filter(CompletableFuture::isDone).map(Await::join).toList();
  }

  /** When the last outcome was seen; a missing one counts as never. */
  long settledAt() {
    var ended = ended();
    return ended.size() < ids.size()
        ? rig.now() + Latency.NEVER_MICROS
        : ended.stream().mapToLong(Status::seenAt).max().orElseThrow();
  }

  double meanRewinds() {
    return ended().stream().mapToLong(Status::rewinds).average().orElse(0);
  }

  private long done() {
    return outcomes.stream().filter(CompletableFuture::isDone).count();
  }
}
