package dev.fermata.core.home.state;

import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Label;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Ordering;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Orders workflows by a label, as a read orders tuples by a field. A value that is written as a
 * decimal number is one. A workflow with several values has the place of the one that comes first.
 */
final class LabelOrder {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern PLACE = Pattern.compile("[0-9a-f]+\\.");

  private LabelOrder() {}

  static boolean isCursor(String after) {
    return PLACE.matcher(after).lookingAt();
  }

  /** A text that sorts as a workflow with these labels does. Its id must follow. */
  static String placeOf(List<Label> labels, Browse browse) {
    var sort = ClientQueries.sort(List.of(), browse.getDescending());
    var ordering = new Ordering(browse.getInUtc() ? sort : ClientQueries.inEarlierOrder(sort));
    var first =
        labels.stream()
            .filter(label -> label.getName().equals(browse.getOrderLabel()))
            .map(label -> placeOf(valueOf(label), ordering))
            .min(String::compareTo);
    return first.orElse(placeOf(Json.Literal.NULL, ordering)) + ".";
  }

  private static String placeOf(Json value, Ordering ordering) {
    return HexFormat.of().formatHex(ordering.valueIn(value).toByteArray());
  }

  private static Json valueOf(Label label) {
    return NUMBER.matcher(label.getValue()).matches()
        ? new Json.Decimal(new BigDecimal(label.getValue()))
        : new Json.Text(label.getValue());
  }
}
