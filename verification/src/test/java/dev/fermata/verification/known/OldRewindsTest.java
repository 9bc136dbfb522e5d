package dev.fermata.verification.known;

import static dev.fermata.verification.known.TwoApprovals.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Export;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.TwoApprovals.Amount;
import dev.fermata.verification.known.TwoApprovals.Text;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workflows that release 804cb734 had rewound after a reply, and that had caught up again. */
class OldRewindsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /**
   * That release retried such a workflow unasked, as a waiver does now. So this history, without
   * the state that only format 11 has, is what it would have stored.
   */
  @Test
  void aYesAtTheOldPriceDoesNotBuyAtTheNewOneAfterTheUpgrade(@TempDir Path folder)
      throws Exception {
    var cluster = TestCluster.of(TwoApprovals.class);
    var dana = cluster.stub(TwoApprovals.SIGN, Text.class);
    cluster.put(PRICE, new Amount(900));
    var run = cluster.start("buys", new Text("chair"));
    dana.next().answer(new Text("yes"));
    cluster.skip(MINUTE);
    cluster.put(PRICE, new Amount(90_000));
    cluster.take(PRICE, new Amount(900), 1);
    run.send(TwoApprovals.DECIDE, "dropped by the waiver", new Text("yes"));
    run.paused();
    run.waive();
    cluster.skip(MINUTE);
    assertThat(run.status().getRewinds()).isPositive();
    assertThat(run.isRunning()).isTrue();

    var file = folder.resolve("journal");
    run.recording().write(file);
    var export = Export.parseFrom(Files.readAllBytes(file));
    var history = export.getHistory().toBuilder().clearConversation().build();
    var upgraded = Execution.resume(Program.load(export.getJar()), history);
    var _ = upgraded.run(0);

    assertThat(upgraded.isReplaying()).isFalse();
    assertThat(upgraded.unsent().getConversation().hasSeal())
        .as("whether its next reply pauses it")
        .isTrue();
  }
}
