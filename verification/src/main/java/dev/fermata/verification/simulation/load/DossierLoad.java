package dev.fermata.verification.simulation.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Dossiers;
import dev.fermata.verification.simulation.programs.LabelledDossiers;
import dev.fermata.verification.simulation.programs.PlainDossiers;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.PurgeLimit;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A client that follows its {@link Dossiers} by their labels, and rewinds, migrates, cancels and
 * retries them during the faults. It checks them itself:
 *
 * <ul>
 *   <li>Each comes to report exactly what its last run has said, and lists by label find it.
 *   <li>Adding or removing all reports changes no event or key, so no migration is refused.
 *   <li>A cancel by label ends only a workflow that has the label.
 *   <li>Each ending is told as it was, and each child that a commit has promised runs once.
 * </ul>
 */
public final class DossierLoad {
  private static final double SHARE_OF_RUNS = 0.3;
  private static final int DOSSIERS = 10;
  private static final int POLL_MILLIS = 700;
  private static final List<String> TEAMS = List.of("t0", "t1");
  private static final ByteString LABELLED = Program.pack(List.of(LabelledDossiers.class));
  private static final ByteString PLAIN = Program.pack(List.of(PlainDossiers.class));
  private static final Object CLOSING = Map.of("put", List.of(desk("closing", "tuple", 0)));
  private static final List<Label> LODGING = List.of(Labels.of("stage", "lodging"));

  private final World world;
  private final Clients clients;
  private final PurgeLimit purges;
  private final SeededRandom random;
  private final Registry registry;
  private final boolean takesPart;
  private final boolean purging;
  private final boolean migrates;

  /** The dossiers whose endings are yet to be compared with their notices. */
  private final Set<String> unjudged = new TreeSet<>();

  /** Those whose starts have not been answered. */
  private final Set<String> starting = new TreeSet<>();

  /** Those that it may cancel. */
  private final Set<String> threatened = new HashSet<>();

  private int started;
  private boolean deskHasChanged;
  private boolean isDone;

  public DossierLoad(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.clients = clients;
    purges = fleet.purges;
    random = SeededRandom.of(world);
    takesPart = random.chance(SHARE_OF_RUNS);
    migrates = random.chance(0.5);
    purging = fleet.shape.theme() == ClusterShape.Theme.PURGING;
    // Afterwards, a restored cluster may run workflows again.
    registry = new Registry(world, random, () -> !isDone);
    services.add(Registry.NAME, registry::serve);
  }

  public void open() {
    if (takesPart) {
      deploy(LABELLED, () -> {});
      transact("first-desk", Map.of("put", List.of(desk("current", "tuple", 1))), () -> {});
    }
  }

  public void useWithin(int millis) {
    if (!takesPart) {
      return;
    }
    for (int n = 0; n < DOSSIERS; n++) {
      var id = idOf(n);
      var matter = new Dossiers.Case(teamOf(n), random.chance(0.2));
      unjudged.add(id);
      clients.later("a dossier", random.between(0, millis), () -> start(id, matter));
    }
    for (var jar : migrates ? List.of(PLAIN, LABELLED) : List.<ByteString>of()) {
      clients.later("a deploy", random.between(0, millis), () -> deploy(jar, this::migrate));
    }
    var change =
        Map.of(
            "take",
            List.of(desk("current", "match", 1)),
            "put",
            List.of(desk("current", "tuple", 2)));
    clients.later(
        "a change of desk",
        random.between(0, millis),
        () -> transact("next-desk", change, () -> deskHasChanged = true));
    awaitReports();
    keepResending(clients);
  }

  /** A restored cluster may have dossiers that wait for the closing, or for an operator. */
  public void closeAt(Clients restored) {
    if (takesPart) {
      keepResending(restored);
      restored.<Status>expectSuccess(
          "the closing",
          (lane, then) ->
              lane.clientService().transact("closing", LargeChannel.canonical(CLOSING), then),
          _ -> keepRepairing(restored));
    }
  }

  /** It never stops, since a child may be started, and be paused, at any later time. */
  private void keepRepairing(Clients at) {
    var paused = Browse.newBuilder().setPaused(true).setNewestFirst(true).setLimit(250).build();
    at.<Page>ask(
        (lane, then) -> lane.inspector().list(paused, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Page>(var page)) {
            page.workflows().stream()
                .filter(it -> List.of("dossier", "digest").contains(it.getType()))
                .forEach(it -> ask(at, cureFor(it)));
          }
        });
    registry.endings.keySet().forEach(purges::release);
    world.scheduler.after(POLL_MILLIS, () -> keepRepairing(at));
  }

  /**
   * A notice fails, and waits for an operator, if jumps of the clocks make its key seem expired.
   */
  private void keepResending(Clients at) {
    if (world.clockJumpsMillis() > Duration.ofHours(23).toMillis()) {
      var failed = ListCalls.newBuilder().setFailed(true).setService(Registry.NAME).setLimit(250);
      at.<CallList>ask(
          (lane, then) -> lane.inspector().calls(failed.build(), then),
          outcome -> {
            if (outcome instanceof Outcome.Done<CallList>(var page)) {
              for (var call : page.calls()) {
                ask(
                    at,
                    Intervention.resolve(
                        ResolveCalls.newBuilder().setWorkflow(call.getWorkflow()).build()));
              }
            }
          });
    }
    world.scheduler.after(POLL_MILLIS, () -> keepResending(at));
  }

  private static Intervention cureFor(Status paused) {
    var id = paused.getWorkflow();
    var reason = paused.getPaused().getReason();
    var cure =
        reason.equals("failed") ? Intervention.retry(id, Registry.NAME) : Intervention.resume(id);
    return cure.ifPausedAs(reason);
  }

  private void start(String id, Dossiers.Case matter) {
    starting.add(id);
    clients.<Status>expectSuccess(
        "the start of " + id,
        (lane, then) ->
            lane.clientService().start(id, "dossier", LargeChannel.canonical(matter), "", then),
        _ -> {
          started++;
          starting.remove(id);
          if (random.chance(0.3)) {
            threatened.add(id);
            clients.later(
                "a cancel",
                random.scale(1, 1_000),
                () -> ask(clients, Intervention.cancel(id).ifLabelled(LODGING)));
          }
        });
  }

  private void migrate() {
    clients.<List<MigrationResult>>ask(
        (lane, then) ->
            lane.migrator()
                .migrate(List.copyOf(unjudged), new Migrator.Options(false, false), then),
        outcome -> {
          if (outcome instanceof Outcome.Done<List<MigrationResult>>(var results)) {
            results.stream()
                .filter(
                    it ->
                        it.kind() == MigrationResult.Kind.REFUSED
                            && !it.detail().contains("CallFailed"))
                .forEach(
                    it -> world.fail(Check.HONEST_ANSWERS, "only its reports differ, yet " + it));
          }
        });
  }

  private void awaitReports() {
    boolean allBegun = started == DOSSIERS && deskHasChanged;
    retryAndResume();
    list(
        Browse.newBuilder().setType("dossier"),
        all -> {
          if (allBegun && all.values().stream().allMatch(DossierLoad::hasLastReport)) {
            searchAndClose(0);
          } else {
            clients.later("the dossiers' reports", POLL_MILLIS, this::awaitReports);
          }
        });
  }

  private static boolean hasLastReport(Status status) {
    if (status.getProgram().equals(Digests.sha256(PLAIN))) {
      return !status.hasReport();
    }
    var team = teamOf(Integer.parseInt(status.getWorkflow().replaceAll("\\D", "")));
    return status.getReport().getProgress().toStringUtf8().equals("{\"number\":2}")
        && Labels.byName(status.getReport().getLabelsList())
            .equals(
                Map.of("team", List.of(team), "desk", List.of("d2"), "stage", List.of("lodged")));
  }

  /** Nothing changes the labels now, unless a migration or a cancel comes late. */
  private void searchAndClose(int team) {
    if (team == TEAMS.size()) {
      transact("closing", CLOSING, this::awaitEndings);
      return;
    }
    var labels =
        random.shuffled(List.of(Labels.of("team", TEAMS.get(team)), Labels.of("desk", "d2")));
    list(
        Browse.newBuilder().addAllLabels(labels),
        found -> {
          for (int n = 0; n < DOSSIERS; n++) {
            boolean belongs = teamOf(n).equals(TEAMS.get(team));
            boolean mayHaveLeft = migrates || threatened.contains(idOf(n));
            if (found.containsKey(idOf(n)) ? !belongs : belongs && !mayHaveLeft) {
              world.fail(Check.INDEX, "team %d is listed as %s".formatted(team, found.keySet()));
            }
          }
          searchAndClose(team + 1);
        });
  }

  private void awaitEndings() {
    retryAndResume();
    for (var id : registry.endings.keySet()) {
      if (unjudged.contains(id)) {
        clients.<Status>ask((lane, then) -> lane.clientService().status(id, 0, then), this::judge);
      } else if (!starting.contains(id)) {
        purges.release(id);
      }
    }
    if (unjudged.isEmpty() && starting.isEmpty() && TEAMS.stream().allMatch(this::hasItsDigests)) {
      isDone = true;
      world.reach(CoveragePoint.DOSSIERS_DONE);
      if (purging) {
        keepRepairing(clients);
      }
    } else {
      clients.later("the dossiers' endings", POLL_MILLIS, this::awaitEndings);
    }
  }

  private void judge(Outcome<Status> outcome) {
    if (outcome instanceof Outcome.Done<Status>(var status)
        && unjudged.remove(status.getWorkflow())) {
      var notice = registry.endings.getOrDefault(status.getWorkflow(), Json.object());
      var labels = status.getReport().getLabelsList();
      var ending = status.getEnding();
      boolean rightlyCancelled =
          ending.getReason().equals("cancelled") && Labels.haveAll(labels, LODGING);
      if (!(ending.getCommitted() || rightlyCancelled)
          || Labels.byName(labels).containsKey("reviewer")
          || !notice.path("reason").asText("").equals(ending.getReason())
          || !notice.path("labels").equals(Json.parse(Json.write(Labels.byName(labels))))) {
        world.fail(Check.HONEST_ANSWERS, "%s was told of %s".formatted(notice, status));
      }
    }
  }

  /**
   * Parents share the child that has the team's id if its input is theirs, and else get their own.
   * So do all once it is purged.
   */
  private boolean hasItsDigests(String team) {
    var parents = resultsOf("dossier", team);
    var shared = registry.endings.get("digest-" + team);
    if (shared == null) {
      return parents.isEmpty();
    }
    long expected = 1 + parents.stream().filter(it -> !it.equals(shared.path("result"))).count();
    int children = resultsOf("digest", team).size();
    if (children > (purging ? parents.size() : expected)) {
      world.fail(Check.HONEST_ANSWERS, "%s have had %d children".formatted(parents, children));
    }
    return children >= expected;
  }

  private List<JsonNode> resultsOf(String type, String team) {
    return registry.endings.values().stream()
        .filter(
            it ->
                it.path("type").asText().equals(type)
                    && it.at("/result/team").asText().equals(team))
        .map(it -> it.path("result"))
        .toList();
  }

  private void retryAndResume() {
    list(Browse.newBuilder().setPaused(true), paused -> paused.values().forEach(this::repair));
  }

  private void repair(Status status) {
    var id = status.getWorkflow();
    var reason = status.getPaused().getReason();
    if (reason.equals("id-taken")) {
      world.reach(CoveragePoint.CHILD_ID_TAKEN);
      ask(clients, cureFor(status));
    } else if (unjudged.contains(id)
        && List.of("failed", "migrating", "key-expired").contains(reason)) {
      if (reason.equals("failed")) {
        world.reach(CoveragePoint.RETRIED_BY_HAND);
      }
      ask(clients, cureFor(status));
    } else if (unjudged.contains(id)) {
      world.fail(
          Check.HONEST_ANSWERS, "%s was paused: %s".formatted(id, status.getPaused().getDetail()));
    }
  }

  /** Lists running workflows in small pages. */
  private void list(Browse.Builder browse, Consumer<Map<String, Status>> then) {
    browse.setState(Browse.State.RUNNING).setNewestFirst(true).setLimit(random.between(2, 20));
    page(browse.build(), new TreeMap<>(), then);
  }

  private void page(
      Browse browse, Map<String, Status> found, Consumer<Map<String, Status>> listed) {
    clients.<Page>expectSuccess(
        "a list",
        (lane, then) -> lane.inspector().list(browse, then),
        page -> {
          for (var status : page.workflows()) {
            if (found.put(status.getWorkflow(), status) != null
                || !Labels.haveAll(status.getReport().getLabelsList(), browse.getLabelsList())) {
              world.fail(
                  Check.INDEX, "%s is listed twice, or without %s".formatted(status, browse));
            }
          }
          if (page.next() == null) {
            listed.accept(found);
          } else {
            page(browse.toBuilder().setAfter(page.next()).build(), found, listed);
          }
        });
  }

  private static void ask(Clients clients, Intervention intervention) {
    clients.<Status>ask(
        (lane, then) -> lane.clientService().intervene(intervention, then), _ -> {});
  }

  private void deploy(ByteString jar, Runnable done) {
    var services = Map.of(Registry.NAME, "http://registry");
    clients.<Admin.Deployed>expectSuccess(
        "a deploy", (lane, then) -> lane.admin().deploy(jar, services, then), _ -> done.run());
  }

  private void transact(String id, Object change, Runnable done) {
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().transact(id, LargeChannel.canonical(change), then),
        _ -> {
          purges.release(id);
          done.run();
        });
  }

  private static Map<String, Object> desk(String key, String field, int number) {
    return Map.of("channel", "desks", "key", key, field, new Dossiers.Desk(number));
  }

  private static String idOf(int number) {
    return "dossier-" + number;
  }

  private static String teamOf(int number) {
    return TEAMS.get(number % TEAMS.size());
  }
}
