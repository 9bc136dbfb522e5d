package dev.fermata.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** A world's object store. Each write arrives a second time, up to a minute later. */
final class SlowStore implements ObjectStore {
  private static final String MARK = "fermata-token-store";
  private static final String FOUNDING = "tokens/cluster/founding";

  boolean reachable = true;
  boolean losesAnswers;
  int maxDelayMillis = 20;

  /** Whether a group's last move can be read even while nothing else can. */
  boolean tellsOfMoves;

  /**
   * Whether reading an object that does not exist is refused, as by S3 without the right to list.
   */
  boolean hidesAbsence;

  /** Requests for the objects whose names contain this time out. */
  String stalls = "nothing";

  /** How many of the next requests fail at once, and are carried out five seconds later. */
  int lateRequests;

  /** While it is not, its users reach the bare mount point, which is empty. */
  boolean mounted = true;

  private SlowStore mountPoint;
  private boolean hasToldOfAMove;

  private final World world;
  private final Map<String, byte[]> objects = new HashMap<>();

  SlowStore(World world) {
    this.world = world;
    objects.put(MARK, new byte[0]);
    objects.put(FOUNDING, "introduced\n".getBytes(UTF_8));
  }

  private SlowStore mountPoint() {
    if (mountPoint == null) {
      mountPoint = new SlowStore(world);
      mountPoint.objects.clear();
    }
    return mountPoint;
  }

  ObjectStores on(Loop loop) {
    return new ObjectStores() {
      @Override
      public <T> void use(
          String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
        if (lateRequests > 0) {
          lateRequests--;
          loop.soon(() -> failed.accept("timed out"));
          world.scheduler.after(5000, () -> attempt(work, _ -> {}, _ -> {}).run());
          return;
        }
        world.scheduler.after(
            1 + world.random.nextInt(maxDelayMillis), () -> loop.soon(attempt(work, then, failed)));
      }
    };
  }

  private <T> Runnable attempt(
      Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
    try {
      hasToldOfAMove = false;
      T result = reachable || tellsOfMoves ? work.apply(mounted ? this : mountPoint()) : null;
      return (reachable && !losesAnswers) || hasToldOfAMove
          ? () -> then.accept(result)
          : () -> failed.accept("timed out");
    } catch (Unavailable e) {
      return () -> failed.accept(e.getMessage());
    }
  }

  @Override
  public byte[] get(String name) {
    hasToldOfAMove =
        tellsOfMoves && (name.equals(MARK) || name.equals(FOUNDING) || name.endsWith("last-move"));
    requireReach(name);
    if (hidesAbsence && !objects.containsKey(name)) {
      throw new Unavailable("access denied", null);
    }
    return objects.get(name);
  }

  @Override
  public boolean create(String name, byte[] content) {
    requireReach(name);
    return twice(() -> objects.putIfAbsent(name, content) == null);
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    return twice(
        () -> Arrays.equals(objects.get(name), expected) && objects.put(name, content) != null);
  }

  private void requireReach(String name) {
    if ((!reachable && !hasToldOfAMove) || name.contains(stalls)) {
      throw new Unavailable("timed out", null);
    }
  }

  private boolean twice(BooleanSupplier write) {
    world.scheduler.after(world.random.nextInt(60_000), write::getAsBoolean);
    return write.getAsBoolean();
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    throw new AssertionError("tokens are never listed");
  }

  @Override
  public void delete(String name) {
    throw new AssertionError("after a deletion, a late write could bring a token back");
  }

  @Override
  public Stat stat(String name) {
    throw new AssertionError("tokens are read whole");
  }
}
