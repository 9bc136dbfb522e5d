package dev.fermata.testkit.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.schema.Status;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import dev.fermata.memory.SoloLogs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node in virtual time, with a service that a test scripts, and counts of the shards' work. */
final class ScriptedCluster {
  static final ByteString JAR = Program.pack(List.of(Shipping.class));

  private static final HomePolicy BRIEF =
      new HomePolicy(Duration.ofSeconds(10), Duration.ofSeconds(20), false);

  record Arrival(long millis, CallTransport.Post post) {
    /** All of the post but the means to take it back, which each attempt has for itself. */
    List<Object> sent() {
      return List.of(
          post.service(),
          post.baseUrl(),
          post.operation(),
          post.workflow(),
          post.idempotencyKey(),
          post.replyToken(),
          post.trace(),
          post.body(),
          post.timeoutMillis(),
          post.http(),
          post.perishable(),
          post.once(),
          post.call());
    }
  }

  final Scheduler scheduler;
  final List<Arrival> arrivals = new ArrayList<>();
  final List<Repeat> repeats = new ArrayList<>();
  Function<CallTransport.Post, CallTransport.Result> service = _ -> status(200);
  long latencyMillis = 1;
  long commitMillis;
  int maxInFlight;
  long commands;

  /** Keys that were fetched or visited. */
  long reads;

  /** The bytes of the values that were fetched. */
  long readBytes;

  private final List<SoloLogs> logs = new ArrayList<>();
  private final MemoryNode node;
  private int inFlight;

  ScriptedCluster(int shards) {
    this(shards, Budgets.DEFAULT);
  }

  ScriptedCluster(int shards, Budgets budgets) {
    this(shards, budgets, Isolation.NONE);
  }

  ScriptedCluster(int shards, Budgets budgets, Isolation isolation) {
    this(shards, budgets, isolation, null);
  }

  /** With an origin, it waits for that backup to be loaded. */
  ScriptedCluster(int shards, Budgets budgets, Isolation isolation, @Nullable Origin origin) {
    // With the same seed, its process would pass for the one that the backup's calls name.
    scheduler = new Scheduler(origin == null ? 1 : origin.getCluster().hashCode());
    var self = MemoryNode.info("n1");
    node =
        new MemoryNode(
            scheduler,
            new MemoryNetwork(scheduler),
            Settings.of(self, List.of(), Lanes.ONE)
                .withShard(new Shard.Settings(BRIEF))
                .withBudgets(budgets),
            new MemoryRecords(),
            loop -> counted(new SoloLogs(self.getId(), new LogLoop(loop))),
            _ -> new Service(),
            _ -> isolation);
    this.<String>done(
        then -> lane().admin().bootstrap(List.of(self.getPeer()), shards, 1, origin, then));
  }

  static CallTransport.Result status(int status) {
    return new CallTransport.Responded(status, ByteString.copyFromUtf8("{}"));
  }

  ScriptedCluster deploy(Map<String, String> services) {
    this.<Admin.Deployed>done(then -> lane().admin().deploy(JAR, services, then));
    return this;
  }

  Lane lane() {
    return node.lane(0);
  }

  void start(String id, String type, int attempts) {
    var input = ByteString.copyFromUtf8("{\"attempts\":" + attempts + "}");
    this.<Status>done(then -> lane().clientService().start(id, type, input, "", then));
  }

  Status status(String id) {
    return done(then -> lane().clientService().status(id, 0, then));
  }

  String result(String id) {
    Status status = done(then -> lane().clientService().status(id, 60_000, then));
    return status.getEnding().getResult().toStringUtf8().replace("\"", "");
  }

  List<CallReport> undelivered() {
    var all = new ArrayList<CallReport>();
    var list = ListCalls.newBuilder().setFailed(true).setPending(true).setLimit(7);
    for (var next = ByteString.EMPTY; next != null; ) {
      list.setAfter(next);
      CallList page = done(then -> lane().inspector().calls(list.build(), then));
      all.addAll(page.calls());
      next = page.next();
    }
    return all;
  }

  void pass(Duration time) {
    scheduler.runFor(time.toMillis());
  }

  /** Shows every command to the observer as it is proposed. */
  void onProposal(Consumer<Object> observer) {
    logs.forEach(each -> each.onProposal(observer));
  }

  void jumpClock(Duration by) {
    node.loops().forEach(loop -> loop.jumpWallClock(by.toMillis()));
  }

  void failOver() {
    logs.forEach(SoloLogs::failOver);
  }

  <T> Outcome<T> ask(Consumer<Consumer<Outcome<T>>> request) {
    return scheduler.await(120_000, request);
  }

  <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    var outcome = ask(request);
    if (outcome instanceof Outcome.Done<T>(var value)) {
      return value;
    }
    throw new AssertionError(outcome);
  }

  private void receive(CallTransport.Post post, Consumer<CallTransport.Result> then) {
    arrivals.add(new Arrival(scheduler.millis(), post));
    maxInFlight = Math.max(maxInFlight, ++inFlight);
    var result = service.apply(post);
    scheduler.after(
        latencyMillis,
        () -> {
          inFlight--;
          then.accept(result);
        });
  }

  private final class Service implements CallTransport {
    @Override
    public void send(Post post, Consumer<Result> then) {
      receive(post, then);
    }

    @Override
    public void repeat(Post post, Repeat why, Consumer<Result> then) {
      repeats.add(why);
      receive(post, then);
    }
  }

  /** The loop of the logs, on which a command is applied after {@link #commitMillis}. */
  private final class LogLoop implements Loop {
    private final Loop real;

    LogLoop(Loop real) {
      this.real = real;
    }

    @Override
    public void soon(Runnable task) {
      if (commitMillis == 0) {
        real.soon(task);
      } else {
        real.after(commitMillis, task);
      }
    }

    @Override
    public Timer after(long millis, Runnable task) {
      return real.after(millis, task);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> then) {
      real.offload(work, then);
    }

    @Override
    public long millis() {
      return real.millis();
    }

    @Override
    public long wallMillis() {
      return real.wallMillis();
    }

    @Override
    public long lagMillis() {
      return real.lagMillis();
    }

    @Override
    public RandomGenerator random() {
      return real.random();
    }
  }

  private Logs counted(SoloLogs real) {
    logs.add(real);
    return new Logs() {
      @Override
      public void create(int group, long bootstrapVersion, Runnable durable) {
        real.create(group, bootstrapVersion, durable);
      }

      @Override
      public void createLate(int group, long bootstrapVersion, long boot, Runnable durable) {
        real.createLate(group, bootstrapVersion, boot, durable);
      }

      @Override
      public long boot(long start) {
        return real.boot(start);
      }

      @Override
      public <C extends MessageLite, R> Log<C, R> open(
          int group,
          List<String> founders,
          long bootstrapVersion,
          boolean bootstrap,
          Parser<C> parser,
          BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
        return real.open(
            group,
            founders,
            bootstrapVersion,
            bootstrap,
            parser,
            (log, store) -> counted(machines.apply(log, counted(store))));
      }

      @Override
      public void connect(Wire wire) {}

      @Override
      public void linkLost(String node) {}

      @Override
      public void receive(String from, int group, ByteString message) {}
    };
  }

  private <C, R> StateMachine<C, R> counted(StateMachine<C, R> real) {
    return new StateMachine<>() {
      @Override
      public R apply(C command) {
        commands++;
        return real.apply(command);
      }

      @Override
      public void save() {
        real.save();
      }

      @Override
      public void lead(long term) {
        real.lead(term);
      }

      @Override
      public void follow() {
        real.follow();
      }
    };
  }

  private Store counted(Store real) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        reads++;
        var value = real.get(key);
        readBytes += value == null ? 0 : value.length;
        return value;
      }

      @Override
      public void put(byte[] key, byte[] value) {
        real.put(key, value);
      }

      @Override
      public void delete(byte[] key) {
        real.delete(key);
      }

      @Override
      public void scan(byte[] from, byte[] to, Visitor visitor) {
        real.scan(from, to, (key, value) -> ++reads > 0 && visitor.visit(key, value));
      }
    };
  }
}
