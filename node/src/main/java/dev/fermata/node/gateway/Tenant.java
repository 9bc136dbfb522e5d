package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.Arrival;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.frontend.ClientStart;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.inspect.Coverage;
import dev.fermata.core.inspect.Inspector;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.program.ProgramSchemas;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Grants;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.core.worker.calls.ReplyToken;
import dev.fermata.core.workflow.Program;
import dev.fermata.triggers.Triggers;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one request's namespace has it. Routes reach workflows, channels, programs and
 * triggers only through this class, which an architecture test enforces. It takes local names, and
 * lets no read pass without its grants. Its results have stored names, which {@link Documents} and
 * the like turn back.
 */
final class Tenant {
  /** One lane's services, which work with stored names and so reach every namespace. */
  record Backend(
      ClientService clients,
      Admin admin,
      Inspector inspector,
      Migrator migrator,
      Triggers triggers) {}

  /** A start or a transaction that has been admitted. Call one of its methods at once. */
  final class Admitted {
    private final ClientStart admitted;

    private Admitted(ClientStart admitted) {
      this.admitted = admitted;
    }

    void start(String type, ByteString input, String trace) {
      admitted.start(namespace.stored(type), input, trace);
    }

    void transact(ClientService.CheckedTransaction transaction) {
      admitted.transact(transaction);
    }
  }

  private final Principal principal;
  private final Namespace namespace;
  private final Backend backend;

  Tenant(Principal principal, Backend backend) {
    this.principal = principal;
    this.namespace = principal.namespace();
    this.backend = backend;
  }

  /** A channel of this namespace, or of the one that is named. Any thread may call this. */
  ChannelId channel(@Nullable String owner, String name, String key) {
    return namespace.orNamed(owner).stored(Limits.channel(name, key));
  }

  /** Any thread may call this. */
  ClientService.CheckedTransaction checkTransaction(ByteString body) {
    var json = JsonText.of(body);
    Triggers.checkLeftAlone(json);
    return ClientService.checkTransaction(namespace, ClientService.TransactionBody.of(json));
  }

  void admitLarge(int bytes, Consumer<Permit> request, Consumer<Outcome<Void>> refused) {
    backend.clients.admitLarge(namespace, bytes, request, refused);
  }

  /**
   * @param type null for a transaction
   */
  void admit(
      String id,
      @Nullable String type,
      ByteString input,
      String flow,
      boolean isRepeat,
      int bytes,
      IntConsumer retryAfter,
      Consumer<Outcome<Status>> then,
      Consumer<Admitted> next) {
    var storedType = type == null ? Program.TRANSACTION : namespace.stored(type);
    backend.clients.admit(
        new Arrival(namespace.stored(id), storedType, input, flow, isRepeat, bytes, retryAfter),
        then,
        it -> next.accept(new Admitted(it)));
  }

  void status(String id, long waitMillis, Consumer<Outcome<Status>> then) {
    backend.clients.status(namespace.stored(id), waitMillis, then);
  }

  /**
   * @param asked makes the intervention from the stored id
   */
  void intervene(String id, Function<String, Intervention> asked, Consumer<Outcome<Status>> then) {
    backend.clients.intervene(asked.apply(namespace.stored(id)), then);
  }

  void send(
      String id,
      String mailbox,
      String messageId,
      ByteString body,
      long waitMillis,
      Consumer<Outcome<MessageStatus>> then) {
    backend
        .clients
        .messages()
        .send(namespace.stored(id), mailbox, messageId, body, waitMillis, then);
  }

  void claim(Claim claim, BooleanSupplier isAbandoned, Consumer<Outcome<List<LeasedCall>>> then) {
    backend.clients.claims().send(claim.in(namespace), isAbandoned, then);
  }

  void read(
      List<Query> queries,
      int limit,
      @Nullable String after,
      Consumer<Outcome<Snapshots.Reading>> then) {
    var clients = backend.clients;
    var channels = queries.stream().map(query -> query.getPattern().getChannel().getName());
    clients
        .grants()
        .read(namespace, channels, it -> clients.read(namespace, queries, limit, after, it), then);
  }

  void changes(ChangeFeed.Request request, Consumer<Outcome<ChangeFeed.Page>> then) {
    var clients = backend.clients;
    var channels = Stream.of(request.channel());
    clients.grants().read(namespace, channels, it -> clients.changes(request, it), then);
  }

  Outcome<Integer> shardOf(String keyOrId) {
    return backend.clients.shardOf(keyOrId);
  }

  void list(Browse.Builder browse, Coverage coverage, Consumer<Outcome<Page>> then) {
    backend.inspector.list(browse.setNamespace(namespace.name()).build(), coverage, then);
  }

  void calls(ListCalls.Builder list, Coverage coverage, Consumer<Outcome<CallList>> then) {
    backend.inspector.calls(list.setNamespace(namespace.name()).build(), coverage, then);
  }

  void reservations(ListTickets.Builder list, Consumer<Outcome<TicketPage>> then) {
    backend.inspector.reservations(
        list.setChannel(namespace.stored(list.getChannel())).build(), then);
  }

  void inspect(String id, Consumer<Outcome<WorkflowExport>> then) {
    backend.inspector.inspect(namespace.stored(id), then);
  }

  void export(String id, Consumer<Outcome<Export>> then) {
    backend.inspector.export(namespace.stored(id), then);
  }

  void answerByHand(
      String id, ByteString call, int status, ByteString body, Consumer<Outcome<Receipt>> then) {
    var token = new ReplyToken(namespace.stored(id), call).text();
    backend.clients.answerByHand(token, status, body, then);
  }

  void migrate(
      List<String> ids, Migrator.Options options, Consumer<Outcome<List<MigrationResult>>> then) {
    backend.migrator.migrate(ids.stream().map(namespace::stored).toList(), options, then);
  }

  void deploy(
      ByteString jar,
      ServiceSettings services,
      Set<String> replaced,
      OptionalInt rampPercent,
      Stamp stamp,
      Consumer<Outcome<Admin.Deployed>> then) {
    backend.admin.deploy(namespace, jar, services, replaced, rampPercent, stamp, then);
  }

  void programs(Consumer<Outcome<ProgramSchemas.Programs>> then) {
    backend.admin.programs(namespace, then);
  }

  Triggers triggers() {
    return backend.triggers.in(namespace);
  }

  /** As far as this node knows. */
  boolean isReadOnly() {
    return backend.admin.map().view().getWriteMode().getReadOnly();
  }

  boolean isRestoring() {
    return backend.admin.map().view().getRestoring();
  }

  List<String> types() {
    var own = LocalDeploys.in(backend.admin.map().view(), namespace);
    return own.getTypesMap().keySet().stream().sorted().toList();
  }

  /** Gives another namespace rights on one of this one's channels, or revokes them. */
  void grant(
      String channel,
      Namespace to,
      List<Right> rights,
      boolean revoke,
      Stamp stamp,
      Consumer<Outcome<Grant>> then) {
    var grant = new Grant(channel(null, channel, "").getName(), to, rights);
    backend.admin.grant(grant, revoke, stamp, then);
  }

  /** Those that this namespace has given or got. Whoever rules the cluster sees all. */
  void grants(Consumer<Outcome<List<Grant>>> then) {
    backend.admin.fromCurrentView(
        view -> new Outcome.Done<>(Grants.all(view).stream().filter(this::maySee).toList()), then);
  }

  private boolean maySee(Grant grant) {
    return principal.rulesCluster()
        || namespace.equals(grant.to())
        || namespace.owns(grant.channel());
  }
}
