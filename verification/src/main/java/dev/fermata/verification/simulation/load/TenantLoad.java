package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.load.Team.Origin;
import dev.fermata.verification.simulation.programs.Tenants;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Two teams that run {@link Tenants} under equal names, ids and business keys, and take bins from a
 * third namespace. One keeps its grant, and the other's is revoked now and then. After a restore or
 * a promotion both submit all their orders again.
 */
public final class TenantLoad {
  private static final int BINS = 100;
  private static final ByteString PROGRAM = Program.pack(List.of(Tenants.class));

  private final World world;
  private final Clients clients;
  private final Services services;
  private final SeededRandom random;
  private final Treasury treasury;
  private final List<Team> teams;

  public TenantLoad(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.clients = clients;
    this.services = services;
    random = SeededRandom.of(world);
    treasury = new Treasury(world, random);
    services.addRecord(treasury::save);
    double shareOfRuns =
        switch (fleet.shape.theme()) {
          case PURGING -> 0;
          case PLAIN, RESHARDING -> 0.2;
          case BACKUP, ARCHIVE -> 0.5;
        };
    teams =
        random.chance(shareOfRuns) ? List.of(team("north", true), team("south", false)) : List.of();
  }

  private Team team(String name, boolean isTrusted) {
    var namespace = Namespace.named(name);
    services.add(namespace.stored(Tenants.SERVICE), treasury::serve);
    return new Team(world, clients, treasury, namespace, isTrusted, Origin.FOUNDING);
  }

  public void open() {
    for (var team : teams) {
      var own = team.namespace;
      var address = ServiceSettings.of(Map.of(Tenants.SERVICE, Treasury.addressOf(own)));
      clients.<Admin.Deployed>expectSuccess(
          "a deploy",
          (lane, then) -> lane.admin().deploy(own, PROGRAM, address, Set.of(), Stamps.NONE, then),
          _ -> team.grant.give());
      transact(own.stored("first-tariff"), Map.of("put", tariff(own, "tuple", 1)));
    }
    if (!teams.isEmpty()) {
      var bins = Map.of("channel", "bins", "key", "", "tuple", Map.of(), "count", BINS);
      transact(DepotGrant.DEPOT.stored("bins"), Map.of("put", List.of(bins)));
    }
  }

  public void useWithin(int millis) {
    for (var team : teams) {
      var own = team.namespace;
      var change = Map.of("take", tariff(own, "match", 1), "put", tariff(own, "tuple", 2));
      clients.later(
          "a tariff", random.between(0, millis), () -> transact(own.stored("next-tariff"), change));
      if (!team.isTrusted) {
        team.grant.waverFor(millis);
      }
    }
    order(teams, clients, millis, CoveragePoint.TENANTS_DONE);
  }

  public void beforeRestore() {
    if (origin() == Origin.BACKUP) {
      treasury.forgetVotes();
    }
  }

  private Origin origin() {
    return services.lostAt() == 0 ? Origin.BACKUP : Origin.ARCHIVE;
  }

  /** Only the grant that has wavered is given again. The other must have been restored. */
  public void closeAt(Clients restored) {
    var moved =
        teams.stream().map(it -> it.movedTo(restored, origin(), services.lostAt())).toList();
    moved.stream().filter(team -> !team.isTrusted).forEach(team -> team.grant.give());
    order(moved, restored, 0, CoveragePoint.TENANTS_RESTORED);
  }

  private void order(List<Team> all, Clients at, int millis, CoveragePoint end) {
    var busy = new ArrayList<>(all);
    for (var team : all) {
      team.orderWithin(
          millis,
          () -> {
            busy.remove(team);
            if (busy.isEmpty()) {
              WholeRead.of(at, DepotGrant.BINS, this::checkBins);
              world.reach(end);
            }
          });
    }
  }

  private void checkBins(List<Row> rows) {
    long left = rows.stream().filter(it -> it.getKey().isEmpty()).mapToLong(Row::getCount).sum();
    if (left != BINS - (long) teams.size() * Team.ORDERS / 2) {
      world.fail(Check.HONEST_ANSWERS, "every other order took a bin, and that leaves " + left);
    }
  }

  private void transact(String id, Object change) {
    var body = LargeChannel.canonical(change);
    clients.<Status>expectSuccess(
        Namespace.DEFAULT.label(id),
        (lane, then) -> lane.clientService().transact(id, body, then),
        _ -> {});
  }

  private static List<Map<String, Object>> tariff(Namespace team, String field, int number) {
    return List.of(
        Map.of("channel", "tariffs", "key", "", field, new Tenants.Tariff(team.name(), number)));
  }
}
