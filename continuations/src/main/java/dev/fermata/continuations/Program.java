package dev.fermata.continuations;

import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.loader.Host;
import dev.fermata.continuations.loader.ProgramRefusedException;
import dev.fermata.continuations.runtime.Entry;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A program that has been checked, rewritten and initialized. It has no mutable state, so any
 * number of threads may run it at once.
 *
 * <pre>{@code
 * var program = Program.load(ClassFiles.ofJar(jar), host);
 * var continuation = program.entry(method).start(flow, input);
 * continuation.run();                                        // until its first wait
 * byte[] checkpoint = program.save(continuation, hostObjects);
 * }</pre>
 */
public final class Program {
  private Program() {}

  /**
   * Loads a program and runs its static initializers.
   *
   * @throws ProgramRefusedException with every problem that was found
   */
  public static Program load(ClassFiles files, Host host) {
    throw new UnsupportedOperationException();
  }

  /** The SHA-256 of the program's classes, in hex. */
  public String hash() {
    throw new UnsupportedOperationException();
  }

  /** The classes that the author wrote, in order of name, with their annotations. */
  public List<Class<?>> classes() {
    throw new UnsupportedOperationException();
  }

  /**
   * The way to start continuations at {@code method}: a static method of the program, or a method
   * of an interface that the program's lambdas implement.
   */
  public Entry entry(Method method) {
    throw new UnsupportedOperationException();
  }

  /**
   * Saves all that {@code root} leads to, which may include any number of continuations that are
   * not running. The same graph of objects always gives the same bytes.
   *
   * @throws UnsavableException if it leads to a value outside the closed set of savable types
   */
  public byte[] save(@Nullable Object root, HostObjects hostObjects) {
    throw new UnsupportedOperationException();
  }

  /**
   * Rebuilds what {@link #save} was given, in this JVM or another.
   *
   * @throws DamagedCheckpointException if the bytes have changed, or belong to another program
   */
  public @Nullable Object restore(byte[] checkpoint, HostObjects hostObjects) {
    throw new UnsupportedOperationException();
  }

  /**
   * A copy that shares nothing mutable with {@code value}. What cannot change is not copied.
   *
   * @throws UnsavableException if it leads to a value outside the closed set of savable types
   */
  public <T extends @Nullable Object> T copy(T value, HostObjects hostObjects) {
    throw new UnsupportedOperationException();
  }

  /**
   * Calls into a program outside a continuation, to construct one of its records for instance.
   * Without this, such a call has no budget and might never return.
   *
   * @throws Halt if the budget runs out
   */
  public static <T extends @Nullable Object> T metered(Supplier<T> call) {
    return Frames.metered(call);
  }

  /**
   * The name of the method behind a program's method reference: {@code amount} for {@code
   * Order::amount}. Code that cannot see this class gets the same from the reference's {@code
   * toString()}, which is {@code com.acme.Order::amount}. A lambda has no such name.
   */
  public static Optional<String> methodBehind(Object function) {
    String text = function.getClass().isSynthetic() ? function.toString() : "";
    int colons = text.indexOf("::");
    return colons < 0 ? Optional.empty() : Optional.of(text.substring(colons + 2));
  }
}
