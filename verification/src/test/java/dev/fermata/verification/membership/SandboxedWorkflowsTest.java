package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Peeks and reviews of workflows that run in a sandbox. */
class SandboxedWorkflowsTest {
  private static final String PRICES = "'channel': 'prices', 'key': ''";

  private final Fleet fleet = new Fleet(1, 0);

  @BeforeEach
  void deployAndSetAPrice() {
    fleet.isolation = loop -> LosingSandbox.on(loop, new AtomicInteger());
    fleet.add("n1");
    fleet.found("n1", 1, 1);
    fleet.awaitRest();
    var jar = Program.pack(List.of(Watcher.class, BinCounter.class));
    this.<Admin.Deployed>done(then -> fleet.admin("n1").deploy(jar, Map.of(), then));
    transact("t1", "{'put': [{%s, 'tuple': {'cents': 900}}]}".formatted(PRICES));
  }

  @Test
  void aSandboxPeeksAndKnowsWhenAMessageCame() {
    this.<Status>done(then -> clients().start("w", "watch", json("{}"), "", then));
    fleet.scheduler.runFor(150_000);

    repriceAndSendAMessage();

    var status = this.<Status>done(then -> clients().status("w", 0, then));
    assertThat(status.getEnding().getResult().toStringUtf8()).isEqualTo("[900,901,2]");
    assertThat(status.getRewinds()).isZero();
  }

  /** The check before the peek leads to a review, which takes the run's sandbox. */
  @Test
  void aPeekGoesOnAfterAHarmlessChange() {
    this.<Status>done(then -> clients().start("w", "peekLate", json("{}"), "", then));
    fleet.scheduler.runFor(1_000);

    repriceAndSendAMessage();

    var status = this.<Status>done(then -> clients().status("w", 0, then));
    assertThat(status.getEnding().getResult().toStringUtf8()).isEqualTo("901");
  }

  @Test
  void aHarmlessChangeIsReplayedAlsoWhereAReadLacksItsGrant() {
    this.<Status>done(then -> clients().start("w", "countBins", json("{}"), "", then));
    fleet.scheduler.runFor(1_000);
    repriceAndSendAMessage();
    var paused = this.<Status>done(then -> clients().status("w", 0, then));
    assertThat(paused.getPaused().getReason()).isEqualTo("forbidden");

    var bins = Namespace.named("depot").stored("bins");
    var grant = new Grant(bins, Namespace.of("w"), List.of(Right.READ));
    this.<Grant>done(then -> fleet.admin("n1").grant(grant, false, Stamps.NONE, then));
    this.<Status>done(then -> clients().intervene(Intervention.resume("w"), then));

    var status = this.<Status>done(then -> clients().status("w", 10_000, then));
    assertThat(status.getEnding().getResult().toStringUtf8()).as("%s", status).isEqualTo("0");
  }

  private void repriceAndSendAMessage() {
    transact("t2", "{'take': [{%s}], 'put': [{%1$s, 'tuple': {'cents': 901}}]}".formatted(PRICES));
    this.<MessageStatus>done(
        then -> clients().messages().send("w", "go", "1", json("{}"), 0, then));
    fleet.scheduler.runFor(90_000);
  }

  private void transact(String id, String body) {
    this.<Status>done(then -> clients().transact(id, json(body), then));
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    var outcome = fleet.await(request);
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }

  private ClientService clients() {
    return fleet.node("n1").lane(0).clientService();
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
