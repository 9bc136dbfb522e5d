package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.cli.contract.Trader.Marked;
import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Homes;
import dev.fermata.client.Transaction;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Teams with equal names on one secured node. No answer may hold another's mark, or a prefix. */
class NamespacesIT {
  private static final String PREFIX = "(?i)\\x0e|\\\\u000e|%0e";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The first call of each team's mark and operation. */
  private static final Map<String, CompletableFuture<Call>> CALLS = new ConcurrentHashMap<>();

  /** The marks whose payments no longer fail. */
  private static final Set<String> SOLVENT = ConcurrentHashMap.newKeySet();

  @TempDir private static Path dir;
  private static HttpServer office;
  private static LocalCluster cluster;
  private static Authority authority;
  private static HttpClient https;
  private static OpenApi api;

  private final Set<String> tried = new TreeSet<>();

  private record Call(Headers headers, String body) {}

  @BeforeAll
  static void start() throws IOException {
    office = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 64, "/", NamespacesIT::serve);
    office.start();
    fermata(
            "up",
            "--tls",
            "--dir",
            dir.resolve("cluster"),
            "--port",
            0,
            "--nodes",
            1,
            "--shards",
            2)
        .succeeds();
    cluster = LocalCluster.open(dir.resolve("cluster"));
    authority = cluster.authority().orElseThrow();
    https = HttpClient.newBuilder().sslContext(authority.trust()).build();
    api = new OpenApi(send("none", "GET", "/openapi.yaml", new byte[0]).body());
  }

  @AfterAll
  static void stop() {
    office.stop(0);
    cluster.close();
  }

  @Test
  void noMarkCrossesOnAnyRoute() {
    var teams = List.of(new Team("buy"), new Team("buying"), new Team("default"));
    List<Consumer<Team>> steps =
        List.of(
            this::deploy,
            this::begin,
            this::lookInside,
            this::answer,
            this::repair,
            this::finish,
            this::resolveCalls,
            this::runTriggers,
            this::cancel,
            this::startPulled,
            this::pull,
            this::grant);
    steps.forEach(teams::forEach);

    assertThat(tried).containsAll(operations("namespace"));
    assertThat(teams)
        .map(team -> team.call("pay").headers.getFirst("Idempotency-Key"))
        .doesNotHaveDuplicates();
    for (var route : List.of("GET /v1/cluster", "GET /v1/activity", "GET /metrics")) {
      teams.getLast().ask(200, route, "");
    }
    assertThat(teams.getLast().ask(200, "GET /metrics", "")).doesNotContain("buy/", "buying/");
    assertThat(send(request(oldToken(Role.MONITOR), "/metrics")).body()).contains("buying/deal");
    var log = await(() -> read(Path.of(cluster.members().getFirst().log())), "buying/po");
    assertThat(log).doesNotContainPattern(PREFIX);
    assertThat(audited("teams", "\"holder\":\"buying\"", "DELETE", "/v1/workflows/doomed"))
        .contains("\"namespace\":\"buying\"");
    assertThat(audited("teams", "answered", "DELETE", "/v1/workflows/doomed"))
        .doesNotContain("result");
    assertThat(audited("teams", "answered", "/v1/admin/triggers/clerk")).doesNotContain("mark-");
  }

  private void deploy(Team team) {
    assertThat(team.ask(400, "PUT /v1/workflows/{id}", "po", team.deal())).contains("are []");
    var jar = Program.pack(List.of(Trader.class)).toByteArray();
    var service = "?service=office%3Dhttp://127.0.0.1:" + office.getAddress().getPort();
    team.ask(Role.DEPLOY, 403, "POST /v1/admin/programs", service, jar);
    team.ask(Role.ADMIN, 403, "POST /v1/admin/programs", service, jar);
    var byOperator =
        request(oldToken(Role.ADMIN), stamped("/v1/admin/programs" + service))
            .header("Fermata-Namespace", team.name)
            .POST(BodyPublishers.ofByteArray(jar));
    assertThat(send(byOperator).statusCode()).isEqualTo(200);
    team.ask(Role.ADMIN, 200, "POST /v1/admin/programs", "?rate=office%3D100/s", jar);
    team.ask(Role.DEPLOY, 200, "POST /v1/admin/programs", "", jar);
    assertThat(team.ask(200, "GET /v1/namespace", "")).contains(team.name, "[\"deal\",\"note\"]");
  }

  private void begin(Team team) {
    team.put("stock");
    team.ask(404, "GET /v1/workflows/{id}", "po");
    team.ask(202, "PUT /v1/workflows/{id}", "po", team.deal());
    await(() -> team.ask(200, "GET /v1/admin/reservations", "?channel=stock&key=i7"), team.mark);
    await(() -> team.ask(200, "GET /v1/workflows/{id}", "po"), "progress");
  }

  private void lookInside(Team team) {
    for (var filter :
        List.of("type=deal", "label.desk=front", "prefix=p", "order=id&state=running")) {
      assertThat(team.listed(filter)).as("%s, %s", team.name, filter).containsExactly("po");
    }
    assertThat(team.listed("order=id")).containsExactly("po", "stock");
    assertThat(team.listed("order=newest")).containsExactlyInAnyOrder("po", "stock");
    assertThat(team.ask(200, "GET /v1/inspections/{id}", "po")).contains(team.mark);
    assertThat(team.ask(200, "GET /v1/admin/journals/{id}", "po")).contains(team.mark);
    team.ask(200, "GET /v1/placement", "?workflow=po");
    assertThat(team.ask(200, "PUT /v1/admin/pauses/{id}", "po")).contains("operator", team.mark);
    assertThat(team.ask(200, "POST /v1/admin/migrations", "", "{'ids': ['po', 'none']}"))
        .contains("\"id\":\"po\",\"outcome\":\"current\"");
    team.ask(200, "DELETE /v1/admin/pauses/{id}", "po");
  }

  private void answer(Team team) {
    var send = "PUT /v1/workflows/{id}/mailboxes/{mailbox}/{messageId}";
    assertThat(team.ask(200, send, "po/mailboxes/box/1?wait=60s", team.marked()))
        .contains(team.mark);
    var asked = team.call("ask").headers;
    var token = asked.getFirst("Fermata-Reply-Token");
    assertThat(asked.getFirst("Fermata-Workflow")).isEqualTo("po");
    assertThat(asked.getOrDefault("Fermata-Namespace", List.of("default")))
        .containsExactly(team.name);
    assertThat(Homes.workflowOf(token)).contains("po");
    team.ask(200, "POST /v1/replies/{token}", token, team.marked());
    var key = team.call("sign").headers.getFirst("Fermata-Call");
    team.ask(200, "POST /v1/admin/answers/{id}", "po?key=" + key, team.marked());
  }

  private void repair(Team team) {
    await(() -> team.ask(200, "GET /v1/workflows/{id}", "po"), "The call of office/pay");
    assertThat(team.ask(200, "GET /v1/inspections/{id}", "po")).contains("\"channel\":\"ledger\"");
    SOLVENT.add(team.mark);
    team.ask(200, "POST /v1/admin/retries/{id}", "po?call=office/pay");
  }

  private void finish(Team team) {
    await(() -> team.ask(200, "GET /v1/workflows/{id}", "po?wait=5s"), "\"po " + team.mark);
    assertThat(team.call("ended").body).contains("\"id\":\"po\"", "\"type\":\"deal\"");
    team.call("confirm");
    var feed = await(() -> team.ask(200, "GET /v1/changes", "?channel=ledger"), "notes");
    assertThat(feed).contains("\"workflow\":\"po\"", "\"workflow\":\"child\"");
    assertThat(team.ask(200, "POST /v1/reads", "", "{'queries': [{'channel': 'ledger'}]}"))
        .contains("asked", "signed", team.mark);
    await(() -> team.ask(200, "GET /v1/calls", "?state=failed"), "tell");
  }

  private void resolveCalls(Team team) {
    for (var filter : List.of("?state=failed", "?state=failed&service=office")) {
      assertThat(Http.parse(team.ask(200, "GET /v1/calls", filter)).path("calls")).hasSize(1);
    }
    team.ask(200, "POST /v1/admin/calls/{id}", "po");
    await(() -> team.ask(200, "GET /v1/calls", "?state=failed"), "tell");
    team.ask(200, "DELETE /v1/admin/calls/{id}", "po");
  }

  private void runTriggers(Team team) {
    assertThat(team.ask(200, "GET /v1/triggers", "")).doesNotContain("clerk");
    team.put("jobs");
    team.ask(
        200,
        "PUT /v1/admin/triggers/{name}",
        "clerk",
        "{'kind': 'consumer', 'type': 'note', 'channel': 'jobs', 'match': %s}"
            .formatted(team.marked()));
    team.ask(
        200,
        "PUT /v1/admin/triggers/{name}",
        "other",
        "{'kind': 'expiry', 'channel': 'jobs', 'field': 'until'}");
    team.ask(200, "PUT /v1/admin/trigger-pauses/{name}", "other");
    team.ask(200, "DELETE /v1/admin/trigger-pauses/{name}", "other");
    team.ask(200, "DELETE /v1/admin/triggers/{name}", "other");
    await(() -> team.ask(200, "GET /v1/triggers", ""), "\"committed\":1");
    assertThat(team.ask(200, "GET /v1/changes", "?channel=fermata.triggers")).contains(team.mark);
    team.ask(200, "GET /v1/changes", "?channel=fermata.triggers.state");
  }

  private void cancel(Team team) {
    team.ask(202, "PUT /v1/workflows/{id}", "doomed", team.deal());
    assertThat(team.ask(200, "DELETE /v1/workflows/{id}", "doomed")).contains("cancelled");
  }

  private void startPulled(Team team) {
    var pulled = "?service=printer%3Dpull";
    var jar = Program.pack(List.of(Printing.class)).toByteArray();
    team.ask(Role.DEPLOY, 403, "POST /v1/admin/programs", pulled, jar);
    team.ask(Role.ADMIN, 200, "POST /v1/admin/programs", pulled, jar);
    var job = "{'type': 'print', 'input': {'text': '%s'}}".formatted(team.mark);
    team.ask(202, "PUT /v1/workflows/{id}", "job", job);
    assertThat(team.ask(200, "GET /v1/schemas", "")).contains("\"print\"");
    assertThat(team.ask(200, "GET /v1/schemas", "?workflow=job")).contains("\"print\"");
  }

  private void pull(Team team) {
    var claim = "PUT /v1/services/{name}/claims/{id}";
    var same = "printer/claims/same?wait=60s&limit=10";
    team.ask(Role.SUBMIT, 403, claim, same, new byte[0]);
    team.ask(Role.WORK, 403, claim, "approver/claims/other", new byte[0]);
    assertThat(team.ask(Role.WORK, 200, claim, same, new byte[0]))
        .contains(team.mark, "\"workflow\":\"job\"");
    team.ask(Role.WORK, 403, "GET /v1/workflows/{id}", "job", new byte[0]);
  }

  private void grant(Team team) {
    var grant = "?to=elsewhere&right=read&channel=" + team.mark;
    team.ask(200, "PUT /v1/admin/grants", grant + "&right=put");
    team.ask(200, "DELETE /v1/admin/grants", grant);
    assertThat(team.ask(200, "GET /v1/grants", "")).contains(team.mark, "[\"put\"]");
  }

  @Test
  void aTeamsAdminIsKeptOutOfTheClusterAndOfOtherNamespaces() {
    var team = new Team("nosy");
    for (var operation : operations("cluster")) {
      team.ask(Role.ADMIN, 403, operation, operation.contains("{") ? "n1" : "", new byte[0]);
    }
    assertThat(choosing(team.token(Role.ADMIN), "nosy").statusCode()).isEqualTo(200);
    assertThat(choosing(team.token(Role.ADMIN), "default").statusCode()).isEqualTo(403);
    assertThat(choosing(oldToken(Role.SUBMIT), "nosy").statusCode()).isEqualTo(403);
    assertThat(choosing(oldToken(Role.ADMIN), "nosy").body()).contains("nosy");
    assertThat(choosing(oldToken(Role.ADMIN), "No Sy").statusCode()).isEqualTo(400);
  }

  @Test
  void noClientCanSpellAPrefix() {
    new Team("victim").put("vault");
    var thief = new Team("default");
    var inUrl = "%0Evictim%0Fvault";
    var inJson = "\\u000evictim\\u000fvault";
    thief.ask(400, "GET /v1/workflows/{id}", inUrl);
    thief.ask(400, "GET /v1/inspections/{id}", inUrl);
    thief.ask(400, "GET /v1/changes", "?channel=" + inUrl);
    thief.ask(400, "GET /v1/admin/reservations", "?key=i7&channel=" + inUrl);
    thief.ask(400, "PUT /v1/admin/grants", "?to=thief&right=take&channel=" + inUrl);
    thief.ask(400, "POST /v1/reads", "", "{'queries': [{'channel': '%s'}]}".formatted(inJson));
    thief.ask(400, "POST /v1/admin/migrations", "", "{'ids': ['%s']}".formatted(inJson));
    thief.ask(
        400, "PUT /v1/workflows/{id}", "theft", "{'type': '%s', 'input': {}}".formatted(inJson));
    thief.ask(
        400,
        "PUT /v1/transactions/{id}",
        "theft",
        "{'take': [{'channel': '%s', 'key': 'i7'}]}".formatted(inJson));
    thief.ask(
        400,
        "PUT /v1/admin/triggers/{name}",
        "theft",
        "{'kind': 'expiry', 'field': 'f', 'channel': '%s'}".formatted(inJson));
    assertThat(thief.listed("prefix=%0Evictim")).isEmpty();
  }

  @Test
  void aGrantOpensOneChannelUntilItIsRevoked() throws IOException {
    var bins = Channels.named("bins", Marked.class).in("warehouse");
    var shop = new Team("shop");
    var page = "{'queries': [{'channel': 'bins', 'namespace': 'warehouse'}], 'limit': 1%s}";
    asAdmin("put", "bins", "a", "{\"mark\": \"nail\"}", "--count", 2, "--namespace", "warehouse");
    assertThat(shop.ask(403, "POST /v1/reads", "", page.formatted("")))
        .contains("fermata grant warehouse bins --to shop --read");
    assertThat(audited("refusals", "no grant to read")).contains("\"holder\":\"shop\"");

    asAdmin("grant", "warehouse", "bins", "--to", "shop", "--take", "--put");
    assertThat(asAdmin("grants")).containsPattern("warehouse +bins +shop +put, take");
    try (var client =
        Client.of(
            cluster.urls(), new Credentials(authority.certificate(), shop.token(Role.SUBMIT)))) {
      var nail = new Marked("nail");
      client.transact(
          "move", new Transaction().take(bins.at("a"), nail, 1).put(bins.at("b"), nail, 1));
      assertThat(client.read(bins.at("b"))).containsExactly(new Copies<>(nail, 1));
      assertThat(client.changes("warehouse", "bins", null, Duration.ZERO).changes())
          .map(change -> change.workflow())
          .containsExactly("", "move", "move");
    }
    var next = Http.parse(shop.ask(200, "POST /v1/reads", "", page.formatted(""))).path("next");
    var secondPage = page.formatted(", 'after': '" + next.asText() + "'");
    shop.ask(200, "POST /v1/reads", "", secondPage);
    new Team("rival").ask(403, "POST /v1/reads", "", secondPage);
    shop.ask(403, "GET /v1/changes", "?channel=payroll&namespace=warehouse");

    asAdmin("grant", "warehouse", "bins", "--to", "shop", "--revoke");
    shop.ask(403, "POST /v1/reads", "", secondPage);
    shop.ask(
        403,
        "PUT /v1/transactions/{id}",
        "more",
        "{'take': [{'channel': 'bins', 'key': 'a', 'namespace': 'warehouse'}]}");
  }

  private final class Team {
    final String name;
    final String mark;

    Team(String name) {
      this.name = name;
      this.mark = "mark-" + name + "-only";
    }

    /** The default namespace has the tokens of old, but for its admin. */
    String token(Role role) {
      if (role == Role.WORK) {
        var own = name.equals("default") ? null : Namespace.named(name);
        return authority.token(role, name, Duration.ofHours(1), own, List.of("printer"));
      }
      return name.equals("default") && role != Role.ADMIN
          ? oldToken(role)
          : authority.token(role, name, Duration.ofHours(1), Namespace.named(name));
    }

    String marked() {
      return "{'mark': '%s'}".formatted(mark);
    }

    String deal() {
      return "{'type': 'deal', 'input': %s}".formatted(marked());
    }

    void put(String channel) {
      var put = "{'put': [{'channel': '%s', 'key': 'i7', 'tuple': %s}]}";
      assertThat(ask(200, "PUT /v1/transactions/{id}", channel, put.formatted(channel, marked())))
          .contains("committed");
    }

    /** Pages of one, so that cursors are shown and sent back. */
    List<String> listed(String filter) {
      var ids = Stream.<String>builder();
      for (var after = ""; after != null; ) {
        var page =
            Http.parse(ask(200, "GET /v1/workflows", "?limit=1&" + filter + "&after=" + after));
        page.path("workflows").forEach(workflow -> ids.add(workflow.path("id").asText()));
        after = page.path("next").textValue();
      }
      return ids.build().toList();
    }

    Call call(String operation) {
      var call = callOf(mark, operation).orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      assertThat(call.headers.entrySet() + call.body).doesNotContainPattern(PREFIX);
      return call;
    }

    String ask(int status, String operation, String rest) {
      return ask(status, operation, rest, "");
    }

    String ask(int status, String operation, String rest, String body) {
      var role = operation.matches(".*/admin/(trigger|grant).*") ? Role.ADMIN : Role.DEPLOY;
      return ask(role, status, operation, rest, body.replace('\'', '"').getBytes(UTF_8));
    }

    /** {@code rest} takes the place of the path's parameters, or follows the path. */
    String ask(Role role, int status, String operation, String rest, byte[] body) {
      tried.add(operation);
      var words = operation.replaceFirst("\\{.*", "").split(" ", 2);
      var path = api.takesStamp(operation) ? stamped(words[1] + rest) : words[1] + rest;
      var response = send(token(role), words[0], path, body);
      assertThat(response.statusCode())
          .as("%s, %s%s: %s", name, operation, rest, response.body())
          .isEqualTo(status);
      assertThat(response.body().replace(mark, ""))
          .as("%s, %s", name, operation)
          .doesNotContain("mark-");
      if (!operation.contains("journals")) { // An export is stored bytes.
        assertThat(response.body()).as("%s, %s", name, operation).doesNotContainPattern(PREFIX);
      }
      return response.body();
    }
  }

  private static List<String> operations(String scope) {
    var found = api.operations().stream().filter(it -> api.scopeOf(it).equals(scope)).toList();
    assertThat(found).isNotEmpty();
    return found;
  }

  private static String stamped(String path) {
    var stamp = send(oldToken(Role.ADMIN), "POST", "/v1/stamps", new byte[0]);
    return Http.withStamp(path, Http.parse(stamp.body()));
  }

  private static String oldToken(Role role) {
    return authority.token(role, "veteran", Duration.ofHours(1));
  }

  private static String asAdmin(Object... arguments) throws IOException {
    var token = Files.writeString(dir.resolve("token"), oldToken(Role.ADMIN));
    var access =
        Stream.of(
            "--cluster",
            cluster.urls().getFirst(),
            "--authority",
            authority.certificate(),
            "--token-file",
            token);
    return fermata(Stream.concat(Stream.of(arguments), access).toArray()).succeeds();
  }

  private static HttpResponse<String> choosing(String token, String namespace) {
    return send(request(token, "/v1/namespace").header("Fermata-Namespace", namespace));
  }

  private static HttpResponse<String> send(String token, String method, String path, byte[] body) {
    return send(request(token, path).method(method, BodyPublishers.ofByteArray(body)));
  }

  private static HttpRequest.Builder request(String token, String path) {
    return HttpRequest.newBuilder(URI.create(cluster.urls().getFirst() + path))
        .header("Authorization", "Bearer " + token);
  }

  /** Like any client, it repeats a request that a busy node has put off. */
  private static HttpResponse<String> send(HttpRequest.Builder request) {
    for (long deadline = deadline(); ; pauseUntil(deadline, "an answer")) {
      var response = https.sendAsync(request.build(), BodyHandlers.ofString()).join();
      if (response.statusCode() != 429 && response.statusCode() != 503) {
        return response;
      }
    }
  }

  private static void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      var body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      var operation = exchange.getRequestURI().getPath().substring(1);
      var mark = body.replaceFirst("(?s).*?(mark-\\w+-only).*", "$1");
      callOf(mark, operation).complete(new Call(exchange.getRequestHeaders(), body));
      int status =
          switch (operation) {
            case "ask", "sign" -> 202;
            case "tell" -> 400;
            case "pay" -> SOLVENT.contains(mark) ? 200 : 503;
            default -> 200;
          };
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private static CompletableFuture<Call> callOf(String mark, String operation) {
    return CALLS.computeIfAbsent(mark + " " + operation, _ -> new CompletableFuture<>());
  }

  /** Waits for a line of an audit log that has all these texts. */
  private static String audited(String log, String... texts) {
    var file = Path.of(cluster.members().getFirst().data(), "audit", log + ".jsonl");
    for (long deadline = deadline(); ; pauseUntil(deadline, "a record with " + List.of(texts))) {
      var found =
          read(file).lines().filter(line -> Stream.of(texts).allMatch(line::contains)).findAny();
      if (found.isPresent()) {
        return found.get();
      }
    }
  }

  private static String await(Supplier<String> answers, String wanted) {
    long deadline = deadline();
    while (true) {
      var answer = answers.get();
      if (answer.contains(wanted)) {
        return answer;
      }
      pauseUntil(deadline, wanted + " in " + answer);
    }
  }

  private static long deadline() {
    return System.nanoTime() + PATIENCE.toNanos();
  }

  private static void pauseUntil(long deadline, String awaited) {
    assertThat(deadline - System.nanoTime()).as("the time left for %s", awaited).isPositive();
    LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
