package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;

/** The workflows of {@link WaitingIteratorTest}. */
final class Reports {
  record Row(int number) {}

  static final Channel<Row> ROWS = Channels.named("rows", Row.class).at("ann");

  record Rows(Flow flow) implements Iterable<Copies<Row>> {
    @Override
    public Iterator<Copies<Row>> iterator() {
      return flow.readAll(ROWS).iterator();
    }
  }

  private Reports() {}

  @Workflow
  static long countsRows(Flow flow, Row row) {
    flow.put(ROWS, row);
    long count = 0;
    for (var copies : new Rows(flow)) {
      count += copies.count();
    }
    return count;
  }

  interface Tally {
    default long of(Iterable<Copies<Row>> rows) {
      long count = 0;
      for (var copies : rows) {
        count += copies.count();
      }
      return count;
    }
  }

  /** One loop goes over a list, over the program's class and over a lambda that waits twice. */
  @Workflow
  static long countsEachKind(Flow flow, Row row) {
    flow.put(ROWS, row);
    Iterable<Copies<Row>> slow =
        () -> {
          flow.sleep(Duration.ofSeconds(1));
          return flow.readAll(ROWS).iterator();
        };
    long count = 0;
    for (var rows : List.of(flow.readAll(ROWS), new Rows(flow), slow)) {
      count += new Tally() {}.of(rows);
    }
    return count;
  }

  @Workflow
  static long countsAnIterable(Flow flow, Row row) {
    flow.put(ROWS, row);
    Iterable<Copies<Row>> rows = new Rows(flow);
    long count = 0;
    for (var copies : rows) {
      count += copies.count();
    }
    return count;
  }
}
