package dev.fermata.core.shard;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.archive.ArchiveLease;
import dev.fermata.core.archive.StoredMark;
import dev.fermata.core.backup.Cuts;
import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.backup.Images;
import dev.fermata.core.backup.RestoreLeader;
import dev.fermata.core.backup.RestoreProgress;
import dev.fermata.core.home.leader.ReplyCheck;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.ImageConverter;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.program.JarStore;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.CopyStep;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.WriteMode;
import dev.fermata.core.space.Space;
import dev.fermata.core.view.AgreedClock;
import java.time.Duration;
import java.util.HashSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A shard's state machine. While its replica leads, it also has a {@link ShardLeader}. */
public final class Shard implements StateMachine<Command, Object> {
  /** What an operator can choose about shards. */
  public record Settings(
      HomePolicy homes,
      ChangeRetention changes,
      Monitor monitor,
      Function<Loop, ObjectStores> stores) {
    public static final ChangeRetention DEFAULT_CHANGES =
        ChangeRetention.newBuilder()
            .setMillis(Duration.ofDays(1).toMillis())
            .setMaxBytes(1 << 30)
            .build();

    public static final Settings DEFAULT = new Settings(HomePolicy.DEFAULT);

    public Settings(HomePolicy homes) {
      this(homes, DEFAULT_CHANGES, Monitor.NONE, _ -> ObjectStores.NONE);
    }

    public Settings withChanges(ChangeRetention other) {
      return new Settings(homes, other, monitor, stores);
    }

    public Settings watchedBy(Monitor other) {
      return new Settings(homes, changes, other, stores);
    }

    /** With a way for each lane to reach the archive. */
    public Settings withStores(Function<Loop, ObjectStores> other) {
      return new Settings(homes, changes, monitor, other);
    }
  }

  private static final Object NOTHING = new Object();

  /**
   * The key of the write mode. It lies below the keys that a backup holds, so a restored cluster
   * takes writes.
   */
  private static final byte[] WRITE_MODE = {0x03};

  final int number;
  final Log<Command, Object> log;
  final Router router;
  final Loop loop;
  final LaneScheduler scheduler;
  final Sequencer positions;
  final AgreedClock agreedClock;
  final TriggerRuns triggerRuns;
  final ReplyCheck replyCheck;
  final Settings settings;
  final ShardClock clock;
  final JarStore jarStore;
  final ObservedStore store;
  private final CopyTarget copyTarget;
  final Images images;
  final RestoreProgress progress;
  final StoredMark archiveMark;
  final ArchiveLease lease;

  /** These three fields are rebuilt when a backup or a copy has been loaded into the store. */
  OwnedKeys owned;

  Space space;

  Home home;

  /** Whether they have been built on a restore's whole image. */
  private boolean replaying;

  /** Those of its ordinary leader, if it has one. */
  @Nullable Cuts cuts;

  /** Closes this replica's leader, or is null if it does not lead. */
  private @Nullable Runnable stepDown;

  /** The view in which {@link #replicasHere} was counted. */
  private View countedIn = View.getDefaultInstance();

  private long replicasHere;

  public Shard(
      int number,
      Log<Command, Object> log,
      Store store,
      Images images,
      Router router,
      Loop loop,
      LaneScheduler scheduler,
      Sequencer positions,
      AgreedClock agreedClock,
      TriggerRuns triggerRuns,
      ReplyCheck replyCheck,
      ArchiveLease lease,
      Settings settings) {
    this.number = number;
    this.log = log;
    this.router = router;
    this.loop = loop;
    this.scheduler = scheduler;
    this.positions = positions;
    this.agreedClock = agreedClock;
    this.triggerRuns = triggerRuns;
    this.replyCheck = replyCheck;
    this.lease = lease;
    this.settings = settings;
    this.clock = new ShardClock(store, loop);
    this.store = new ObservedStore(store);
    this.copyTarget = new CopyTarget(store);
    this.images = images;
    this.jarStore = new JarStore(this.store);
    this.archiveMark = new StoredMark(store);
    this.progress = new RestoreProgress(store);
    load(copyTarget.isLoading() || progress.isLoading() ? CopyTarget.EMPTY : this.store);
  }

  private void load(Store source) {
    owned = new OwnedKeys(source, number);
    space = new Space(source);
    space.tickets.table.ownOnly(owned::owns);
    home = new Home(source, owned::ownsStored);
    home.limitCache(() -> partOf(MemoryBudget.Use.CACHED_WORKFLOWS));
    space.limitCaches(() -> partOf(MemoryBudget.Use.CACHED_TUPLES));
  }

  /** This replica's even part of what the node may spend on a cache. */
  private long partOf(MemoryBudget.Use use) {
    if (countedIn != router.view()) {
      countedIn = router.view();
      var self = router.self().getNode();
      replicasHere =
          countedIn.getGroupsList().stream()
              .filter(it -> it.getReplicasList().contains(self))
              .count();
    }
    return scheduler.memory().share(use) / Math.max(1, replicasHere);
  }

  @Override
  public Object apply(Command command) {
    var result = execute(command);
    if (cuts != null) {
      cuts.applied(command, result);
    }
    if (stepDown != null) {
      settings.monitor().applied();
    }
    return result;
  }

  private Object execute(Command command) {
    long time = clock.advanceTo(command.getTime());
    return switch (command.getKindCase()) {
      case SPACE -> space.apply(command.getSpace(), time);
      case HOME -> home.apply(command.getHome(), time);
      case PROGRAM -> {
        jarStore.apply(command.getProgram());
        yield NOTHING;
      }
      case RESTORE -> {
        var converter = new ImageConverter(store);
        progress.load(command.getRestore(), converter::written, this::restore);
        converter.save();
        yield NOTHING;
      }
      case SPLIT -> split(command.getSplit());
      case ARCHIVE -> {
        archiveMark.apply(command.getArchive());
        yield NOTHING;
      }
      case WRITE_MODE -> {
        store.put(WRITE_MODE, command.getWriteMode().toByteArray());
        yield NOTHING;
      }
      case KIND_NOT_SET -> {
        invariant(
            command.getUnknownFields().asMap().isEmpty(),
            "shard %s has a command of a newer format in its log; upgrade this node",
            number);
        yield NOTHING;
      }
    };
  }

  /** Returns a test of whether all the attempts and holds that are open now have ended. */
  BooleanSupplier openCommitsAreOver() {
    var attempts = new HashSet<>(home.undecided());
    var holders = new HashSet<>(space.holders());
    return () ->
        home.undecided().stream().noneMatch(attempts::contains)
            && space.holders().stream().noneMatch(holders::contains);
  }

  /**
   * The number of shards just after a group's last split, if its sweep has ended, and otherwise 0.
   * It needs only the stored state, so any thread may ask it of any replica.
   */
  public static int lastSweep(int group, Function<byte[], byte @Nullable []> state) {
    var owned = group == Groups.CONTROL ? null : OwnedKeys.read(state, Groups.shardOfGroup(group));
    return owned != null && owned.getSweepFrom().isEmpty() ? owned.getShards() : 0;
  }

  /** Whether the state of a shard that resharding has added has got its keys. */
  public static boolean hasKeys(int shard, Store state) {
    return OwnedKeys.read(state::get, shard) != null;
  }

  FrozenShard freeze() {
    save();
    return new FrozenShard(clock.applied(), store.freeze());
  }

  /** The write mode that was last logged. */
  WriteMode writeMode() {
    var stored = store.get(WRITE_MODE);
    return stored == null
        ? WriteMode.getDefaultInstance()
        : Stored.parse(WriteMode.parser(), stored);
  }

  private Object split(SplitCommand command) {
    switch (command.getKindCase()) {
      case COPY -> {
        return owned.shards() > 0 ? CopyProgress.getDefaultInstance() : copy(command.getCopy());
      }
      case SPLIT -> {
        invariant(
            !home.hasAttempts() && space.holds() == 0, "shard %s splits in mid-commit", number);
        save(); // The sweep reads only the store.
        owned.split(command.getSplit());
      }
      case SWEEP -> SplitCleaner.apply(command.getSweep(), this);
      case KIND_NOT_SET -> {}
    }
    return NOTHING;
  }

  private CopyProgress copy(CopyStep step) {
    if (!step.hasActivate()) {
      return copyTarget.apply(step);
    }
    if (!copyTarget.hasLoaded(step.getActivate().getCopied())) {
      return CopyProgress
          .getDefaultInstance(); // Most disks of the copy were lost, so the shard must not serve.
    }
    copyTarget.finish();
    archiveMark.apply(step.getArchive());
    clock.advanceTo(step.getShardTime());
    load(store);
    owned.split(step.getActivate());
    return CopyProgress.getDefaultInstance();
  }

  /** Applies a piece's commands. Its entries, if it has any, are already in the store. */
  private void restore(Piece piece) {
    clock.advanceTo(piece.getTime());
    if (piece.getEntriesCount() > 0) {
      return;
    }
    if (piece.getClear()) {
      clock.reset(); // A command has the same effect only at the same time.
    }
    if (piece.getClear() || !replaying) {
      save();
      replaying = !piece.getClear();
      load(replaying ? store : CopyTarget.EMPTY);
    }
    piece.getCommandsList().forEach(it -> replay(Stored.parse(Command.parser(), it.toByteArray())));
    if (piece.getLast()) {
      space.dropAttempts();
      home.dropAttempts();
      home.restored(piece, clock.applied());
    }
  }

  /** Applies another cluster's command, unless it is about that cluster itself. */
  private void replay(Command command) {
    if (command.hasProgram()) {
      jarStore.restore(command.getProgram());
    } else if (!command.hasWriteMode() && !command.hasArchive()) {
      execute(command);
    }
  }

  @Override
  public void save() {
    clock.save();
    space.save();
    home.save();
  }

  @Override
  public boolean savesAlike() {
    return true;
  }

  @Override
  public void lead(long term) {
    Runnable open =
        () -> {
          follow();
          lead(term);
        };
    if (router.view().getRestoring() || progress.isLoading()) {
      var restoreLeader = new RestoreLeader(progress, log, router, loop, open);
      stepDown = restoreLeader::close;
      router.host(Groups.ofShard(number), restoreLeader);
    } else if (number >= ShardMap.of(router.view()).initial() && owned.shards() == 0) {
      var leader = new NewShardLeader(this, open);
      stepDown = leader::close;
      router.host(Groups.ofShard(number), leader);
    } else {
      var splitter = new Splitter(this, term);
      stepDown = splitter::close;
      splitter.open();
    }
  }

  @Override
  public void follow() {
    router.unhost(Groups.ofShard(number));
    if (stepDown != null) {
      stepDown.run();
      stepDown = null;
    }
  }
}
