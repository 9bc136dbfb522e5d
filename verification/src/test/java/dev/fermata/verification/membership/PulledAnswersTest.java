package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which answers of a pull worker count as replies. The budget changes while the worker works. */
class PulledAnswersTest {
  private static final ByteString JAR = Program.pack(List.of(PulledDebits.class));
  private static final ByteString ANSWER = cents(0);

  private final Fleet fleet = Fleet.founded(1, 3, 4, 3);
  private List<LeasedCall> calls = List.of();

  @BeforeEach
  void leaseTheCallsOfAPurchase() {
    var pulled = ServiceSettings.of(Map.of("supplier", "pull"));
    this.<Admin.Deployed>done(then -> fleet.admin("n1").deploy(JAR, pulled, then));
    fleet.scheduler.runFor(2_000);
    start("first", "fund", 1_000);
    start("w", "buy", 100);
    var claim = new Claim("supplier", "c", 2, 5_000, 20_000);
    calls = done(then -> clients().claims().send(claim, () -> false, then));
    assertThat(calls).hasSize(2);
    start("more", "fund", 5);
  }

  @Test
  void anAnswerUnderItsLeaseIsAResponse() {
    calls.forEach(call -> answer(call, call.lease()));

    assertThat(status().getEnding().getResult().toStringUtf8()).isEqualTo("905");
  }

  @Test
  void soAreAnswersThatComeTogether() {
    var replies = clients().manyReplies();
    calls.forEach(call -> replies.add(call.token(), call.lease(), ANSWER, _ -> {}));
    replies.send();

    assertThat(status().getEnding().getResult().toStringUtf8()).isEqualTo("905");
  }

  @Test
  void anAnswerAfterA202IsAReplyEvenIfItNamesTheLease() {
    var later = calls.getFirst();
    var leases = clients().leases();
    this.<Receipt>done(
        then ->
            leases.respond(later.token(), later.lease(), 202, ByteString.EMPTY, List.of(), then));

    calls.forEach(call -> answer(call, call.lease()));

    assertThat(status().getPaused().getReason()).isEqualTo("conflict");
  }

  @Test
  void anAnswerWithoutALeaseIsAReply() {
    calls.forEach(call -> answer(call, 0));

    assertThat(status().getPaused().getReason()).isEqualTo("conflict");
  }

  private void start(String id, String type, long cents) {
    this.<Status>done(then -> clients().start(id, type, cents(cents), "", then));
    fleet.scheduler.runFor(500);
  }

  private void answer(LeasedCall call, long lease) {
    this.<Receipt>done(
        then -> clients().leases().answer(call.token(), lease, 200, ANSWER, "", then));
  }

  private Status status() {
    return done(then -> clients().statusOnceEndedOrHeldUp("w", 10_000, then));
  }

  private ClientService clients() {
    return fleet.node(fleet.witness()).lane(0).clientService();
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    return Region.valueOf(fleet.await(request));
  }

  private static ByteString cents(long cents) {
    return ByteString.copyFromUtf8("{\"cents\":" + cents + "}");
  }
}
