package dev.fermata.core.workflow;

import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.tuple.Namespace;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the fields of taken tuples over which a migration's program would abort, and the old one
 * would not. {@link CarriedFields} itself decides only at the commit, when it is too late.
 */
public final class FieldsAtRisk {
  /** The trouble of a program that could not commit what it has staged. */
  private static final String CANNOT_COMMIT = "cannot commit";

  private final Interpreter run;

  /** The program must have run as far as it can. */
  public FieldsAtRisk(Execution execution) {
    run = execution.interpreter();
  }

  public void addTo(MigrationBaseline.Builder baseline) {
    if (obstacle().isPresent()) {
      baseline.addTroubles(CANNOT_COMMIT);
    }
    run.carriedFields().held().forEach(it -> baseline.addTroubles(nameOf(it)));
  }

  /** Of the new program. */
  public Optional<String> problem(MigrationQuestion question) {
    var old = Set.copyOf(question.getBaseline().getTroublesList());
    var obstacle = old.contains(CANNOT_COMMIT) ? Optional.<String>empty() : obstacle();
    if (obstacle.isPresent()) {
      return obstacle.map(why -> "The new code could not commit what it has put and taken. " + why);
    } else if (question.getAllowRepeats() || run.returnedRoot() != null) {
      return Optional.empty();
    }
    return run.carriedFields().held().stream()
        .filter(it -> !old.contains(nameOf(it)))
        .findFirst()
        .map(
            it ->
                ("The workflow has taken a tuple from '%s' with a field that the new record lacks,"
                        + " and would abort if it put a changed one. Declare the field, name it in"
                        + " @Retired, or allow repeats if the workflow puts no such record.")
                    .formatted(Namespace.localName(it.channel())));
  }

  private Optional<String> obstacle() {
    try {
      var _ = run.deltas();
      return Optional.empty();
    } catch (Throwable thrown) {
      var stop = Stop.between(thrown);
      if (stop == null) {
        throw thrown;
      }
      return Optional.of(stop.pause().ending().getDetail().replace(" Nothing was committed.", ""));
    }
  }

  private static String nameOf(CarriedFields.Held held) {
    return "holds " + Keys.mix(held.channel().hashCode(), Keys.hash(held.tuple()));
  }
}
