package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.worker.calls.LeasedCall;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One pull worker does ten calls a second, and the calls time out after 5 s. */
class PulledFloodTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private final Surge surge = Surge.withPulledBank();
  private int claims;

  @Test
  void whatIsAcceptedInAFloodCommits() {
    long began = surge.scheduler.millis();
    work();

    surge.offer(50 * 40, 40_000, "check", Surge.order(5));

    var later = surge.offersSince(began + 5_000);
    surge.assertThatFewTimeOut(later);
    assertThat(later.stream().filter(Surge.Offer::isAccepted).count()).isGreaterThan(280);
  }

  @Test
  void nothingWaitsWhileTheWorkerKeepsUp() {
    work();

    surge.offer(7 * 40, 40_000, "check", Surge.order(5));

    assertThat(surge.offersSince(0)).allMatch(it -> it.isAccepted() && it.waitMillis() < 100);
  }

  @Test
  void norWhileThereIsNoWorkerYet() {
    surge.offer(500, 5_000, "check", Surge.order(60));

    assertThat(surge.offersSince(0)).allMatch(it -> it.isAccepted() && it.waitMillis() < 100);
  }

  private void work() {
    var claim = new Claim("bank", "c" + claims++, 1, 5_000, 20_000);
    surge.clients().claims().send(claim, () -> false, this::answerLater);
  }

  private void answerLater(Outcome<List<LeasedCall>> claimed) {
    var calls =
        claimed instanceof Outcome.Done<List<LeasedCall>>(var some) ? some : List.<LeasedCall>of();
    surge.scheduler.after(
        100,
        () -> {
          for (var call : calls) {
            surge.clients().leases().answer(call.token(), call.lease(), 200, EMPTY, "", _ -> {});
          }
          work();
        });
  }
}
