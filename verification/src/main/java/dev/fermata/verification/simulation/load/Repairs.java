package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.MigrationResult.Kind;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Correspondence;
import dev.fermata.verification.simulation.programs.Improvisations;
import dev.fermata.verification.simulation.programs.Permits;
import dev.fermata.verification.simulation.programs.PermitsV1;
import dev.fermata.verification.simulation.programs.PermitsV2;
import dev.fermata.verification.simulation.programs.PermitsV3;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * An operator who pauses, resumes and migrates workflows at awkward times, and who deploys a fix
 * for those that are paused on a bug, and waives or cancels those in a conflict. The checker then
 * shows that no call was repeated. Checked here: a paused workflow does not end, a migrated one
 * does not end on its old code, and a program that behaves the same is never refused, unless it has
 * a reason for a conflict.
 */
final class Repairs {
  static final String TYPE = "apply";

  private static final ByteString BUGGY = Program.pack(List.of(PermitsV1.class));
  private static final ByteString FIXED = Program.pack(List.of(PermitsV2.class));
  private static final ByteString REWORDED = Program.pack(List.of(PermitsV3.class));
  private static final Migrator.Options OPTIONS = new Migrator.Options(false, false);

  private final World world;
  private final Clients clients;
  private final Services services;
  private final BooleanSupplier isRestored;
  private final SeededRandom random;
  private final double interventionRate;

  /** The workflows that it has paused, and does not want to run yet. */
  private final Set<Submission> held = new HashSet<>();

  /** Those that were said to run a later version than the first. */
  private final Set<Submission> moved = new HashSet<>();

  /** Those in a conflict that it is about to settle. */
  private final Set<Submission> considered = new HashSet<>();

  private final Set<String> waived = new HashSet<>();
  private final List<Submission> movable = new ArrayList<>();
  private final ReplyPauses replyPauses;

  /** The first version was deployed at the first try, so no repeat of that can come later. */
  private boolean firstDeployIsOver;

  private boolean firstVersionIsReplaced;
  private boolean mayBeReworded;
  private boolean fixIsWanted = true;

  Repairs(World world, Clients clients, Services services, BooleanSupplier isRestored) {
    this.services = services;
    this.isRestored = isRestored;
    this.world = world;
    this.clients = clients;
    replyPauses = new ReplyPauses(services);
    random = SeededRandom.of(world);
    interventionRate = random.pick(List.of(0.0, 0.2, 0.8));
  }

  /** A backup may hold any version that the old cluster was given, and any of its waivers. */
  void takeOverFrom(Repairs old) {
    mayBeReworded = old.mayBeReworded;
    waived.addAll(old.waived);
  }

  void open() {
    long beganAt = world.scheduler.millis();
    deploy(
        BUGGY,
        () -> firstDeployIsOver = world.scheduler.millis() - beganAt < Clients.FIRST_RETRY_MILLIS);
  }

  void deployWithin(int millis) {
    for (var jar : random.some(List.of(FIXED, REWORDED))) {
      clients.later("a deploy", random.between(0, millis), () -> replace(jar));
    }
  }

  void onSubmitted(Submission order) {
    replyPauses.onSubmitted(order);
  }

  void perhapsIntervene(Submission order) {
    if (order.submission.type().equals(TYPE)) {
      movable.add(order);
      for (int times = random.between(0, 3); times > 0; times--) {
        clients.later("a migration", random.scale(2, 4_000), () -> migrate(order));
      }
    } else if (List.of(ImprovisationModel.TYPE, CorrespondenceModel.TYPE)
            .contains(order.submission.type())
        && random.chance(0.6)) {
      movable.add(order);
    } else if (random.chance(interventionRate)) {
      // A migration resumes a workflow, so one that is to be paused is never migrated.
      if (random.chance(0.25)) {
        clients.later("a pause", random.scale(2, 2_000), () -> pause(order));
      } else {
        movable.add(order);
      }
    }
  }

  /** Deploys a version of some program, and then migrates whatever is running. */
  void rollOut(ByteString jar) {
    deploy(jar, () -> {});
  }

  /**
   * Handles a workflow that was found paused. Its client reports this again for as long as it is,
   * so one try is enough.
   */
  void onPaused(Submission order, Paused paused) {
    if (paused.getReason().equals("failed") && order.submission.type().equals(TYPE)) {
      if (fixIsWanted) {
        fixIsWanted = false;
        replace(FIXED);
      }
      migrate(order);
    } else if (paused.getReason().equals(Conflicts.REASON)
        && (mayConflict(order) || replyPauses.hasReason(order, paused))) {
      if (!held.contains(order) && considered.add(order)) {
        clients.later("a conflict", random.scale(1, 500), () -> settle(order, paused));
      }
    } else if (!isExpected(paused.getReason())) {
      world.fail(Check.HONEST_ANSWERS, "%s was paused: %s".formatted(order.id, paused.getDetail()));
    } else if (!held.contains(order)) {
      services.onResuming(order.id);
      clients.<Status>ask((lane, then) -> lane.clientService().resume(order.id, then), _ -> {});
    }
  }

  /** A key seems to expire within a run only if clocks have jumped by most of its lifetime. */
  private boolean isExpected(String reason) {
    return switch (reason) {
      case "operator", "migrating", "no-vote" -> true;
      case "restored" -> isRestored.getAsBoolean();
      case "key-expired" -> world.clockJumpsMillis() > Duration.ofHours(23).toMillis();
      default -> false;
    };
  }

  void onEnded(Submission order) {
    var outcome = order.outcome();
    if (moved.contains(order)
        && outcome != null
        && outcome.result() != null
        && Json.parse(outcome.result(), Permits.Granted.class).version() == 1) {
      world.fail(Check.HONEST_ANSWERS, order.id + " was migrated, yet committed on its old code");
    }
  }

  /** Any other conflict has no reason. */
  private boolean mayConflict(Submission order) {
    return switch (order.submission.type()) {
      case TYPE -> mayBeReworded;
      case CorrespondenceModel.TYPE ->
          Json.parse(order.submission.input(), Correspondence.Habit.class).quotes()
              // A waiver drops some letters, which renumbers the replies to the others.
              || waived.contains(order.id);
      case ImprovisationModel.TYPE ->
          !Json.parse(order.submission.input(), Improvisations.Score.class).tame();
      default -> false;
    };
  }

  /** A plain resume must only lead to the same conflict. */
  private void settle(Submission order, Paused paused) {
    considered.remove(order);
    if (order.outcome() != null || held.contains(order)) {
      return;
    }
    if (order.submission.type().equals(TYPE) || (mayConflict(order) && random.chance(0.2))) {
      order.cancel();
      return;
    }
    clients.<Stamp>ask(
        (lane, then) -> lane.admin().newStamp(then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Stamp>(var stamp)) {
            resume(order, paused, stamp, random.chance(0.8));
          }
        });
  }

  private void resume(Submission order, Paused paused, Stamp stamp, boolean waives) {
    if (waives) {
      waived.add(order.id);
      world.reach(CoveragePoint.WAIVER);
      world.record(new Event.Waiver(order.submission.workflow(), world.micros()));
    }
    var resume = waives ? Intervention.waive(order.id) : Intervention.resume(order.id);
    clients.<Status>ask(
        (lane, then) ->
            lane.clientService()
                .intervene(resume.ifPausedAs(Conflicts.REASON).stamped(stamp), then),
        outcome -> {
          if (waives
              && ReplyPauses.isOverAReply(paused)
              && outcome instanceof Outcome.Done<Status>(var status)
              && status.getTookEffect()) {
            onWaivedOverAReply(order, paused);
          }
        });
  }

  private void onWaivedOverAReply(Submission order, Paused paused) {
    world.reach(CoveragePoint.WAIVED_REPLY);
    if (!replyPauses.countEnded(order, paused) && !mayConflict(order)) {
      world.fail(
          Check.HONEST_ANSWERS,
          "%s was paused more often than its data changed: %s"
              .formatted(order.id, paused.getDetail()));
    }
  }

  private void pause(Submission order) {
    held.add(order);
    clients.<Status>retryUntilKnown(
        "the pause of " + order.id,
        (lane, then) -> lane.clientService().pause(order.id, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)
              && status.hasPaused()
              && order.outcome() == null) {
            clients.later("the pause of " + order.id, random.scale(5, 4_000), () -> release(order));
          } else {
            held.remove(order);
          }
        });
  }

  private void release(Submission order) {
    held.remove(order);
    var outcome = order.outcome();
    if (outcome != null && order.cancelledAt().isEmpty()) {
      world.fail(
          Check.HONEST_ANSWERS, "%s was paused, yet came to %s".formatted(order.id, outcome));
    }
  }

  private void migrate(Submission order) {
    if (order.outcome() != null) {
      return;
    }
    boolean mustLeaveFirstVersion = firstDeployIsOver && firstVersionIsReplaced;
    clients.<List<MigrationResult>>ask(
        (lane, then) -> lane.migrator().migrate(List.of(order.id), OPTIONS, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<List<MigrationResult>>(var results)) {
            onMigrated(order, results.getFirst(), mustLeaveFirstVersion);
          }
        });
  }

  /**
   * Code that behaves the same may be refused for one reason: it fails at a call whose failure is
   * recorded. Then the old code must fail there too, unless a cancel comes first.
   */
  private void requireFailure(Submission order, MigrationResult refusal) {
    var problem = "the same code was refused: " + refusal;
    if (!refusal.detail().matches("The new code stops as 'failed': .*CallFailed: .*")) {
      world.fail(Check.HONEST_ANSWERS, problem);
      return;
    }
    clients.<Status>retryUntilKnown(
        "the failure of " + order.id,
        (lane, then) -> lane.clientService().status(order.id, 1_000, then),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Status>(var status))) {
            return; // It has been purged. The checker judges the outcome that its client saw.
          }
          if (!status.hasEnding()) {
            requireFailure(order, refusal);
          } else if (!List.of("failed", "cancelled").contains(status.getEnding().getReason())) {
            world.fail(Check.HONEST_ANSWERS, problem + ", and then ended as " + status.getEnding());
          }
        });
  }

  private void onMigrated(Submission order, MigrationResult result, boolean mustLeaveFirstVersion) {
    world.trace(() -> result);
    if (!order.submission.type().equals(TYPE)) {
      boolean conflicts = result.detail().startsWith("The new code is in a conflict.");
      if (result.kind() == Kind.REFUSED && !(conflicts && mayConflict(order))) {
        requireFailure(order, result);
      }
      return;
    }
    if (result.kind() == Kind.REFUSED) {
      world.reach(CoveragePoint.MIGRATION_REFUSED);
    }
    fixIsWanted |= result.kind() == Kind.REFUSED || result.kind() == Kind.CURRENT;
    if (mustLeaveFirstVersion
        && (result.kind() == Kind.MIGRATED || result.kind() == Kind.CURRENT)) {
      moved.add(order);
      onEnded(order);
    }
  }

  private void replace(ByteString jar) {
    mayBeReworded |= jar.equals(REWORDED);
    deploy(jar, () -> firstVersionIsReplaced = true);
  }

  private void deploy(ByteString jar, Runnable done) {
    clients.<Admin.Deployed>expectSuccess(
        "a deploy",
        (lane, then) -> lane.admin().deploy(jar, Map.of(), then),
        _ -> {
          done.run();
          for (var order : movable) {
            if (order.outcome() == null) {
              clients.later("a migration", random.scale(1, 200), () -> migrate(order));
            }
          }
        });
  }
}
