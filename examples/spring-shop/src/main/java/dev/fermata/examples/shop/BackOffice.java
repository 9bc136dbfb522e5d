package dev.fermata.examples.shop;

import dev.fermata.examples.shop.Checkout.Cart;
import dev.fermata.examples.shop.Checkout.Order;
import dev.fermata.examples.shop.Checkout.Quote;
import dev.fermata.spring.CallRefusedException;
import dev.fermata.spring.FermataOperation;
import dev.fermata.spring.FermataService;
import dev.fermata.spring.ServiceCall;
import java.math.BigDecimal;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;

/** What the workflow asks of the application's database. */
@FermataService(name = "shop")
class BackOffice {
  private final JdbcClient db;

  BackOffice(JdbcClient db) {
    this.db = db;
  }

  @FermataOperation
  Quote quote(Cart cart) {
    return db.sql("select price from deliveries where item = ? order by number desc limit 1")
        .param(cart.item())
        .query(BigDecimal.class)
        .optional()
        .map(price -> new Quote(price.multiply(BigDecimal.valueOf(cart.quantity()))))
        .orElseThrow(() -> new CallRefusedException(404, "We do not sell " + cart.item()));
  }

  /** A person answers this one, perhaps days later and after a restart of the application. */
  @FermataOperation
  void approve(Quote quote, ServiceCall call) {
    db.sql("replace into approvals values (?, ?, ?)")
        .params(call.idempotencyKey(), call.workflowId(), call.answerLater())
        .update();
  }

  /** It is called until it succeeds, so the key makes sure that the balance changes only once. */
  @FermataOperation
  @Transactional
  void invoice(Order order, ServiceCall call) {
    int added =
        db.sql("insert into invoices values (?, ?, ?, ?) on conflict do nothing")
            .params(call.idempotencyKey(), order.id(), order.customer(), order.total())
            .update();
    if (added == 0) {
      return;
    }
    var balance = db.sql("select owed from balances where customer = ?").param(order.customer());
    var owed = balance.query(BigDecimal.class).optional().orElse(BigDecimal.ZERO);
    db.sql("replace into balances values (?, ?)")
        .params(order.customer(), owed.add(order.total()))
        .update();
  }
}
