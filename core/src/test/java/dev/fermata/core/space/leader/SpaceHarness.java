package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Network;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.schema.View;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.space.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The spaces of a few shards behind one router, with a log that takes a moment and a sequencer. */
public final class SpaceHarness {
  public final VirtualLoop loop;
  public final Router router;
  public final Snapshots snapshots;
  public final LaneScheduler scheduler;

  /** What the homes will tell an inquiry. */
  final Map<AttemptId, Decision> decided = new HashMap<>();

  /** If set, a batched command waits without end for something to send it. */
  boolean keepsBatches;

  /** How many commands were proposed with the long batch window. */
  int longWindows;

  private final List<Replica> replicas = new ArrayList<>();
  private long lastPosition;
  private long lastAttempt;

  private final class Replica implements SpaceLeader.Host {
    final int group;
    final CountingStore store;
    final Space space;
    final SpaceLeader leader;
    final List<Runnable> batch = new ArrayList<>();
    long lastDue;
    boolean deposed;

    Replica(int shard, CountingStore store) {
      this.group = Groups.ofShard(shard);
      this.store = store;
      this.space = new Space(store);
      this.leader =
          new SpaceLeader(space, loop, scheduler, router, SpaceHarness.this::nextPosition, this);
      router.host(group, this::serve);
    }

    void serve(Request request, Consumer<Response> reply) {
      var response = Response.newBuilder();
      if (request.hasInquiry()) {
        var known =
            request.getInquiry().getAttemptsList().stream()
                .map(decided::get)
                .filter(Objects::nonNull);
        reply.accept(
            response.setDecisions(Decisions.newBuilder().addAllDecisions(known.toList())).build());
      } else {
        leader.serve(
            request.getSpace(),
            request.getTimeoutMillis(),
            it -> reply.accept(response.setSpace(it).build()));
      }
    }

    @Override
    public void propose(SpaceCommand command, Consumer<Verdict> applied) {
      confirm(() -> applied.accept(space.apply(command, loop.millis())));
    }

    @Override
    public void proposeBatched(SpaceCommand command, Consumer<Verdict> applied) {
      batch.add(() -> propose(command, applied));
      if (!keepsBatches) {
        proposeBatchNow();
      }
    }

    @Override
    public void proposeWithNext(SpaceCommand command, Consumer<Verdict> applied) {
      longWindows++;
      proposeBatched(command, applied);
    }

    @Override
    public void proposeBatchNow() {
      batch.forEach(Runnable::run);
      batch.clear();
    }

    @Override
    public void afterBatch(Runnable then) {
      if (batch.isEmpty()) {
        then.run();
      } else {
        proposeBatchNow();
        confirm(then);
      }
    }

    @Override
    public void confirm(Runnable confirmed) {
      lastDue = Math.max(lastDue, loop.millis() + latency());
      loop.after(
          lastDue - loop.millis(),
          () -> {
            if (!deposed) {
              confirmed.run();
            }
          });
    }
  }

  public SpaceHarness(long seed, int shards) {
    this(seed, shards, Budgets.DEFAULT);
  }

  public SpaceHarness(long seed, int shards, Budgets budgets) {
    loop = new VirtualLoop(seed);
    router =
        new Router(Owner.newBuilder().setNode("n1").build(), Lanes.ONE, 0, loop, new NoPeers());
    scheduler = new LaneScheduler(0, loop, budgets, Monitor.NONE);
    snapshots = new Snapshots(router, loop, scheduler, Party.CLIENTS, this::nextPosition);
    var view =
        View.newBuilder().setVersion(1).setFormat(Formats.NEWEST).setRequiredFormat(Formats.NEWEST);
    for (int group = 0; group <= shards; group++) {
      view.addGroupsBuilder().addReplicas("n1");
    }
    router.see(view.build());
    for (int shard = 0; shard < shards; shard++) {
      replicas.add(new Replica(shard, new CountingStore()));
    }
  }

  /** One to three milliseconds: a replicated write. */
  long latency() {
    return 1 + loop.random().nextInt(3);
  }

  Space space(int shard) {
    return replicas.get(shard).space;
  }

  public boolean isIndexed(Pattern pattern) {
    return space(router.shardOf(pattern.getChannel().getKey())).channels.lackingIndex(pattern, true)
        == null;
  }

  public boolean hasSortedIndex(int shard, Query query) {
    return space(shard).channels.sorted.canList(query);
  }

  public CountingStore store(int shard) {
    return replicas.get(shard).store;
  }

  /** Has every shard keep its changes, and returns their feed. */
  public ChangeFeed keepChanges() {
    var retention = ChangeRetention.newBuilder().setMillis(Long.MAX_VALUE);
    var command = SpaceCommand.newBuilder().setRetainChanges(retention).build();
    replicas.forEach(replica -> replica.propose(command, _ -> {}));
    loop.runFor(20);
    return new ChangeFeed(router, loop, scheduler, this::nextPosition);
  }

  public void runUntil(BooleanSupplier done) {
    assertThat(loop.runUntil(done, 60_000)).as("done in time").isTrue();
  }

  public void save() {
    replicas.forEach(replica -> replica.space.save());
  }

  /** The shard loses its leader, until {@link #failOver}. */
  public void depose(int shard) {
    var old = replicas.get(shard);
    old.deposed = true;
    old.leader.close();
    router.unhost(old.group);
  }

  /** The shard gets a leader that knows only what the store holds. */
  public void failOver(int shard) {
    depose(shard);
    space(shard).save();
    replicas.set(shard, new Replica(shard, store(shard).copy()));
  }

  void nextPosition(Consumer<Position> then) {
    loop.after(latency(), () -> then.accept(Messages.position(++lastPosition)));
  }

  void ask(int shard, SpaceRequest.Builder request, Consumer<SpaceResponse> answered) {
    router.askSpace(shard, request, 0, answered);
  }

  /** The outcome of a commit: its position, or else the part that was refused. */
  public record Ended(@Nullable Position position, Part refused) {}

  /** Runs two-phase commit as a home would. The caller gets the outcome before the shards do. */
  public void commit(Contender contender, Part whole, Consumer<Ended> then) {
    var attempt = Messages.attempt(0, ++lastAttempt);
    var parts = split(whole);
    Consumer<Ended> decide =
        ended -> {
          var settle = Messages.settle(attempt, ended.position()).getSettle();
          parts.forEach(
              part -> ask(part.getShard(), SpaceRequest.newBuilder().setSettle(settle), _ -> {}));
          then.accept(ended);
        };
    Consumer<Ended> log = ended -> loop.after(latency(), () -> decide.accept(ended));
    int[] missing = {parts.size()};
    for (var part : parts) {
      var prepare = Prepare.newBuilder().setAttempt(attempt).setContender(contender).setPart(part);
      ask(
          part.getShard(),
          SpaceRequest.newBuilder().setPrepare(prepare),
          response -> {
            if (response.getVerdict() != Verdict.GRANTED && missing[0] > 0) {
              missing[0] = -1;
              log.accept(new Ended(null, part));
            } else if (--missing[0] == 0) {
              nextPosition(position -> log.accept(new Ended(position, Part.getDefaultInstance())));
            }
          });
    }
  }

  /** Commits these deltas, and lets them settle. */
  public void commitNow(List<Delta> deltas) {
    var part = Part.newBuilder().addAllDeltas(deltas).build();
    commit(Contender.getDefaultInstance(), part, ended -> assertThat(ended.position()).isNotNull());
    loop.runFor(20);
  }

  /** Leaves a hold undecided, and returns what aborts it. */
  public Runnable hold(Delta delta) {
    var attempt = Messages.attempt(0, ++lastAttempt);
    var space = space(router.shardOf(delta.getChannel().getKey()));
    space.apply(
        Messages.prepare(attempt, Part.newBuilder().addDeltas(delta).build()), loop.millis());
    return () -> space.apply(Messages.settle(attempt, null), loop.millis());
  }

  /** Starts something that calls back, and lets time pass until it has. */
  public <T> T await(Consumer<Consumer<T>> start) {
    var answers = new ArrayList<T>();
    start.accept(answers::add);
    assertThat(loop.runUntil(() -> !answers.isEmpty(), 60_000)).as("answered").isTrue();
    return answers.getFirst();
  }

  private List<Part> split(Part whole) {
    var parts = new TreeMap<Integer, Part.Builder>();
    Function<ChannelId, Part.Builder> partOf =
        channel ->
            parts.computeIfAbsent(
                router.shardOf(channel.getKey()), shard -> Part.newBuilder().setShard(shard));
    whole.getClaimsList().forEach(it -> partOf.apply(it.getPattern().getChannel()).addClaims(it));
    whole.getDeltasList().forEach(it -> partOf.apply(it.getChannel()).addDeltas(it));
    return parts.values().stream().map(Part.Builder::build).toList();
  }

  private static final class NoPeers implements Network {
    @Override
    public void send(String node, Packet packet) {
      throw new AssertionError("there is no node " + node);
    }

    @Override
    public void sendBulk(String node, Packet packet) {
      send(node, packet);
    }
  }
}
