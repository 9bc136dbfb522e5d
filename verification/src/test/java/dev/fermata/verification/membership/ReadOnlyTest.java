package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transactions come all the time, while the cluster is made read-only and its nodes are killed. */
class ReadOnlyTest {
  private static final int WRITERS = 8;

  private final Map<Integer, Status> commits = new TreeMap<>();
  private final List<String> deferrals = new ArrayList<>();
  private Fleet fleet;
  private int transactions;
  private boolean writing = true;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingCommitsBetweenItsAnswerAndItsEnd(int seed) {
    fleet = Fleet.founded(seed, 3, 4, 3);
    fleet.add(MemoryNode.info("client").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    IntStream.range(0, WRITERS).forEach(_ -> transact(transactions++));
    fleet.awaitThat("some have committed", () -> commits.size() > 40);

    fleet.scheduler.after(fleet.random.nextInt(300), () -> restart("n" + (1 + seed % 3)));
    setReadOnly(true);
    var from = position();
    List.of("n1", "n2", "n3").forEach(this::restartAndRest);
    var until = position();
    assertThat(deferrals).anyMatch(why -> why.contains("read-only"));

    setReadOnly(false);
    int before = commits.size();
    fleet.awaitThat("more have committed", () -> commits.size() > before + 40);
    writing = false;
    fleet.awaitThat("all have committed", () -> commits.size() == transactions);
    assertThat(commits.values().stream().map(status -> status.getEnding().getPosition()))
        .noneMatch(at -> SerialOrder.isBefore(from, at) && SerialOrder.isBefore(at, until));
  }

  private void restart(String node) {
    fleet.kill(node);
    fleet.start(node);
  }

  private void restartAndRest(String node) {
    fleet.scheduler.runUntil(() -> false, 2_000);
    restart(node);
    fleet.scheduler.runUntil(() -> false, 2_000);
  }

  private void setReadOnly(boolean readOnly) {
    Outcome<Boolean> outcome;
    do {
      outcome = fleet.await(then -> fleet.admin("client").setReadOnly(readOnly, then));
    } while (outcome instanceof Outcome.Unknown);
    assertThat(outcome).isEqualTo(new Outcome.Done<>(readOnly));
  }

  private Position position() {
    return fleet.await(then -> fleet.node("client").lane(0).positions().next(then));
  }

  private void transact(int number) {
    var puts =
        "{'put':[{'channel':'c','key':'a%d','tuple':{}},{'channel':'c','key':'b%<d','tuple':{}}]}";
    var body = ByteString.copyFromUtf8(puts.formatted(number).replace('\'', '"'));
    fleet
        .node("client")
        .lane(0)
        .clientService()
        .transact("t" + number, body, it -> onOutcome(number, it));
  }

  private void onOutcome(int number, Outcome<Status> outcome) {
    if (outcome instanceof Outcome.Done<Status>(var status)) {
      commits.put(number, status);
      if (writing) {
        transact(transactions++);
      }
    } else {
      deferrals.add(outcome.toString());
      fleet.scheduler.after(50, () -> transact(number));
    }
  }
}
