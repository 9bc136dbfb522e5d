package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.CallRate;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A service's limit and rate hold while the cluster changes. The bank answers only when told. */
class ServiceLimitsTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");
  private static final ByteString JAR = Program.pack(List.of(Errands.class));

  private final Fleet fleet = Fleet.founded(1, 3, 4, 3);
  private final List<Long> sentAt = new ArrayList<>();
  private final List<Runnable> unanswered = new ArrayList<>();
  private int started;

  /** How many calls the bank had before the change. */
  private int filled;

  ServiceLimitsTest() {
    fleet.services =
        loop ->
            (_, then) -> {
              sentAt.add(fleet.scheduler.millis());
              var answer = new CallTransport.Responded(200, EMPTY);
              unanswered.add(() -> loop.soon(() -> then.accept(answer)));
            };
  }

  @Test
  void aLowLimitOutlastsReadOnlyMode() {
    deploy(Map.of("bank", 3), Map.of());
    fleet.scheduler.runFor(6_000);
    start(40);
    assertThat(unanswered).hasSize(3);

    beReadOnlyFor(8_000);

    assertThatTheBankGetsNoMoreUntilItAnswers();
  }

  @Test
  void callsKeepToTheirRateAfterReadOnlyMode() {
    deploy(Map.of(), Map.of("bank", ServiceLimits.parseRate("1/s")));
    start(40);

    beReadOnlyFor(15_000);
    int before = sentAt.size();
    fleet.scheduler.runFor(5_000);

    assertThat(sentAt.size() - before).isBetween(3, 6);
  }

  @Test
  void aDeployThatMakesALimitTooLowToShareSendsNoFurtherCall() {
    fill(8);
    deploy(Map.of("bank", 7), Map.of());
    assertThatTheBankGetsNoMoreUntilItAnswers();
  }

  @Test
  void norDoesASplitThatMakesItSo() {
    fill(8);
    split();
    assertThatTheBankGetsNoMoreUntilItAnswers();
  }

  @Test
  void norOneUnderALimitThatWasSoAlready() {
    fill(7);
    split();
    assertThatTheBankGetsNoMoreUntilItAnswers();
  }

  @Test
  @KnownBug(number = 4001, failsWith = "calls at once")
  void norOneThatChangesTheShares() {
    fill(20);
    split();
    assertThatTheBankGetsNoMoreUntilItAnswers();
  }

  private void fill(int limit) {
    deploy(Map.of("bank", limit), Map.of());
    fleet.scheduler.runFor(6_000);
    start(80);
    assertThat(unanswered).hasSize(limit);
  }

  private void assertThatTheBankGetsNoMoreUntilItAnswers() {
    fleet.scheduler.runFor(7_000);
    assertThat(unanswered.size()).as("calls at once").isLessThanOrEqualTo(filled);
    fleet.awaitThat(
        "all calls have come",
        () -> {
          unanswered.forEach(Runnable::run);
          unanswered.clear();
          return sentAt.size() == started;
        });
  }

  private void beReadOnlyFor(long millis) {
    this.<Boolean>done(then -> fleet.admin("n1").setReadOnly(true, then));
    fleet.scheduler.runFor(millis);
    this.<Boolean>done(then -> fleet.admin("n1").setReadOnly(false, then));
  }

  private void split() {
    this.<Integer>done(then -> fleet.admin("n1").reshard(5, then));
    fleet.awaitThat("it has split", () -> fleet.view().getPendingShards() == 0);
  }

  private void deploy(Map<String, Integer> limits, Map<String, CallRate> rates) {
    var settings = new ServiceSettings(Map.of("bank", "http://bank"), limits, rates, Set.of());
    this.<Admin.Deployed>done(then -> fleet.admin("n1").deploy(JAR, settings, then));
  }

  private void start(int count) {
    started = count;
    var clients = fleet.node("n1").lane(0).clientService();
    var input = ByteString.copyFromUtf8("{\"seconds\":0}");
    IntStream.range(0, count).forEach(i -> clients.start("w" + i, "wire", input, "", _ -> {}));
    fleet.scheduler.runFor(2_000);
    filled = unanswered.size();
  }

  private <T> void done(Consumer<Consumer<Outcome<T>>> request) {
    Region.valueOf(fleet.await(request));
  }
}
