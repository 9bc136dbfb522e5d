package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.KeyCheck.Reshaper;
import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.runtime.Location;
import org.jspecify.annotations.Nullable;

/** One deep copy. Objects that are provably immutable are shared, which is usually all of them. */
final class Copy {
  private final Shapes shapes;
  private final Constants constants;
  private final HostObjects host;
  private final Immutability immutability;

  /** What stands for the object that the walk has just reached, if that is not copied. */
  private Object standIn = this;

  Copy(Shapes shapes, Constants constants, HostObjects host) {
    this.shapes = shapes;
    this.constants = constants;
    this.host = host;
    immutability = new Immutability(shapes, constants, host);
  }

  @Nullable Object of(@Nullable Object value) {
    if (immutability.isFrozen(value)) {
      return value;
    }
    var builder = new Builder(constants);
    var keys = new KeyCheck(shapes, constants);
    try {
      walk(value, keys::note, builder);
    } catch (RuntimeException thrownByAKey) {
      check(keys, value);
      throw thrownByAKey;
    }
    check(keys, value);
    try {
      return builder.finish();
    } catch (Shape.Unfit e) {
      throw new UnsavableException(
          "%s: cannot copy a cycle of objects. %s.".formatted(Location.here(), e.getMessage()));
    }
  }

  private void check(KeyCheck keys, @Nullable Object value) {
    if (!keys.isNeeded()) {
      return;
    }
    KeyCheck.Graph graph = reshaper -> new Copy(shapes, constants, host).write(value, reshaper);
    try {
      keys.run(graph, graph.write(Reshaper.NONE));
    } catch (UnsavableException e) {
      throw e.hasChangedObjects()
          ? UnsavableException.afterChanges(Location.here() + ": " + e.getMessage())
          : e;
    }
  }

  /** Encodes the objects that would be copied. A copy has no limit on its size. */
  private byte[] write(@Nullable Object value, Reshaper reshaper) {
    var writer = new StepWriter(new byte[0], Integer.MAX_VALUE / 2);
    walk(value, reshaper, writer);
    return writer.toBytes(0);
  }

  private void walk(@Nullable Object value, Reshaper reshaper, Steps steps) {
    var shared = Shape.built(Object.class, Kind.VALUE, _ -> Parts.NONE, _ -> standIn);
    new Walk(
            constants,
            false,
            it -> isShared(it) ? shared : reshaper.reshape(it, shapes.ofACopy(it)),
            steps)
        .from(value);
  }

  private boolean isShared(Object value) {
    standIn = shapes.isHosts(value.getClass()) ? host.copy(value) : value;
    return standIn != value || immutability.isFrozen(value);
  }
}
