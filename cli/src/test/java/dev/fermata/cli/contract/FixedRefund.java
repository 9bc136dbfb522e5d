package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Fixes {@link BuggyRefund}, but also changes the request of a refund in three parts. */
public final class FixedRefund {
  record Refund(String order, int parts) {}

  record Verdict(boolean approved) {}

  @SkipsMalformed
  record Voucher(int cents) {}

  static final Operation<Refund, Verdict> APPROVE =
      Operation.of("approver", "approve", Verdict.class);

  private FixedRefund() {}

  @Workflow(pauseOnFailure = true)
  static int refund(Flow flow, Refund refund) {
    var voucher = flow.tryTake(Channels.named("vouchers", Voucher.class).at(refund.order()));
    flow.call(
        APPROVE.within(Duration.ofDays(3)),
        refund.parts() == 3 ? new Refund(refund.order(), 4) : refund);
    return voucher.map(Voucher::cents).orElse(100) / Math.max(1, refund.parts());
  }
}
