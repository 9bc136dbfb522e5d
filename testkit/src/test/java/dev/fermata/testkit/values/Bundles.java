package dev.fermata.testkit.values;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** A program with an annotation of its own that stands for one of Jackson's. */
final class Bundles {
  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  @interface Snake {}

  @Snake
  record Bundled(long discountCents) {}

  private Bundles() {}

  @Workflow
  static long discount(Flow flow, Bundled quote) {
    return quote.discountCents();
  }
}
