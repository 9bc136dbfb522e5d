package dev.fermata.core.workflow.binding;

/** Thrown when JSON does not fit a type. The path to the error is added as the stack unwinds. */
public final class TypeMismatch extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String problem;
  private String path = "";

  TypeMismatch(String problem) {
    super(null, null, false, false);
    this.problem = problem;
  }

  TypeMismatch within(String step) {
    path = step + path;
    return this;
  }

  /** Such as {@code input.lines[2].quantity must be a whole number}, for the root {@code input}. */
  public String describe(String root) {
    return root + path + " " + problem;
  }

  @Override
  public String getMessage() {
    return describe("value");
  }
}
