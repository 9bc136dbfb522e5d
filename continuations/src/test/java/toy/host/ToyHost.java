package toy.host;

/** All that the tests' host offers to a program. */
public interface ToyHost {
  /** Waits for the next number. */
  long take();

  /** Waits, and then returns {@code value}. */
  <T> T echo(T value);

  /** Waits, and then throws a {@link Closed}. */
  void fail(String message);

  /** The copy that a fork would make. It does not wait. */
  <T> T fork(T value);

  /** An exception of the host's, with a field of its own. */
  final class Closed extends RuntimeException {
    public final int code;

    public Closed(String message, int code) {
      super(message);
      this.code = code;
    }
  }
}
