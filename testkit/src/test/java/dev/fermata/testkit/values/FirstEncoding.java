package dev.fermata.testkit.values;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Set;

/** Does all that the first encoding did differently. Its recording fails if this is changed. */
final class FirstEncoding {
  record Bill(@JsonProperty("total_due") BigDecimal total, Set<String> tags, Instant due) {}

  static final Channels<Bill> BILLS = Channels.named("bills", Bill.class);
  static final Operation<Bill, Bill> PAY = Operation.of("bank", "pay", Bill.class);

  private FirstEncoding() {}

  @Workflow
  static String pay(Flow flow, Bill input) {
    var bill = new Bill(new BigDecimal("10.50"), Set.of("b", "a"), Instant.EPOCH);
    var own = flow.privateChannel(Bill.class);
    flow.put(own, bill);
    flow.put(BILLS.at(""), bill);
    var reordered = new Bill(bill.total(), Set.of("a", "b"), bill.due());
    return flow.tryTake(own.exactly(reordered)).isPresent()
        + " "
        + flow.count(BILLS.at("").where(Bill::total, "10.5"))
        + flow.count(BILLS.at("").where(Bill::due, Instant.EPOCH))
        + flow.take(BILLS.at("").exactly(bill)).total()
        + flow.call(PAY, bill).total();
  }
}
