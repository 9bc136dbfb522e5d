package dev.fermata.core.shard;

import dev.fermata.core.home.Home;
import dev.fermata.core.home.Policy;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Machine;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Store;
import dev.fermata.core.program.Shelf;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Position;
import dev.fermata.core.space.Space;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's state machine. While its replica leads, it also has a {@link ShardLeader}. */
public final class Shard implements Machine<Command, Object> {
  /** What an operator can choose about shards. */
  public record Settings(Policy homes, Monitor monitor) {
    public static final Settings DEFAULT = new Settings(Policy.DEFAULT);

    public Settings(Policy homes) {
      this(homes, Monitor.NONE);
    }

    public Settings watchedBy(Monitor other) {
      return new Settings(homes, other);
    }
  }

  private static final Object NOTHING = new Object();

  final int number;
  final Log<Command, Object> log;
  final Router router;
  final Loop loop;
  final Consumer<Consumer<Position>> positions;
  final Settings settings;
  final ShardClock clock;
  final Space space;
  final Home home;
  final Shelf shelf;
  private @Nullable ShardLeader leader;

  public Shard(
      int number,
      Log<Command, Object> log,
      Store store,
      Router router,
      Loop loop,
      Consumer<Consumer<Position>> positions,
      Settings settings) {
    this.number = number;
    this.log = log;
    this.router = router;
    this.loop = loop;
    this.positions = positions;
    this.settings = settings;
    this.clock = new ShardClock(store, loop);
    this.space = new Space(store);
    this.home = new Home(store);
    this.shelf = new Shelf(store);
  }

  @Override
  public Object apply(Command command) {
    long time = clock.advanceTo(command.getTime());
    return switch (command.getKindCase()) {
      case SPACE -> space.apply(command.getSpace(), time);
      case HOME -> home.apply(command.getHome(), time);
      case PROGRAM -> {
        shelf.apply(command.getProgram());
        yield NOTHING;
      }
      case KIND_NOT_SET -> NOTHING;
    };
  }

  @Override
  public void save() {
    clock.save();
    space.save();
    home.save();
  }

  @Override
  public void lead(long term) {
    leader = new ShardLeader(this, term);
    router.host(Groups.ofShard(number), leader);
  }

  @Override
  public void follow() {
    router.unhost(Groups.ofShard(number));
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }
}
