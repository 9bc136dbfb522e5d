package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.format.DateTimeFormatter;

/** Keeps one of the JDK's formatters in a constant. */
final class Formatters {
  record Nothing() {}

  private static final DateTimeFormatter KEPT = DateTimeFormatter.ISO_DATE;

  private Formatters() {}

  @Workflow
  static String localeOfAFormatter(Flow flow, Nothing nothing) {
    return KEPT.equals(DateTimeFormatter.ISO_DATE) ? KEPT.getLocale().getLanguage() : "another";
  }
}
