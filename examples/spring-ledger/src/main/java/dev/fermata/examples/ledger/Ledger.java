package dev.fermata.examples.ledger;

import dev.fermata.examples.ledger.Sales.Debit;
import dev.fermata.spring.CallRefusedException;
import dev.fermata.spring.FermataParticipant;
import dev.fermata.spring.FermataService;
import dev.fermata.spring.ServiceCall;
import org.springframework.jdbc.core.simple.JdbcClient;

/** The accounts. A constraint of their table refuses an overdraft. */
@FermataService(name = "ledger")
class Ledger {
  private final JdbcClient db;

  Ledger(JdbcClient db) {
    this.db = db;
  }

  @FermataParticipant
  void debit(Debit debit, ServiceCall call) {
    int found =
        db.sql("update accounts set cents = cents - ? where name = ?")
            .params(debit.cents(), debit.account())
            .update();
    if (found == 0) {
      throw new CallRefusedException(404, "There is no such account.");
    }
    db.sql("insert into entries values (?, ?, ?)")
        .params(call.workflowId(), debit.account(), debit.cents())
        .update();
  }
}
