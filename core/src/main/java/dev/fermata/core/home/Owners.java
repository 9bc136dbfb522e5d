package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;
import dev.fermata.core.journal.Workflows;
import dev.fermata.core.port.Loop;
import dev.fermata.core.route.Liveness;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Wake;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Watches the processes that are sending calls, and has a worker reclaim those of a lost one. */
final class Owners implements Duty {
  private static final long REPEAT_AFTER_MILLIS = 1_000;

  private static final class Charge {
    final long knownAt;
    final Set<String> workflows = new LinkedHashSet<>();
    long nextReclaimAt = Long.MIN_VALUE;

    Charge(long knownAt) {
      this.knownAt = knownAt;
    }
  }

  private final Workflows workflows;
  private final Crew crew;
  private final Liveness liveness;
  private final Loop loop;
  private final Map<Owner, Charge> charges = new LinkedHashMap<>();
  private final Map<String, List<Owner>> byWorkflow = new HashMap<>();

  Owners(Workflows workflows, Crew crew, Liveness liveness, Loop loop) {
    this.workflows = workflows;
    this.crew = crew;
    this.liveness = liveness;
    this.loop = loop;
  }

  @Override
  public void attend(Workflow workflow) {
    var id = workflow.id();
    var owners = workflow.calls().owners();
    var before = byWorkflow.getOrDefault(id, List.of());
    if (owners.equals(before)) {
      return;
    }
    before.forEach(owner -> chargeOf(owner).workflows.remove(id));
    owners.forEach(owner -> chargeOf(owner).workflows.add(id));
    byWorkflow.compute(id, (_, _) -> owners.isEmpty() ? null : owners);
  }

  @Override
  public void tick() {
    charges.values().removeIf(charge -> charge.workflows.isEmpty());
    charges.forEach(
        (owner, charge) -> {
          // An older backup may have after-commit calls whose owner is nobody.
          boolean gone = owner.getNode().isEmpty() || liveness.isGone(owner, charge.knownAt);
          if (gone && loop.millis() >= charge.nextReclaimAt) {
            charge.nextReclaimAt = loop.millis() + REPEAT_AFTER_MILLIS;
            charge.workflows.forEach(workflow -> reclaim(workflow, owner));
          }
        });
  }

  private Charge chargeOf(Owner owner) {
    return charges.computeIfAbsent(owner, _ -> new Charge(loop.millis()));
  }

  private void reclaim(String id, Owner lost) {
    int handovers = Objects.requireNonNull(workflows.find(id)).handovers();
    var wake = Wake.newBuilder().setWorkflow(id).setLost(lost).setHandovers(handovers);
    crew.send(crew.workerFor(id), wake);
  }
}
