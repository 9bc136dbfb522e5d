package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.Bank.LOST;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How confirms and releases reach their service. */
class PrepareEndingsTest {
  private Bank bank = new Bank();

  @Test
  void anEndingNamesItsPrepareAndCarriesItsBodiesThroughASplit() {
    var large = "o".repeat(100_000);
    for (int i = 0; i < 8; i++) {
      bank.start("w" + i, "hold", large, "");
    }
    bank.cluster.<Integer>done(then -> bank.cluster.lane().admin().reshard(4, then));
    bank.cluster.pass(ofSeconds(10));
    bank.cluster.failOver();
    bank.cluster.pass(ofMinutes(1));

    assertThat(posts()).hasSize(16);
    assertThat(bank.keys()).doesNotHaveDuplicates();
    assertThat(posts().stream().map(Post::call).distinct()).hasSize(8);
    assertThat(posts().subList(8, 16).stream().map(it -> it.body().toStringUtf8()))
        .containsOnly(
            "{\"request\":{\"how\":\"\",\"id\":\"%s\"},\"answer\":{\"ref\":\"paid\"}}"
                .formatted(large));
  }

  @Test
  void aConflictIsFinalEvenAfterAnUnknownOutcome() {
    bank.respond(200, LOST, 409, 200);
    bank.start("w", "hold", "o1", "");
    bank.cluster.pass(ofMinutes(2));
    assertThat(bank.cluster.status("w").getAfterCommit().getFailed()).isEqualTo(1);
    assertThat(bank.cluster.undelivered())
        .extracting(CallReport::getKind)
        .containsExactly(CallReport.Kind.CONFIRM);

    var resend = ResolveCalls.newBuilder().setWorkflow("w").build();
    bank.cluster.<Status>done(
        then -> bank.cluster.lane().clientService().resolveCalls(resend, then));
    bank.cluster.pass(ofSeconds(15));

    assertThat(bank.cluster.status("w").hasAfterCommit()).isFalse();
  }

  @Test
  void anEndingOutlivesItsKey() {
    bank.respond(200, LOST);
    bank.start("w", "hold", "o1", "");
    bank.cluster.pass(ofMinutes(2));
    bank = bank.restoredAfter(ofDays(2), false);
    bank.cluster.pass(ofMinutes(1));

    assertThat(operations()).containsExactly("capture");
    assertThat(bank.cluster.undelivered()).isEmpty();
  }

  @Test
  void aCancelAgainstTheCommitGivesTheEndingOfWhicheverWins() {
    var winners = new HashSet<Boolean>();
    for (int millis = 0; millis < 40; millis++) {
      bank = new Bank();
      bank.cluster.commitMillis = 3;
      bank.start("w", "hold", "o1", "");
      bank.cluster.pass(ofMinutes(1).plus(ofMillis(millis)));
      Status status =
          bank.cluster.done(then -> bank.cluster.lane().clientService().cancel("w", then));
      bank.cluster.pass(ofSeconds(1));

      winners.add(status.getEnding().getCommitted());
      assertThat(operations())
          .containsExactly("authorize", status.getEnding().getCommitted() ? "capture" : "void");
    }
    assertThat(winners).hasSize(2);
  }

  @Test
  void aRestoredWorkflowPausesBeforeItConfirmsAndAnotherDecisionShows() {
    bank.start("w", "hold", "o1", "");
    bank.cluster.pass(ofSeconds(1));
    bank = bank.restoredAfter(ofMinutes(1), false);
    bank.cluster.pass(ofMinutes(2));
    assertThat(bank.cluster.status("w").getPaused().getReason()).isEqualTo("restored");
    assertThat(posts()).isEmpty();

    bank.respond(409);
    bank.resume("w");
    bank.cluster.pass(ofSeconds(1));

    assertThat(bank.cluster.status("w").getAfterCommit().getFailed()).isEqualTo(1);
  }

  @Test
  void aWorkflowWithTooManyPreparesIsHaltedAndAllAreReleased() {
    bank.start("w", "pester", "o1", "");
    bank.cluster.pass(ofSeconds(10));

    assertThat(bank.cluster.status("w").getEnding().getDetail()).contains("5000 prepares");
    assertThat(operations()).filteredOn("void"::equals).hasSize(posts().size() / 2);
  }

  private List<Post> posts() {
    return bank.cluster.arrivals.stream().map(ScriptedCluster.Arrival::post).toList();
  }

  private List<String> operations() {
    return posts().stream().map(Post::operation).toList();
  }
}
