package dev.fermata.testkit.calls;

import static dev.fermata.testkit.calls.Bank.LOST;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void anEndingSaysWhatItsPreparesPathAndHeadersSaid() {
    bank.start("w", "route", "o1", "");
    bank.cluster.pass(ofSeconds(1));

    var confirm = posts().get(1);
    assertThat(confirm.target()).isEqualTo("capture");
    assertThat(confirm.http().getHeadersList())
        .extracting(it -> it.getName() + ": " + it.getValue())
        .containsExactly("x-merchant: north");
    assertThat(confirm.body().toStringUtf8())
        .isEqualTo(
            """
            {"request":"cents=5","answer":{"ref":"paid"},"target":"cards/c%201/holds?region=eu"}""");
  }

  @ParameterizedTest
  @CsvSource({"efbbbf7b7d, {}", "5b22e9225d, [\"\uFFFD\"]"})
  void anEndingIsValidJsonWhateverItsYesWas(String yesInHex, String passedOn) {
    bank.cluster.service = _ -> new CallTransport.Responded(200, ByteString.fromHex(yesInHex));
    bank.start("w", "debit", "o1", "");
    bank.cluster.pass(ofSeconds(1));

    var body = posts().get(1).body();
    assertThat(body.isValidUtf8()).isTrue();
    assertThat(body.toStringUtf8()).endsWith("\"answer\":" + passedOn + "}");
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 401, 404, 413})
  void aRefusedEndingShowsAsFailedAndIsSentUntilItIsAccepted(int status) {
    bank.respond(200, status);
    bank.start("w", "debit", "o1", "");
    bank.cluster.pass(ofMinutes(1));
    bank.cluster.<Integer>done(then -> bank.cluster.lane().admin().reshard(4, then));
    bank.cluster.failOver();
    bank.cluster.pass(ofMinutes(9));
    assertThat(bank.cluster.status("w").getAfterCommit().getFailed()).isEqualTo(1);
    assertThat(bank.cluster.undelivered()).hasSize(1);
    assertThat(posts()).hasSizeBetween(50, 150);

    bank.respond(200);
    bank.cluster.pass(ofSeconds(15));

    assertThat(bank.cluster.status("w").hasAfterCommit()).isFalse();
    assertThat(bank.cluster.undelivered()).isEmpty();
  }

  @Test
  void aRefusedEndingThatIsDiscardedIsSentNoMore() {
    bank.respond(200, 404);
    bank.start("w", "debit", "o1", "");
    bank.cluster.pass(ofMinutes(1));
    var discard = ResolveCalls.newBuilder().setWorkflow("w").setDiscard(true).build();
    bank.cluster.<Status>done(
        then -> bank.cluster.lane().clientService().resolveCalls(discard, then));
    int sent = posts().size();
    bank.cluster.pass(ofMinutes(1));

    assertThat(posts()).hasSize(sent);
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
