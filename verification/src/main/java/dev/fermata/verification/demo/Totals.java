package dev.fermata.verification.demo;

import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Row;
import dev.fermata.verification.history.Json;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The totals of Tidewell's four channels: units in stock and reserved, cents held and spent. */
record Totals(long stock, long reserved, long escrow, long spent) {

  static Totals of(List<Read> audit) {
    return new Totals(
        rows(audit, "stock").mapToLong(Row::count).sum(),
        sum(rows(audit, "reservations"), "quantity"),
        rows(audit, "escrow").mapToLong(Row::count).sum(),
        sum(rows(audit, "orders"), "amount"));
  }

  boolean balances(long units, long cents) {
    return stock + reserved == units && escrow + spent == cents;
  }

  private static long sum(Stream<Row> rows, String field) {
    return rows.mapToLong(row -> row.count() * Json.parse(row.tuple()).path(field).asLong()).sum();
  }

  private static Stream<Row> rows(List<Read> audit, String channel) {
    return audit.stream()
        .flatMap(
            read ->
                IntStream.range(0, read.queries().size())
                    .filter(i -> read.queries().get(i).channel().equals(channel))
                    .boxed()
                    .flatMap(i -> read.results().get(i).stream()));
  }
}
