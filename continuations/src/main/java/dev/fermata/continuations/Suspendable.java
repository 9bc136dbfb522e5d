package dev.fermata.continuations;

import dev.fermata.continuations.codec.Codec;
import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.loader.Host;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.continuations.loader.Loader;
import dev.fermata.continuations.loader.Problem;
import dev.fermata.continuations.loader.ProgramRefusedException;
import dev.fermata.continuations.runtime.Entry;
import dev.fermata.continuations.runtime.Location;
import java.lang.reflect.Method;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A program that has been checked, rewritten and initialized. It has no mutable state, so any
 * number of threads may run it at once.
 *
 * <pre>{@code
 * var program = Suspendable.load(ClassFiles.ofJar(jar), host);
 * var continuation = program.entry(method).start(flow, input);
 * continuation.run();                                        // until its first wait
 * byte[] checkpoint = program.save(continuation, hostObjects);
 * }</pre>
 */
public final class Suspendable {
  private final String hash;
  private final long fileBytes;
  private final List<Class<?>> classes;
  private final List<Location> waitLocations;
  private final List<HostCall> hostCalls;
  private final Map<Method, Entry> entries = new ConcurrentHashMap<>();
  private final Codec codec;
  private final List<Problem> objections;
  private final List<Problem> sharedState;

  private Suspendable(byte[] hash, long fileBytes, Loader loader, Host host) {
    this.fileBytes = fileBytes;
    this.hash = HexFormat.of().formatHex(hash);
    classes = loader.classes().stream().filter(type -> !type.isSynthetic()).toList();
    waitLocations = loader.waitLocations();
    hostCalls = loader.hostCalls();
    codec = new Codec(hash, loader.classLoader(), classes, this::entry, host.storedNames());
    loader.declareConstants(codec);
    objections = loader.objections();
    sharedState = loader.sharedState();
  }

  /**
   * Loads a program and runs its static initializers.
   *
   * @throws ProgramRefusedException with every problem that was found
   */
  public static Suspendable load(ClassFiles files, Host host) {
    return new Suspendable(files.hash(), files.size(), new Loader(files, host), host);
  }

  /**
   * Why the program must not be deployed, though it has loaded. Earlier versions accepted these
   * problems, so a host must still be able to load it.
   */
  public List<Problem> objections() {
    return objections;
  }

  /** The objections under which it must not even run, since its runs could share a value. */
  public List<Problem> sharedState() {
    return sharedState;
  }

  /** The size of its classes and resources, which stay on the heap. */
  public long fileBytes() {
    return fileBytes;
  }

  /** The SHA-256 of the program's classes, in hex. */
  public String hash() {
    return hash;
  }

  /** The classes that the author wrote, in order of name, with their annotations. */
  public List<Class<?>> classes() {
    return classes;
  }

  /** Returns the places where the program calls its host, with the literal arguments. */
  public List<HostCall> hostCalls() {
    return hostCalls;
  }

  /**
   * Returns the entry that starts continuations at {@code method}: a static method of the program,
   * or a method of an interface that the program's lambdas implement.
   */
  public Entry entry(Method method) {
    return entries.computeIfAbsent(method, _ -> new Entry(method, waitLocations));
  }

  /**
   * Saves everything reachable from {@code root}, which may include continuations that are not
   * running. The same graph of objects always gives the same bytes.
   *
   * @throws UnsavableException if it reaches a value outside the closed set of savable types
   */
  public byte[] save(@Nullable Object root, HostObjects hostObjects) {
    return codec.save(root, hostObjects);
  }

  /**
   * Rebuilds what {@link #save} was given, in this JVM or another.
   *
   * @throws DamagedCheckpointException if the bytes have changed, or belong to another program
   */
  public @Nullable Object restore(byte[] checkpoint, HostObjects hostObjects) {
    return codec.restore(checkpoint, hostObjects);
  }

  /**
   * Returns a deep copy of {@code value}. Immutable objects are shared rather than copied.
   *
   * @throws UnsavableException if it reaches a value outside the closed set of savable types
   */
  @SuppressWarnings({"unchecked", "NullAway"}) // A copy is null only if the value is.
  public <T extends @Nullable Object> T copy(T value, HostObjects hostObjects) {
    return (T) codec.copy(value, hostObjects);
  }
}
