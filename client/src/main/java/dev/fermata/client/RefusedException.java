package dev.fermata.client;

/**
 * A node said no, and changed nothing. If another node had been tried before and gave no answer,
 * that try may still have taken effect.
 */
public final class RefusedException extends IllegalArgumentException {
  /** The status of a message that its workflow has read and refused. The text is its reason. */
  public static final int BY_THE_WORKFLOW = 422;

  private final int status;

  RefusedException(int status, String detail) {
    super(detail);
    this.status = status;
  }

  /**
   * The HTTP status: 404 for no such workflow, 409 for a reused id, 410 for too late, and so on.
   */
  public int status() {
    return status;
  }
}
