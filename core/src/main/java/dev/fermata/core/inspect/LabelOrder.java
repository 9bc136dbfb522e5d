package dev.fermata.core.inspect;

import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Ordering;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Orders workflows by a label, as a read orders tuples by a field. A value that is written as a
 * decimal number is one. A workflow with several values has the place of the one that comes first.
 */
public final class LabelOrder {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern PLACE = Pattern.compile("[0-9a-f]+\\.");

  private final String name;
  private final Ordering ordering;

  /** Throws an {@link IllegalArgumentException} if no label can have this name. */
  public LabelOrder(String name, boolean descends) {
    this.name = Labels.of(name, "").getName();
    this.ordering = new Ordering(ClientQueries.sort(List.of(), descends));
  }

  static boolean isCursor(String after) {
    return after.isEmpty() || PLACE.matcher(after).lookingAt();
  }

  /** A text that sorts as the workflow does. */
  String placeOf(Status status) {
    var first =
        status.getReport().getLabelsList().stream()
            .filter(label -> label.getName().equals(name))
            .map(label -> placeOf(valueOf(label)))
            .min(String::compareTo);
    return first.orElse(placeOf(Json.Literal.NULL))
        + "."
        + Namespace.localName(status.getWorkflow());
  }

  private String placeOf(Json value) {
    return HexFormat.of().formatHex(ordering.valueIn(value).toByteArray());
  }

  private static Json valueOf(Label label) {
    return NUMBER.matcher(label.getValue()).matches()
        ? new Json.Decimal(new BigDecimal(label.getValue()))
        : new Json.Text(label.getValue());
  }
}
