package dev.fermata.examples.ledger;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** The application's other code, which writes the same rows and knows nothing of workflows. */
@RestController
class Counter {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final JdbcTemplate db;

  Counter(JdbcTemplate db) {
    this.db = db;
  }

  /** Asks for a deposit of 1, and gives the response's status. */
  static CompletableFuture<Integer> depositAt(Site site, String account) {
    var request =
        HttpRequest.newBuilder(URI.create(site.applicationUrl() + "/deposits/" + account))
            .POST(HttpRequest.BodyPublishers.noBody());
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  @PostMapping("/deposits/{account}")
  @Transactional
  void deposit(@PathVariable("account") String account) {
    db.update("update accounts set cents = cents + 1 where name = ?", account);
    db.update("insert into entries values ('deposit', ?, -1)", account);
  }
}
