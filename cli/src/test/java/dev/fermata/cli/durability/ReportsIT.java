package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.ChangePage.Change;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Snapshot;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReportsIT {
  private static final Traffic PURCHASES = new Traffic(50, 0.99, 0.8, 3, 3, 0, 2, 0.2, 5, 5, 16, 0);

  @Test
  void aReportOnBusyStockOutlivesItsWorkerAndAgreesWithTheChangeFeed(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch) throws IOException {
    try (var shop = new Shop(scratch, PURCHASES);
        var client = Client.of(shop.rig.processes().cluster().urls())) {
      client.admin().deploy(Program.pack(List.of(StockReport.class)).toByteArray(), Map.of());
      shop.tradeSome();
      var stock = client.read(Query.of("stock")).results().getFirst();
      var items = new StockReport.Items(stock.stream().map(Snapshot.Row::key).toList());

      client.start("report", "stockReport", items);
      var waiting = Await.poll("its wait", () -> client.status("report"), it -> it.events() > 0);
      shop.rig.processes().kill(Objects.requireNonNull(waiting.worker()));
      var report = client.await("report");
      shop.tradeSome();

      var position = Objects.requireNonNull(report.position());
      var changes = new ArrayList<Change>();
      var page = client.changes("stock", null, Duration.ZERO);
      changes.addAll(page.changes());
      while (page.next().compareTo(position) < 0) {
        page = client.changes("stock", page.next(), Duration.ZERO);
        changes.addAll(page.changes());
      }
      long units =
          changes.stream()
              .filter(change -> change.position().compareTo(position) < 0)
              .mapToLong(Change::count)
              .sum();
      assertThat(report.result(StockReport.Totals.class))
          .isEqualTo(new StockReport.Totals(units, units));
      assertThat(report.rewinds()).isZero();
      assertThat(client.read(Query.of("stock")).count(0)).isLessThan(units);
    }
  }
}
