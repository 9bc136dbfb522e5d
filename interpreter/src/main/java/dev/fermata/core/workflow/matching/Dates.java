package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.SerialOrder;
import java.util.List;

/** An input, or the copies of one tuple, came at or between these two positions. */
public record Dates(Position first, Position last) {
  public static final Dates UNKNOWN = new Dates(Position.getDefaultInstance(), SerialOrder.UNKNOWN);

  public static Dates at(Position position) {
    return position.equals(SerialOrder.UNKNOWN) ? UNKNOWN : new Dates(position, position);
  }

  public static Dates of(Answer input) {
    return input.hasCameAt() ? at(input.getCameAt()) : UNKNOWN;
  }

  static Dates of(Row row) {
    return new Dates(row.getFirstPut(), SerialOrder.later(row.getFirstPut(), row.getLastPut()));
  }

  /** A position by which all had come. */
  public static Position latest(List<Dates> all) {
    var latest = Position.getDefaultInstance();
    for (var dates : all) {
      latest = SerialOrder.later(latest, dates.last);
    }
    return latest;
  }

  /** Whether any may have come after the one position, and by the other. */
  public boolean mayLieBetween(Position from, Position until) {
    return SerialOrder.isBefore(from, last) && !SerialOrder.isBefore(until, first);
  }
}
