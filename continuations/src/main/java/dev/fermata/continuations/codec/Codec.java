package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Derived;
import dev.fermata.continuations.runtime.Entry;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Thrown;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Saves, restores and copies the objects of one program. Once its constants have been added, any
 * number of threads may use it.
 *
 * <p>A checkpoint is: the version, the first 16 bytes of the program's hash, the number of its
 * constants, the steps, and a CRC-32C of all that.
 */
public final class Codec {
  /** Raise this with any change to the format, the shapes, or the frames that the loader makes. */
  private static final byte VERSION = 4;

  /** A host may compress a large checkpoint. */
  public static final int MAX_COMPRESSIBLE_BYTES = 64 << 20;

  private static final int HASH_BYTES = 16;
  private static final int HEADER_BYTES = 1 + HASH_BYTES + Integer.BYTES;

  private final byte[] programHash;
  private final Shapes shapes;
  private final Constants constants;

  public Codec(
      byte[] programHash,
      ClassLoader loader,
      List<Class<?>> classes,
      Function<Method, Entry> entries,
      Map<String, Class<?>> storedNames) {
    this.programHash = programHash;
    shapes = new Shapes(loader, classes, entries, new ClassTable(storedNames));
    constants = new Constants(shapes);
  }

  /**
   * Registers an object that every JVM has after loading the program. Every JVM must add the same
   * constants in the same order.
   *
   * @return the type of a mutable object that the constant holds, if any; it is then refused
   */
  public Optional<Class<?>> addConstant(Object constant, ConstantRules rules) {
    return constants.add(constant, rules);
  }

  /**
   * Returns the type of a mutable object that a constant holds inside one of the host's records.
   */
  public Optional<Class<?>> inspectConstant(Object constant, ConstantRules rules) {
    return constants.inspect(constant, rules);
  }

  public byte[] save(@Nullable Object root, HostObjects host) {
    byte[] bytes =
        meteredOr(
            thrown ->
                thrown instanceof UnsavableException unsavable
                    ? unsavable
                    : new UnsavableException("Cannot save: " + whatIs(thrown)),
            () -> {
              var keys = new KeyCheck(shapes, constants);
              byte[] written = write(root, host, keys::note);
              if (keys.isNeeded()) {
                keys.run(reshaper -> write(root, host, reshaper), written);
              }
              return written;
            });
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, checksum(bytes));
    return bytes;
  }

  /** Leaves room for the checksum. */
  private byte[] write(@Nullable Object root, HostObjects host, KeyCheck.Reshaper reshaper) {
    var writer = new StepWriter(header(), MAX_COMPRESSIBLE_BYTES);
    new Walk(constants, true, it -> reshaper.reshape(it, shapeOf(it, host)), writer).from(root);
    return writer.toBytes(Integer.BYTES);
  }

  public @Nullable Object restore(byte[] bytes, HostObjects host) {
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt(end) != checksum(bytes)) {
      throw new DamagedCheckpointException("its checksum is wrong");
    }
    if (bytes[0] != VERSION) {
      throw new DamagedCheckpointException("it has version " + bytes[0] + ", not " + VERSION);
    }
    if (!Arrays.equals(bytes, 0, HEADER_BYTES, header(), 0, HEADER_BYTES)) {
      throw new DamagedCheckpointException("it belongs to another program");
    }
    var builder = new Builder(constants);
    var reader =
        new StepReader(
            ByteBuffer.wrap(bytes, HEADER_BYTES, end - HEADER_BYTES),
            name -> shapeNamed(name, host),
            builder);
    return meteredOr(
        thrown ->
            new DamagedCheckpointException(
                "its contents do not fit together (" + whatIs(thrown) + ")"),
        () -> {
          reader.readAll();
          return builder.finish();
        });
  }

  /**
   * Saves or restores, which runs the program's {@code hashCode} and {@code compareTo} at times
   * when the program itself would not. So whatever those throw may cost only the checkpoint.
   */
  private static <T extends @Nullable Object> T meteredOr(
      Function<Throwable, RuntimeException> failure, Supplier<T> work) {
    return Frames.metered(
        () -> {
          try {
            return work.get();
          } catch (Throwable thrown) {
            Thrown.rethrowIfFatal(thrown);
            throw failure.apply(thrown);
          }
        });
  }

  private static String whatIs(Throwable thrown) {
    return thrown instanceof Halt
        ? Thrown.messageOf(thrown)
        : Location.of(thrown) + ": " + Thrown.describe(thrown);
  }

  public @Nullable Object copy(@Nullable Object value, HostObjects host) {
    if (value == null || Leaves.isScalar(value)) {
      return value;
    }
    return Frames.metered(() -> new Copy(shapes, constants, host).of(value));
  }

  private Shape shapeOf(Object value, HostObjects host) {
    if (constants.isInner(value)) {
      return constants.innerShape;
    }
    var scalar = Leaves.isScalar(value) ? IdentityShapes.ofScalar(value) : null;
    if (scalar != null) {
      return scalar;
    }
    if (Derived.isDerived(value.getClass())) {
      return CollectionShapes.REPEATABLE_DERIVED;
    }
    List<?> parts = shapes.isHosts(value.getClass()) ? host.takeApart(value) : null;
    return parts != null ? hosted(parts, host) : shapes.exactlyOf(value);
  }

  private Shape shapeNamed(String name, HostObjects host) {
    if (name.equals(Shapes.HOSTED)) {
      return hosted(List.of(), host);
    }
    if (name.equals(CollectionShapes.DERIVED.name())) {
      return CollectionShapes.REPEATABLE_DERIVED;
    }
    return name.equals(constants.innerShape.name()) ? constants.innerShape : shapes.named(name);
  }

  private static Shape hosted(List<?> parts, HostObjects host) {
    return Shape.built(
            Object.class,
            Kind.MUTABLE,
            _ -> new Parts(parts.toArray()),
            saved -> host.rebuild(Arrays.asList(saved.values())))
        .named(Shapes.HOSTED);
  }

  private byte[] header() {
    return ByteBuffer.allocate(HEADER_BYTES)
        .put(VERSION)
        .put(programHash, 0, HASH_BYTES)
        .putInt(constants.size())
        .array();
  }

  private static int checksum(byte[] checkpoint) {
    var crc = new CRC32C();
    crc.update(checkpoint, 0, checkpoint.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
