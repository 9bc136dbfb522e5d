package dev.fermata.examples.shop;

import dev.fermata.api.Copies;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.client.Transaction;
import dev.fermata.client.WorkflowAbortedException;
import dev.fermata.examples.shop.Checkout.Cart;
import dev.fermata.examples.shop.Checkout.Order;
import dev.fermata.examples.shop.Checkout.Unit;
import dev.fermata.examples.shop.Checkout.Verdict;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.ProblemDetail;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** The application's own HTTP API, which uses the client. Every PUT is safe to repeat. */
@RestController
class Storefront {
  record Delivery(String item, BigDecimal price, int units) {
    Delivery {
      if (price.scale() > 2 || price.precision() - price.scale() > 10) {
        throw new IllegalArgumentException("a price has at most 10 digits and 2 decimals");
      }
      price = price.setScale(2);
    }
  }

  record Account(List<Order> orders, BigDecimal owed) {}

  private final Client fermata;
  private final JdbcClient db;

  Storefront(Client fermata, JdbcClient db) {
    this.fermata = fermata;
    this.db = db;
  }

  /** The price comes last and only once, so that a refused or repeated delivery sets none. */
  @PutMapping("/deliveries/{id}")
  void receive(@PathVariable String id, @RequestBody Delivery delivery) {
    var stock = Checkout.STOCK.at(delivery.item());
    fermata.transact(id, new Transaction().put(stock, new Unit(), delivery.units()));
    var row = List.of(id, delivery.item(), delivery.price());
    db.sql("insert into deliveries (id, item, price) values (?, ?, ?) on conflict do nothing")
        .params(row)
        .update();
    var same = db.sql("select id from deliveries where id = ? and item = ? and price = ?");
    if (same.params(row).query().listOfRows().isEmpty()) {
      throw new ResponseStatusException(HttpStatus.CONFLICT);
    }
  }

  /** No thread waits for the workflow. If the request times out, send it again. */
  @PutMapping("/orders/{id}")
  CompletableFuture<Order> order(@PathVariable String id, @RequestBody Cart cart) {
    return fermata.async().run(id, "checkout", cart, Order.class);
  }

  @PutMapping("/orders/{id}/verdict")
  void decide(@PathVariable String id, @RequestBody Verdict verdict) {
    var token =
        db.sql("select reply_token from approvals where order_id = ?")
            .param(id)
            .query(String.class)
            .optional()
            .orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND));
    fermata.reply(token, verdict);
  }

  @GetMapping("/customers/{name}")
  Account account(@PathVariable String name) {
    var orders = fermata.read(Checkout.ORDERS.at(name)).stream().map(Copies::tuple).toList();
    var owed = db.sql("select owed from balances where customer = ?").param(name);
    return new Account(orders, owed.query(BigDecimal.class).optional().orElse(BigDecimal.ZERO));
  }

  @ExceptionHandler
  ProblemDetail aborted(WorkflowAbortedException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.CONFLICT, e.reason());
  }

  @ExceptionHandler
  ProblemDetail refused(RefusedException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatusCode.valueOf(e.status()), e.getMessage());
  }
}
