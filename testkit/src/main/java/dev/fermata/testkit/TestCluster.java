package dev.fermata.testkit;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Operation;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.program.RecordChanges;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one node, with a program deployed. Make a new one for each test; there is nothing to
 * close. Things happen only while the test waits for them, and always in the same order.
 *
 * <pre>{@code
 * var cluster = TestCluster.resumingAtEveryWait(Purchase.class);
 * cluster.put(STOCK.at("i7"), new Unit(), 10);
 * cluster.stub(QUOTE, Enquiry.class).answer(enquiry -> new Quote("q1", 950));
 * var approver = cluster.stub(APPROVE, Summary.class);
 *
 * var purchase = cluster.start("purchase", request);
 * cluster.skip(Duration.ofHours(5));
 * approver.next().answer(new Verdict("a1", true));
 * assertEquals(950, purchase.result(Order.class).amount());
 * }</pre>
 */
public final class TestCluster {
  private static final int SHARDS = 4;
  private static final int PAGE_WORKFLOWS = 50;
  private static final long SEED = 1;

  private final Function<Program, Program> mode;
  private ByteString jar;
  private final Services services = new Services();
  private final SoloCluster cluster;
  private final SkippedTime time;
  private final Proposals proposals = new Proposals();

  /** The programs by their JARs, as a real cluster would run them. */
  private final Map<ByteString, Program> programs = new HashMap<>();

  private @Nullable ConflictCheck conflictCheck;
  private Namespace namespace = Namespace.DEFAULT;
  private int deployedServices = -1;
  private @Nullable ByteString rampJar;
  private int rampPercent;
  private int ids;

  private TestCluster(List<Class<?>> classes, Function<Program, Program> mode) {
    this(classes, mode, UnaryOperator.identity(), _ -> Isolation.NONE);
  }

  TestCluster(
      List<Class<?>> classes,
      Function<Program, Program> mode,
      UnaryOperator<Settings> settings,
      Function<Loop, Isolation> isolation) {
    this.mode = mode;
    cluster = new SoloCluster(SEED, SHARDS, settings, _ -> services, isolation);
    time = new SkippedTime(cluster);
    cluster.onProposal(this::note);
    jar = load(classes);
  }

  private ByteString load(List<Class<?>> classes) {
    var jar = pack(classes);
    try {
      var program = Program.load(jar);
      var objections = new ArrayList<>(program.objections());
      objections.addAll(program.mailboxes().errors());
      if (!objections.isEmpty()) {
        throw new AssertionError("The program is refused.\n" + String.join("\n", objections));
      }
      programs.put(jar, program);
      cluster.node().programs().keep(mode.apply(program));
      return jar;
    } catch (Program.Refused refused) {
      throw new AssertionError("The program is refused.\n" + refused.getMessage(), refused);
    }
  }

  /** A workflow that is written inside its test would reach all of Fermata through the kit. */
  static ByteString pack(List<Class<?>> classes) {
    return Program.pack(
        classes, TestCluster.class, Recording.class, Run.class, Sent.class, Stub.class);
  }

  /** Deploys these classes with all that they use. */
  public static TestCluster of(Class<?>... workflows) {
    return new TestCluster(List.of(workflows), program -> program);
  }

  /**
   * The same, but each workflow is saved, forgotten and restored at every wait, and the test fails
   * if it holds something that cannot be saved.
   */
  public static TestCluster resumingAtEveryWait(Class<?>... workflows) {
    return new TestCluster(List.of(workflows), Program::resumingAtEveryWait);
  }

  /**
   * Also fails the test if a change of data could pause a workflow as {@code conflict}, or make it
   * wait out a timeout twice for a tuple that it has only read. When the test asks how a workflow
   * has ended, a copy of it is rewound for each of its matches, as if a rival had just taken,
   * replaced or added a tuple there, at its end or in the middle of its run. The test's stubs and
   * tuples see nothing of that.
   *
   * @param exceptOn channels that no rival changes, such as those of replies to one workflow, and
   *     those on which a change is meant to restart a timeout
   */
  public TestCluster changingEachMatch(Channels<?>... exceptOn) {
    if (ids > 0 || deployedServices >= 0) {
      throw new IllegalStateException("Call changingEachMatch before the first put or start.");
    }
    var names = Stream.of(exceptOn).map(this::storedName).collect(toSet());
    conflictCheck = new ConflictCheck(proposals, names);
    return this;
  }

  /** Runs the program in this namespace, and not in {@code default}. Call it before all else. */
  public TestCluster in(String namespace) {
    if (ids > 0 || deployedServices >= 0 || conflictCheck != null) {
      throw new IllegalStateException("Name the namespace before anything else is done.");
    }
    this.namespace = Namespace.named(namespace);
    return this;
  }

  /**
   * Lets the program use channels of another namespace, as {@code fermata grant} would. The test's
   * own puts, takes and reads need no grant.
   *
   * @param rights any of {@code read}, {@code put} and {@code take}
   */
  public void grant(Channels<?> channels, String... rights) {
    changeGrant(channels, rights, false);
  }

  /** Takes such rights away again. */
  public void revoke(Channels<?> channels, String... rights) {
    changeGrant(channels, rights, true);
  }

  private void changeGrant(Channels<?> channels, String[] rights, boolean revoke) {
    var grant =
        new Grant(storedName(channels), namespace, Stream.of(rights).map(Right::parse).toList());
    cluster.<Grant>done(then -> cluster.lane().admin().grant(grant, revoke, Stamps.NONE, then));
  }

  private Namespace ownerOf(Channel<?> channel) {
    return namespace.orNamed(channel.namespace().orElse(null));
  }

  private String storedName(Channels<?> channels) {
    return ownerOf(channels.at("")).stored(channels.name());
  }

  /** Deploys another version. Running workflows stay on theirs until they {@link Run#migrate}. */
  public void redeploy(Class<?>... workflows) {
    redeploy(Set.of(), workflows);
  }

  /**
   * Deploys a version whose records cannot read all that the last one may have stored on these
   * channels, as {@code fermata deploy --replace channel:NAME} does.
   */
  public void redeploy(Set<String> replacedChannels, Class<?>... workflows) {
    deploy(); // The new version is checked against the last, even if that has never run.
    jar = load(List.of(workflows));
    rampJar = null;
    deployedServices = -1;
    deploy(replacedChannels);
  }

  /**
   * Deploys a version for only a percentage of the new workflows, as {@code fermata deploy --ramp}
   * does. Their ids decide which. Others get to it by {@link Run#migrateTo}.
   */
  public void ramp(int percent, Class<?>... workflows) {
    rampJar = load(List.of(workflows));
    rampPercent = percent;
    deployedServices = -1;
    deploy();
  }

  /** Stands in for an operation of an outside service. A call of one without a stub fails. */
  public <Q extends Record, A extends Record> Stub<Q, A> stub(
      Operation<Q, A> operation, Class<Q> request) {
    var stub = new Stub<Q, A>(operation.name(), request, cluster, time);
    services.add(operation, stub);
    if (time.triggers().isInUse()) {
      deploy(); // A trigger may start the next workflow.
    }
    return stub;
  }

  /** Starts a workflow of this type under a new id. */
  public Run start(String type, Record input) {
    return start(type + "-" + ++ids, type, json(input).toStringUtf8());
  }

  /** Throws an {@link AssertionError} if the input is refused. */
  public Run start(String id, String type, String json) {
    deploy();
    var input = ByteString.copyFromUtf8(json);
    cluster.<Status>done(
        then ->
            cluster
                .lane()
                .clientService()
                .start(namespace.stored(id), namespace.stored(type), input, "", then));
    return find(id);
  }

  /** Starts a workflow at each time of a cron expression, in UTC. */
  public Trigger schedule(String name, String type, String cron, Record input) {
    return defineTrigger(
        name, Map.of("kind", "schedule", "type", type, "cron", cron, "input", input));
  }

  /** Starts a workflow for each tuple on these channels, which takes it. */
  public Trigger consume(String name, String type, Channels<?> channels) {
    return defineTrigger(
        name,
        Map.of(
            "kind",
            "consumer",
            "type",
            type,
            "channel",
            channels.name(),
            "namespace",
            ownerOf(channels.at("")).name()));
  }

  /** Takes each tuple on these channels once the time in that field has passed. */
  public Trigger expire(String name, Channels<?> channels, String field) {
    return defineTrigger(
        name,
        Map.of(
            "kind",
            "expiry",
            "field",
            field,
            "channel",
            channels.name(),
            "namespace",
            ownerOf(channels.at("")).name()));
  }

  /**
   * Creates or changes a trigger with any options, as the client's {@code defineTrigger} does.
   * Throws an {@link AssertionError} if it is refused.
   *
   * @param spec a map or a record with the fields of {@code TriggerSpec} in the OpenAPI file
   */
  public Trigger defineTrigger(String name, Object spec) {
    deploy();
    time.triggers().begin();
    var trigger = new Trigger(name, namespace, cluster, time, this::find);
    trigger.define(Json.parse(json(spec)));
    return trigger;
  }

  /** A workflow by its id, such as one that another has started. */
  public Run find(String id) {
    return findStored(namespace.stored(id));
  }

  private Run findStored(String id) {
    return new Run(id, cluster, time, () -> checkConflicts(id));
  }

  /** The ids of the running workflows that have this label once they wait, newest first. */
  public List<String> labelled(String name, String value) {
    return running(Browse.newBuilder().addLabels(Labels.of(name, value)));
  }

  /**
   * The same in the order of another label, as an inbox has them.
   *
   * @param order that label's name, with a minus sign before it for the highest value first
   */
  public List<String> labelled(String name, String value, String order) {
    boolean descends = order.startsWith("-");
    var browse = Browse.newBuilder().addLabels(Labels.of(name, value)).setDescending(descends);
    return running(
        browse.setOrderLabel(Labels.of(order.substring(descends ? 1 : 0), "").getName()));
  }

  /** The ids of the workflows that are paused, newest first. */
  public List<String> paused() {
    return running(Browse.newBuilder().setPaused(true));
  }

  private List<String> running(Browse.Builder browse) {
    time.settle();
    browse
        .setNamespace(namespace.name())
        .setState(Browse.State.RUNNING)
        .setNewestFirst(true)
        .setLimit(PAGE_WORKFLOWS);
    var found = new ArrayList<String>();
    while (true) {
      Page page = cluster.done(then -> cluster.lane().inspector().list(browse.build(), then));
      page.workflows().forEach(status -> found.add(Namespace.localName(status.getWorkflow())));
      if (page.next() == null) {
        return found;
      }
      browse.setAfter(page.next());
    }
  }

  /** Commits one tuple, as another client might. */
  public <T extends Record> void put(Channel<T> channel, T tuple) {
    put(channel, tuple, 1);
  }

  /** Commits so many copies of a tuple, as another client might. */
  public <T extends Record> void put(Channel<T> channel, T tuple, long copies) {
    transact("put", "tuple", channel, tuple, copies);
  }

  /** Takes copies of tuples that have the fields of this one, as another client might. */
  public <T extends Record> void take(Channel<T> channel, T tuple, long copies) {
    transact("take", "match", channel, tuple, copies);
  }

  /** The committed tuples. */
  public <T extends Record> List<Copies<T>> readAll(Channel<T> channel) {
    var pattern =
        Patterns.any(ownerOf(channel).stored(Limits.channel(channel.name(), channel.key())));
    var queries = List.of(Query.newBuilder().setPattern(pattern).build());
    var all = new ArrayList<Copies<T>>();
    String next = null;
    do {
      var after = next;
      Snapshots.Reading page =
          cluster.done(
              then ->
                  cluster.lane().clientService().read(queries, Snapshots.MAX_ROWS, after, then));
      for (var row : page.results().getFirst()) {
        all.add(new Copies<>(Decoder.TUPLE.decode(row.getTuple(), channel.type()), row.getCount()));
      }
      next = page.next();
    } while (next != null);
    return all;
  }

  /** How many committed tuples the channel has, counting each copy. */
  public long count(Channel<?> channel) {
    return readAll(channel).stream().mapToLong(Copies::count).sum();
  }

  /** All committed changes to the channels of one name so far, as the change feed gives them. */
  public <T extends Record> List<Change<T>> changes(Channels<T> channels) {
    var all = new ArrayList<Change<T>>();
    var after = Position.getDefaultInstance();
    while (true) {
      var request = new ChangeFeed.Request(storedName(channels), after, ChangeFeed.MAX_LIMIT, 0);
      ChangeFeed.Page page =
          cluster.done(then -> cluster.lane().clientService().changes(request, then));
      if (page.commits().isEmpty()) {
        return all;
      }
      for (var commit : page.commits()) {
        var workflow =
            namespace.owns(commit.getWorkflow()) ? Namespace.localName(commit.getWorkflow()) : "";
        for (var delta : commit.getDeltasList()) {
          var tuple = Decoder.TUPLE.decode(delta.getTuple(), channels.type());
          var key = delta.getChannel().getKey();
          all.add(new Change<>(workflow, key, tuple, delta.getChange()));
        }
      }
      after = page.next();
    }
  }

  /** Lets time pass, which takes next to none. */
  public void skip(Duration duration) {
    time.skip(duration);
  }

  /** The cluster's time, which workflows and triggers go by. */
  public Instant now() {
    return Instant.ofEpochMilli(cluster.node().loops().getFirst().wallMillis());
  }

  /** Gives every shard a new leader, which knows only what was durable. */
  public void failOver() {
    cluster.failOver();
  }

  static ByteString json(Object value) {
    return Encoder.encode(value);
  }

  private void transact(String verb, String field, Channel<?> channel, Record tuple, long copies) {
    var op = Map.of("channel", channel.name(), "key", channel.key(), field, tuple, "count", copies);
    var body = json(Map.of(verb, List.of(op)));
    var id = ownerOf(channel).stored(verb + "-" + ++ids);
    cluster.<Status>done(then -> cluster.lane().clientService().transact(id, body, then));
    findStored(id).committed();
  }

  private void note(Object proposed) {
    time.noteTimers(proposed);
    if (conflictCheck != null) {
      proposals.note(proposed);
    }
  }

  private void checkConflicts(String id) {
    if (conflictCheck != null
        && cluster.<Outcome<Export>>await(then -> cluster.lane().inspector().export(id, then))
            instanceof Outcome.Done<Export>(var export)
        && programs.containsKey(export.getJar())) {
      conflictCheck.check(export, Objects.requireNonNull(programs.get(export.getJar())));
    }
  }

  private void deploy() {
    deploy(Set.of());
  }

  private void deploy(Set<String> replacedChannels) {
    var addresses = services.addresses();
    if (addresses.size() != deployedServices) {
      var settings = ServiceSettings.of(addresses);
      // A test has one program, so each of its types is that program's to replace.
      var types = LocalDeploys.in(cluster.lane().router().view(), namespace).getTypesMap().keySet();
      var replaced = new HashSet<>(types);
      replacedChannels.forEach(name -> replaced.add(RecordChanges.CHANNEL + name));
      cluster.<Admin.Deployed>done(
          then ->
              cluster.lane().admin().deploy(namespace, jar, settings, replaced, Stamps.NONE, then));
      var ramped = rampJar;
      if (ramped != null) {
        var percent = OptionalInt.of(rampPercent);
        var admin = cluster.lane().admin();
        cluster.<Admin.Deployed>done(
            then ->
                admin.deploy(namespace, ramped, settings, replaced, percent, Stamps.NONE, then));
      }
      deployedServices = addresses.size();
    }
  }
}
