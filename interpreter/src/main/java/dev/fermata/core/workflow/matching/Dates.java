package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.SerialOrder;
import java.util.List;

/** The copies of one tuple came at or between these two positions. */
public record Dates(Position first, Position last) {
  public static final Dates UNKNOWN = new Dates(Position.getDefaultInstance(), SerialOrder.UNKNOWN);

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
}
