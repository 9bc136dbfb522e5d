package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Messages for a workflow that is evicted, sandboxed, at its limit, or behind an archive. */
class MessageFaultsTest {
  private static final ByteString JAR = Program.pack(List.of(Echo.class));
  private static final ByteString SHORT = note("\"abc\"");
  private static final ByteString LONG = note("\"" + "x".repeat(60_000) + "\"");

  private Fleet fleet;

  @Test
  void whatNoLaneCanCheckIsCheckedInASandbox() {
    fleet = new Fleet(1, 0);
    fleet.isolation = loop -> LosingSandbox.on(loop, new AtomicInteger());
    fleet.add("n1");
    fleet.found("n1", 1, 1);
    fleet.awaitRest();
    start();

    assertRefusedForGood(send("1", note("[]")), "text");
    assertThat(replyIn(send("1", SHORT))).isEqualTo("{\"chars\":3}");
  }

  @Test
  void aWorkflowThatWillNeverHaveRoomDoesNotAskForARetry() {
    fleet = Fleet.founded(1, 1, 1, 1);
    start();
    for (int i = 0; i < Mail.MAX_TOTAL_BYTES / LONG.size(); i++) {
      replyIn(send("m" + i, LONG));
    }

    assertRefusedForGood(send("more", LONG), "in its life");
    assertThat(replyIn(send("m0", LONG))).isEqualTo("{\"chars\":60000}");
    assertThat(replyIn(send("more", SHORT))).isEqualTo("{\"chars\":3}");
  }

  @Test
  void sendersWhoWaitForTheArchiveKeepNoOtherOut() {
    var region = Region.archived(1, new Region.Outside(), _ -> {});
    fleet = region.fleet;
    start();
    region.store.setConditions(20, 1);
    var outcomes = new ArrayList<Outcome<MessageStatus>>();
    int repeats = (int) (Budgets.DEFAULT.queueBytes() / 3 / LONG.size());
    for (int i = 0; i < repeats; i++) {
      clients().messages().send("w", "notes", "1", LONG, 60_000, region.toClient(outcomes::add));
      fleet.scheduler.runFor(5);
    }

    assertThat(outcomes).isEmpty();
    region.store.setConditions(20, 0);
    fleet.awaitThat("all are answered", () -> outcomes.size() == repeats);
    assertThat(outcomes).extracting(MessageFaultsTest::replyIn).containsOnly("{\"chars\":60000}");
  }

  /** Otherwise the message waits in its batch for an append that waits for the message. */
  @Test
  void anEvictedWorkflowGetsItsMessageBeforeTheLogHasIt() {
    fleet = Fleet.founded(1, 1, 1, 1);
    start();
    fleet.scheduler.runFor(60_000);
    var clock = fleet.scheduler.newLoop();
    long sentAt = clock.millis();

    replyIn(send("1", SHORT));
    assertThat(clock.millis() - sentAt).isLessThan(clock.timings().shard().batchWindowMillis);
    Outcome<Status> status = fleet.await(then -> clients().status("w", 0, then));
    assertThat(((Outcome.Done<Status>) status).value().getResumes()).as("its loads").isOne();
  }

  private void start() {
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(JAR, Map.of(), then));
    fleet.<Outcome<Status>>await(then -> clients().start("w", "echo", SHORT, "", then));
  }

  private Outcome<MessageStatus> send(String id, ByteString body) {
    return fleet.await(then -> clients().messages().send("w", "notes", id, body, 5_000, then));
  }

  private ClientService clients() {
    return fleet.node("n1").lane(0).clientService();
  }

  private static ByteString note(String json) {
    return ByteString.copyFromUtf8("{\"text\":" + json + "}");
  }

  private static String replyIn(Outcome<MessageStatus> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<MessageStatus>) outcome).value().getReply().toStringUtf8();
  }

  private static void assertRefusedForGood(Outcome<MessageStatus> outcome, String reason) {
    assertThat(outcome).asString().contains(Outcome.Why.INVALID.name(), reason);
  }
}
