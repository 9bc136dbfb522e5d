package dev.fermata.continuations.loader;

import static java.util.stream.Collectors.joining;

import dev.fermata.continuations.runtime.Location;
import java.util.Collection;
import java.util.List;

/** A program was not loaded. The message has one line for each problem. */
public final class ProgramRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<Problem> problems;

  public ProgramRefusedException(Collection<Problem> problems) {
    super(problems.stream().map(Problem::toString).collect(joining("\n")));
    this.problems = List.copyOf(problems);
  }

  /** Refuses a whole file, for a reason that has no line. */
  ProgramRefusedException(String file, String what, String instead) {
    this(List.of(new Problem(new Location(file, 0), what, instead)));
  }

  public List<Problem> problems() {
    return problems;
  }
}
