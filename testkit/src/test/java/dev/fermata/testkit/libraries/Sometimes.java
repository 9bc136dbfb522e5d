package dev.fermata.testkit.libraries;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import org.apache.commons.lang3.ObjectUtils;

/** Breaks a rule through a library, in ways that only a run can show. */
final class Sometimes {
  record Text(String text) {}

  private static final ListMultimap<String, String> SEEN = ArrayListMultimap.create();

  private Sometimes() {}

  @Workflow
  static String identity(Flow flow, Text input) {
    return "" + ObjectUtils.identityToString(input.text().isEmpty() ? null : input);
  }

  @Workflow
  static boolean remember(Flow flow, Text input) {
    return SEEN.put("seen", input.text());
  }
}
