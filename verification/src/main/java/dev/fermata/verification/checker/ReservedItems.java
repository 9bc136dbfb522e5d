package dev.fermata.verification.checker;

import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The items that some purchase reserves. Only they can explain the abort "reserved". */
final class ReservedItems {
  private final Map<String, Long> firstAskedAt = new HashMap<>();

  ReservedItems(History history) {
    for (var story : history.stories()) {
      var submission = story.submission().orElse(null);
      if (submission != null && submission.input().contains("\"reserve\":true")) {
        for (var item : Json.parse(submission.input()).findValuesAsText("item")) {
          firstAskedAt.merge(item, submission.beganAt(), Math::min);
        }
      }
    }
  }

  /** Whether a purchase that reserves the item was submitted before this workflow had ended. */
  boolean mayHaveKept(@Nullable String item, WorkflowEvidence ended) {
    var askedAt = firstAskedAt.get(item);
    return askedAt != null && askedAt <= ended.outcome().seenAt();
  }
}
