package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service that posts an answer which does not fit can post a better one. */
class UnreadableRepliesTest {
  private final Bank bank = new Bank();
  private final ScriptedCluster cluster = bank.cluster;

  @BeforeEach
  void accept() {
    bank.respond(202);
    bank.start("w", "pay", "o1", "once");
    cluster.pass(ofSeconds(10));
    cluster.failOver();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'Ref': 'r1'} | answer.ref is missing",
        "{'ref': 7} | answer.ref",
        "{'ref': ' '} | a ref is never blank",
        "[] | must be an object",
        "approved | is not JSON"
      })
  void itIsRefusedAndNotRecorded(String body, String why) {
    assertThat(reply(200, body))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> {
              assertThat(refused.why()).isEqualTo(Outcome.Why.INVALID);
              assertThat(refused.detail()).contains(why);
            });

    assertThat(reply(200, "{'ref': 'r2'}")).isEqualTo(new Outcome.Done<>(Receipt.RECORDED));
    assertThat(cluster.result("w")).isEqualTo("r2");
  }

  @Test
  void afterAMigrationTheNewCodeDecides() {
    var jar = Program.pack(List.of(Rebanking.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    var options = new Migrator.Options(false, false);
    cluster.<List<MigrationResult>>done(
        then -> cluster.lane().migrator().migrate(List.of("w"), options, then));

    assertThat(reply(200, "{'ref': 'r1'}")).isInstanceOf(Outcome.Refused.class);
    assertThat(reply(200, "{'booking': 'b1'}")).isInstanceOf(Outcome.Done.class);
    assertThat(cluster.result("w")).isEqualTo("b1");
  }

  @Test
  void aFailureMayHaveAnyBody() {
    assertThat(reply(402, "no funds")).isEqualTo(new Outcome.Done<>(Receipt.RECORDED));
    assertThat(cluster.result("w")).isEqualTo("REFUSED 402 no");
  }

  private Outcome<Receipt> reply(int status, String body) {
    var token = cluster.arrivals.getFirst().post().replyToken();
    var bytes = ByteString.copyFromUtf8(body.replace('\'', '"'));
    return cluster.ask(then -> cluster.lane().clientService().reply(token, status, bytes, then));
  }
}
