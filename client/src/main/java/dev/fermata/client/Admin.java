package dev.fermata.client;

import static dev.fermata.client.Requests.TO_ANSWER;
import static dev.fermata.client.Requests.TO_WORK;
import static dev.fermata.client.Requests.encode;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /v1/admin}. Get one from {@link Client#admin}. */
public final class Admin {
  /** A program that the cluster has stored, the workflow types that it now runs, and any doubts. */
  public record Deployed(String hash, List<String> types, List<String> warnings) {}

  private final Requests requests;

  Admin(Requests requests) {
    this.requests = requests;
  }

  /** Stores a program, and the base URLs of its services. Returns once any node can run it. */
  public Deployed deploy(byte[] jar, Map<String, String> services) {
    return deploy(jar, services, Map.of(), Set.of());
  }

  /**
   * Also sets the most calls that services are sent at once.
   *
   * @param changeShared the services that may be changed although other programs use them
   */
  public Deployed deploy(
      byte[] jar,
      Map<String, String> services,
      Map<String, Integer> limits,
      Set<String> changeShared) {
    return deploy(jar, services, limits, changeShared, Set.of());
  }

  /**
   * Also takes over workflow types.
   *
   * @param replace the types that it may take although another Java package declares them now, and
   *     as {@code channel:NAME} each channel whose stored tuples its record may no longer read
   */
  public Deployed deploy(
      byte[] jar,
      Map<String, String> services,
      Map<String, Integer> limits,
      Set<String> changeShared,
      Set<String> replace) {
    return deploy(jar, services, limits, Map.of(), changeShared, replace);
  }

  /**
   * Also sets how often the whole cluster may call services.
   *
   * @param rates such as {@code 10/s}, {@code 500/15m} or {@code 100/h}; {@code 0} removes one
   */
  public Deployed deploy(
      byte[] jar,
      Map<String, String> services,
      Map<String, Integer> limits,
      Map<String, String> rates,
      Set<String> changeShared,
      Set<String> replace) {
    return deploy(jar, services, limits, rates, changeShared, replace, OptionalInt.empty());
  }

  /**
   * Deploys a program for only a percentage of the new workflows of its types. With 0 it gets only
   * those that are migrated to it. An ordinary deploy of it, or of another, ends the ramp.
   */
  public Deployed ramp(byte[] jar, int percent) {
    return deploy(jar, Map.of(), Map.of(), Map.of(), Set.of(), Set.of(), OptionalInt.of(percent));
  }

  /** A deploy with all of its options. See {@link #ramp} for the last. */
  public Deployed deploy(
      byte[] jar,
      Map<String, String> services,
      Map<String, Integer> limits,
      Map<String, String> rates,
      Set<String> changeShared,
      Set<String> replace,
      OptionalInt rampPercent) {
    var query = new StringJoiner("&", "/v1/admin/programs?", "");
    rampPercent.ifPresent(percent -> query.add("ramp=" + percent));
    services.forEach((name, url) -> query.add("service=" + encode(name + "=" + url)));
    limits.forEach((name, calls) -> query.add("limit=" + encode(name + "=" + calls)));
    rates.forEach((name, rate) -> query.add("rate=" + encode(name + "=" + rate)));
    changeShared.forEach(name -> query.add("changeShared=" + encode(name)));
    replace.forEach(type -> query.add("replace=" + encode(type)));
    var path = query.toString();
    var answer = requests.sendStamped("POST", path, "application/java-archive", jar, TO_WORK);
    return Requests.parse(answer, Deployed.class);
  }

  /**
   * Sends a workflow's failed after-commit calls again: the one with this key, or with null all.
   */
  public Status resendCalls(String id, @Nullable String key) {
    return requests.change("POST", callsPath(id, key), null, TO_ANSWER, Status.class);
  }

  /** Gives up a workflow's undelivered calls for good: the one with this key, or with null all. */
  public Status discardCalls(String id, @Nullable String key) {
    return requests.change("DELETE", callsPath(id, key), null, TO_ANSWER, Status.class);
  }

  /** The same, but it keeps calls that are still being tried. */
  public Status discardFailedCalls(String id, @Nullable String key) {
    var path = callsPath(id, key) + (key == null ? "?" : "&") + "state=failed";
    return requests.change("DELETE", path, null, TO_ANSWER, Status.class);
  }

  /** A workflow's journal and program, for a replay. Whoever has it can answer its open calls. */
  public byte[] export(String id) {
    var path = "/v1/admin/journals/" + encode(id);
    return requests.send("GET", path, "application/json", new byte[0], TO_WORK);
  }

  /**
   * Moves up to {@link Migration#MAX_BATCH} workflows to the latest deploy of their type.
   *
   * @param dryRun only says what would happen
   * @param allowRepeats also moves one whose open calls the new code would make again under new
   *     keys
   */
  public List<Migration> migrate(List<String> ids, boolean dryRun, boolean allowRepeats) {
    return migrate(ids, dryRun, allowRepeats, List.of());
  }

  /** The same, but a workflow that lacks one of these labels is {@code skipped}. */
  public List<Migration> migrate(
      List<String> ids, boolean dryRun, boolean allowRepeats, List<Label> labels) {
    return migrate(ids, dryRun, allowRepeats, labels, null);
  }

  /**
   * The same, but to a chosen program.
   *
   * @param to the beginning of the hash of a type's default program or of its {@link #ramp}'s, or
   *     null for the default one
   */
  public List<Migration> migrate(
      List<String> ids,
      boolean dryRun,
      boolean allowRepeats,
      List<Label> labels,
      @Nullable String to) {
    record Results(List<Migration> results) {}
    var path = "/v1/admin/migrations" + new Condition(null, labels).query();
    var order =
        new HashMap<String, Object>(
            Map.of("ids", ids, "dryRun", dryRun, "allowRepeats", allowRepeats));
    if (to != null) {
      order.put("to", to);
    }
    return requests.change("POST", path, order, TO_WORK, Results.class).results();
  }

  /** Keeps a workflow from running, unless it has ended or is committing. Its status says. */
  public Status pause(String id) {
    return pause(id, List.of());
  }

  /** The same, but it leaves the workflow alone unless that has all these labels. */
  public Status pause(String id, List<Label> labels) {
    return changePause("PUT", id, new Condition(null, labels).query());
  }

  /** Lets a paused workflow run again. */
  public Status resume(String id) {
    return resume(id, Condition.NONE);
  }

  /** The same, but it leaves the workflow alone unless the condition is true. */
  public Status resume(String id, Condition condition) {
    return changePause("DELETE", id, condition.query());
  }

  /**
   * Resumes a workflow that is paused as {@code conflict}, and lets it go on without the missing
   * calls that its status names. It leaves the workflow alone unless it is still in that pause.
   *
   * @param pause the {@link Status.Paused#id} of the status that was read
   */
  public Status waive(String id, String pause) {
    return waive(id, pause, List.of());
  }

  /** The same, but only if the workflow has all these labels. */
  public Status waive(String id, String pause, List<Label> labels) {
    return decide(id, pause, labels, "waive=true");
  }

  /**
   * Resumes a workflow that is paused since a changed value would reach its commit after a reply,
   * and lets it commit with the values that its status names. It leaves the workflow alone unless
   * it is still in that pause.
   *
   * @param pause the {@link Status.Paused#id} of the status that was read
   */
  public Status accept(String id, String pause) {
    return accept(id, pause, List.of());
  }

  /** The same, but only if the workflow has all these labels. */
  public Status accept(String id, String pause, List<Label> labels) {
    return decide(id, pause, labels, "accept=true");
  }

  private Status decide(String id, String pause, List<Label> labels, String decision) {
    var condition = new Condition("conflict", labels);
    return changePause("DELETE", id, condition.query(decision, "pause=" + encode(pause)));
  }

  /**
   * Like {@link #resume}, but it leaves the workflow alone unless that is paused for this reason.
   */
  public Status resumeIfPausedAs(String id, String reason) {
    return resume(id, new Condition(Objects.requireNonNull(reason), List.of()));
  }

  /**
   * Resumes a paused workflow from idempotent calls that have used up their attempts, and sends
   * them again under their keys.
   *
   * @param call {@code SERVICE}, {@code SERVICE/OPERATION} or a key. It may be null if all such
   *     calls are of one operation
   * @throws RefusedException with 409 if the workflow is paused, but has no such call
   */
  public Status retry(String id, @Nullable String call) {
    return retry(id, call, Condition.NONE);
  }

  /** The same, but it leaves the workflow alone unless the condition is true. */
  public Status retry(String id, @Nullable String call, Condition condition) {
    var query = condition.query("call=" + encode(Objects.requireNonNullElse(call, "")));
    return requests.change(
        "POST", "/v1/admin/retries/" + encode(id) + query, null, TO_ANSWER, Status.class);
  }

  private Status changePause(String method, String id, String query) {
    return requests.change(
        method, "/v1/admin/pauses/" + encode(id) + query, null, TO_ANSWER, Status.class);
  }

  /**
   * Answers a workflow's open call in place of its service. False if it has another answer.
   *
   * @param call its {@code Fermata-Call}, which need not be its {@code Idempotency-Key}
   */
  public boolean answer(String id, String call, int status, Object answer) {
    var path = "/v1/admin/answers/%s?key=%s&status=%s".formatted(encode(id), encode(call), status);
    var request = AnswerBody.of(answer, status).postTo(path, TO_WORK, null);
    return !Futures.block(requests.askAsync(request, JsonNode.class)).path("repeat").asBoolean();
  }

  /** Founds a cluster of blank nodes, given by their peer addresses, and returns its id. */
  public String found(List<String> peers, int shards, int replicas) {
    return found(Map.of("peers", peers, "shards", shards, "replicas", replicas));
  }

  /** Founds a cluster that adds shards by itself as it grows. */
  public String found(List<String> peers, int replicas) {
    return found(Map.of("peers", peers, "replicas", replicas));
  }

  /**
   * Founds a cluster only if it has a token store, or a single node. The other methods also accept
   * several nodes without a store, which wait for an operator after a power cut.
   *
   * @param shards null for a cluster that adds shards by itself as it grows
   */
  public String foundRequiringTokenStore(
      List<String> peers, @Nullable Integer shards, int replicas) {
    var order =
        new HashMap<String, Object>(
            Map.of("peers", peers, "replicas", replicas, "requireTokenStore", true));
    order.computeIfAbsent("shards", name -> shards);
    return found(order);
  }

  /** Founds a cluster that serves nobody until it has been loaded from the backup of this name. */
  public String foundFrom(String origin, List<String> peers, int shards, int replicas) {
    return found(Map.of("peers", peers, "shards", shards, "replicas", replicas, "origin", origin));
  }

  /** One step of a backup or a restore: a request of {@code backup.proto}, and its response. */
  public byte[] backupStep(byte[] step) {
    return backupStep(step, TO_ANSWER);
  }

  /** The same, with the time after which a node that has not begun to answer is given up. */
  public byte[] backupStep(byte[] step, Duration timeout) {
    return requests.send("POST", "/v1/admin/backups", "application/x-protobuf", step, timeout);
  }

  /**
   * Creates or changes a schedule, a standing consumer or an expiry.
   *
   * @param spec a map or a record with the fields of {@code TriggerSpec} in the OpenAPI file
   */
  public JsonNode defineTrigger(String name, Object spec) {
    return requests.change(
        "PUT", "/v1/admin/triggers/" + encode(name), spec, TO_ANSWER, JsonNode.class);
  }

  /** All triggers, with their progress. */
  public JsonNode triggers() {
    return requests.ask("GET", "/v1/triggers", null, TO_ANSWER, JsonNode.class).path("triggers");
  }

  /** Pauses a trigger, or resumes it. The workflows that it has started go on. */
  public void setTriggerPaused(String name, boolean paused) {
    var path = "/v1/admin/trigger-pauses/" + encode(name);
    requests.change(paused ? "PUT" : "DELETE", path, null, TO_ANSWER, JsonNode.class);
  }

  /**
   * After a restore, lets the runs that a schedule or a consumer begins from now on make calls with
   * side effects without a pause. Runs that it has begun, and a pause of the trigger itself, stay
   * as they are.
   */
  public void resumeRestoredTrigger(String name) {
    var path = "/v1/admin/trigger-pauses/" + encode(name) + "?reason=restored";
    requests.change("DELETE", path, null, TO_ANSWER, JsonNode.class);
  }

  /** Deletes a trigger, and says whether there was one. */
  public boolean deleteTrigger(String name) {
    var path = "/v1/admin/triggers/" + encode(name);
    return requests
        .change("DELETE", path, null, TO_ANSWER, JsonNode.class)
        .path("deleted")
        .asBoolean();
  }

  /**
   * Lets another namespace use a channel of this client's. Returns once every node that is up
   * obeys.
   *
   * @param rights any of {@code read}, {@code put} and {@code take}. They add to those that it has
   */
  public Grant grant(String channel, String to, String... rights) {
    return changeGrant("PUT", channel, to, rights);
  }

  /** Takes such rights away again, and returns those that are left. */
  public Grant revoke(String channel, String from, String... rights) {
    return changeGrant("DELETE", channel, from, rights);
  }

  private Grant changeGrant(String method, String channel, String to, String... rights) {
    var path =
        new StringBuilder("/v1/admin/grants?channel=" + encode(channel) + "&to=" + encode(to));
    for (var right : rights) {
      path.append("&right=").append(encode(right));
    }
    return requests.change(method, path.toString(), null, TO_ANSWER, Grant.class);
  }

  /** The grants that this client's namespace has given or got. An admin of the cluster gets all. */
  public List<Grant> grants() {
    record Listed(List<Grant> grants) {}
    return requests.ask("GET", "/v1/grants", null, TO_ANSWER, Listed.class).grants();
  }

  /** Begins or ends the moving of replicas off a node, and says how many it still has. */
  public int drain(String node, boolean draining) {
    var path = "/v1/admin/drains/" + encode(node);
    var answer =
        requests.change(draining ? "PUT" : "DELETE", path, null, TO_ANSWER, JsonNode.class);
    return answer.path("replicas").asInt();
  }

  /**
   * What is left on a draining node.
   *
   * @param replicas how many it still has
   * @param callsOut whether it may still have outside calls out, which would be lost with it
   */
  public record DrainStatus(int replicas, boolean callsOut) {
    /** Whether its machine can be switched off. */
    public boolean isDone() {
      return replicas == 0 && !callsOut;
    }
  }

  /**
   * How many replicas a draining node still has. At 0 it can be stopped for good, with SIGTERM. It
   * throws as {@link #drainStatus} does.
   */
  public int drainProgress(String node) {
    return drainStatus(node).replicas();
  }

  /**
   * Asks the control group what is left on a draining node.
   *
   * @throws RefusedException with 409 if it is not draining, and 410 if it is not in the cluster
   */
  public DrainStatus drainStatus(String node) {
    var path = "/v1/admin/drains/" + encode(node);
    var left = requests.ask("GET", path, null, TO_ANSWER, JsonNode.class);
    return new DrainStatus(left.required("replicas").asInt(), left.path("callsOut").asBoolean());
  }

  /** Stops all writes and returns after the last commit, or lets the cluster take writes again. */
  public void setReadOnly(boolean readOnly) {
    requests.change(
        readOnly ? "PUT" : "DELETE", "/v1/admin/read-only", null, TO_ANSWER, JsonNode.class);
  }

  /** What an archive is for. */
  public enum ArchiveMode {
    /** It never delays the cluster. It can be restored, but not promoted. */
    BACKUP,
    /** Every answer and every call waits until the archive has it, so a promotion loses nothing. */
    STANDBY
  }

  /**
   * Starts archiving to a {@code file:} or {@code s3:} URL, or changes how. A null leaves a setting
   * as it is.
   *
   * @param url where the archive is
   * @param every the time between two cuts
   * @param retention how far back it can be restored
   * @param mode a new archive is a backup unless this says otherwise
   */
  public void startArchive(
      String url,
      @Nullable Duration every,
      @Nullable Duration retention,
      @Nullable ArchiveMode mode) {
    var body = new HashMap<String, Object>(Map.of("url", url));
    if (every != null) {
      body.put("cutMillis", every.toMillis());
    }
    if (retention != null) {
      body.put("retentionSeconds", retention.toSeconds());
    }
    if (mode != null) {
      body.put("mode", mode.name().toLowerCase(Locale.ROOT));
    }
    requests.change("PUT", "/v1/admin/archive", body, TO_ANSWER, JsonNode.class);
  }

  /**
   * Ends the archive. {@code force} goes on without its store, and for a standby is refused until a
   * stop has waited 15 minutes for that.
   */
  public void stopArchive(boolean force) {
    requests.change("DELETE", "/v1/admin/archive?force=" + force, null, TO_ANSWER, JsonNode.class);
  }

  /** The archive's state, its settings and its latest cut. */
  public JsonNode archive() {
    return requests.ask("GET", "/v1/admin/archive", null, TO_ANSWER, JsonNode.class);
  }

  /** Has the cluster raise its number of shards and keep it there. Says how many serve so far. */
  public int reshard(int shards) {
    return reshard(Map.of("shards", shards));
  }

  private int reshard(Map<String, ?> body) {
    var answer = requests.change("PUT", "/v1/admin/shards", body, TO_ANSWER, JsonNode.class);
    return answer.path("serving").asInt();
  }

  /**
   * Has the cluster add shards by itself, and says how many serve so far.
   *
   * @param shardMebibytes the size on disk above which the median shard is too large
   * @param after for how long more shards must have been needed
   */
  public int reshardAutomatically(long shardMebibytes, Duration after, int maxShards) {
    return reshard(
        Map.of(
            "auto",
            true,
            "shardMebibytes",
            shardMebibytes,
            "afterSeconds",
            after.toSeconds(),
            "maxShards",
            maxShards));
  }

  /**
   * Keeps leaders and workflows in these zones, or with none in all. Returns the zones in force.
   *
   * @throws RefusedException with 409 if no node is in one of them
   */
  public List<String> preferZones(List<String> zones) {
    record Zones(List<String> zones) {}
    var path = "/v1/admin/preferred-zones";
    return requests.change("PUT", path, Map.of("zones", zones), TO_ANSWER, Zones.class).zones();
  }

  /** Trusts the disk of whichever node answers, so give this client only one node. */
  public JsonNode vouch() {
    return requests.ask("POST", "/v1/admin/vouch", null, TO_ANSWER, JsonNode.class);
  }

  /**
   * Trusts this node's disk. Give this client only its address: any other node refuses with 409.
   */
  public JsonNode vouch(String node) {
    return requests.ask("POST", "/v1/admin/vouch/" + encode(node), null, TO_ANSWER, JsonNode.class);
  }

  /** The metrics of whichever node answers, as Prometheus text, so give this client only one. */
  public String metrics() {
    return new String(
        requests.send("GET", "/metrics", "text/plain", new byte[0], TO_ANSWER), UTF_8);
  }

  private String found(Map<String, ?> order) {
    var answer = requests.ask("POST", "/v1/admin/founding", order, TO_WORK, JsonNode.class);
    return answer.path("id").asText();
  }

  private static String callsPath(String id, @Nullable String key) {
    return "/v1/admin/calls/" + encode(id) + (key == null ? "" : "?key=" + encode(key));
  }
}
