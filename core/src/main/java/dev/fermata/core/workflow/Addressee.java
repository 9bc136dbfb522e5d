package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Json;

/** Finds a workflow's id as a word of a pattern's key, or of any text that it compares with. */
record Addressee(String id) {
  boolean isIn(Pattern pattern) {
    return isAWordOf(pattern.getChannel().getKey())
        || isIn(pattern.getExact())
        || pattern.getConditionsList().stream().anyMatch(this::isIn);
  }

  private boolean isIn(Condition condition) {
    return switch (condition.getTestCase()) {
      case EQUAL -> isIn(condition.getEqual());
      case RANGE -> isIn(condition.getRange().getLow()) || isIn(condition.getRange().getHigh());
      case ONE_OF -> condition.getOneOf().getValuesList().stream().anyMatch(this::isIn);
      case SAME_ITEMS -> condition.getSameItems().getValuesList().stream().anyMatch(this::isIn);
      case ANY_OF ->
          condition.getAnyOf().getAlternativesList().stream()
              .flatMap(it -> it.getConditionsList().stream())
              .anyMatch(this::isIn);
      case FIELD_COUNT, TEST_NOT_SET -> false;
    };
  }

  private boolean isIn(ByteString json) {
    return json.toStringUtf8().contains(id) && isIn(Json.parse(json));
  }

  private boolean isIn(Json value) {
    return switch (value) {
      case Json.Text(var text) -> isAWordOf(text);
      case Json.Items(var items) -> items.stream().anyMatch(this::isIn);
      case Json.Fields(var fields) -> fields.values().stream().anyMatch(this::isIn);
      case Json.Decimal _, Json.Literal _ -> false;
    };
  }

  private boolean isAWordOf(String text) {
    var padded = " " + text + " ";
    for (int at = padded.indexOf(id); at > 0; at = padded.indexOf(id, at + 1)) {
      if (!Character.isLetterOrDigit(padded.charAt(at - 1))
          && !Character.isLetterOrDigit(padded.charAt(at + id.length()))) {
        return true;
      }
    }
    return false;
  }
}
