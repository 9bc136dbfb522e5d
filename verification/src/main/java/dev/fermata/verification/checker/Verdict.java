package dev.fermata.verification.checker;

import java.util.List;
import java.util.SortedMap;

/**
 * What the checker found.
 *
 * @param commits the workflows that committed; transactions, which set runs up, don't count
 * @param aborts how many aborted, by reason
 * @param repeats the requests that repeated an earlier one, rightly or not
 */
public record Verdict(
    long commits,
    SortedMap<String, Long> aborts,
    long reads,
    long calls,
    long repeats,
    List<Violation> violations) {
  private static final int VIOLATIONS_SHOWN = 20;

  public boolean passed() {
    return violations.isEmpty();
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    text.append(
        "Checked %,d commits, aborts %s, %,d reads and %,d calls (%,d repeated): "
            .formatted(commits, aborts, reads, calls, repeats));
    text.append(passed() ? "every promise held." : "%,d VIOLATIONS".formatted(violations.size()));
    violations.stream().limit(VIOLATIONS_SHOWN).forEach(each -> text.append("\n  ").append(each));
    return text.toString();
  }
}
