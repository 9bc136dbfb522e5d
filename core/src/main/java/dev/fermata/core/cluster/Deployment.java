package dev.fermata.core.cluster;

import com.google.protobuf.ByteString;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.program.ProgramLinter;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.program.RecordChanges;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.program.Takeovers;
import dev.fermata.core.program.Upload;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Deploy;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One deploy: checks a JAR, stores it, and only then has the view name it. All its checks see only
 * its own namespace, and work with local names.
 */
final class Deployment {

  private final AdminJobs jobs;
  private final ProgramLoader programLoader;
  private final Namespace namespace;
  private final ByteString jar;
  private final ServiceSettings services;
  private final Takeovers takeovers;
  private final RecordChanges recordChanges;
  private final OptionalInt rampPercent;
  private final Stamp stamp;
  private final AdminJobs.Job<Outcome<Admin.Deployed>> job;

  Deployment(
      AdminJobs jobs,
      ProgramLoader programLoader,
      Namespace namespace,
      ByteString jar,
      ServiceSettings services,
      Set<String> replaced,
      OptionalInt rampPercent,
      Stamp stamp,
      Consumer<Outcome<Admin.Deployed>> then) {
    this.jobs = jobs;
    this.programLoader = programLoader;
    this.namespace = namespace;
    this.jar = jar;
    this.services = services;
    this.takeovers = new Takeovers(replaced);
    this.recordChanges = new RecordChanges(replaced);
    this.rampPercent = rampPercent;
    this.stamp = stamp;
    this.job =
        jobs.begin(jobs.router.timings().request().deployTimeoutMillis, Deployment::late, then);
  }

  private static Outcome<Admin.Deployed> late() {
    return new Outcome.Unknown<>(
        "the control group or the shards that keep this program did not answer. Deploy again.");
  }

  /** Loads the JAR in a sandbox first, because loading runs the program's static initializers. */
  void start() {
    jobs.supervisor.tryLoading(
        jar, problem -> problem.ifPresentOrElse(why -> refuse(List.of(why)), this::load));
  }

  private void load() {
    jobs.loop.offloadProgram(() -> jobs.nodeState.programs().open(jar), this::onLoaded);
  }

  private void onLoaded(LoadResult loadResult) {
    if (job.hasEnded()) {
      return;
    }
    switch (loadResult) {
      case LoadResult.Accepted(var program) when !program.objections().isEmpty() ->
          refuse(program.objections());
      case LoadResult.Accepted(var program) -> check(jobs.nodeState.programs().keep(program));
      case LoadResult.Refused(var errors) -> refuse(errors);
    }
  }

  private void check(Program program) {
    job.atEnd(ControlRequests.refresh(jobs.router, () -> lint(program))::cancel);
  }

  /**
   * Runs the linter, off the lane. It comes after a view refresh, since it needs the services'
   * current addresses.
   */
  private void lint(Program program) {
    var known = ownPart().getServicesMap().keySet();
    jobs.loop.offloadProgram(
        () -> new ProgramLinter(program, services.addresses().keySet(), known),
        linter -> onLinted(program, linter));
  }

  private void onLinted(Program program, ProgramLinter linter) {
    if (job.hasEnded()) {
      return;
    }
    if (linter.errors().isEmpty()) {
      compare(program, linter);
    } else {
      refuse(linter.errors());
    }
  }

  /** Compares the program with those that are deployed now, as far as they load in time. */
  private void compare(Program program, ProgramLinter linter) {
    var others = DeployedPrograms.in(ownPart());
    others.remove(program.hash());
    recordChanges.learn(program);
    var missing = new HashSet<>(others);
    AdminJobs.Job<Boolean> comparing =
        jobs.begin(
            jobs.router.timings().request().compareProgramsMillis,
            () -> false,
            _ -> store(program, linter));
    for (var hash : others) {
      programLoader.load(
          hash,
          other -> {
            linter.compareWith(other);
            takeovers.learn(other);
            recordChanges.learn(other);
            missing.remove(hash);
            if (missing.isEmpty()) {
              comparing.end(true);
            }
          });
    }
    if (others.isEmpty()) {
      comparing.end(true);
    }
  }

  /** A JAR that is refused is not stored. */
  private void store(Program program, ProgramLinter linter) {
    if (!job.hasEnded() && passes(ownPart(), program)) {
      long uploadedIn = jobs.router.view().getVersion();
      Runnable stored =
          () -> {
            if (jobs.router.view().getProgramsClosedIn() > uploadedIn) {
              store(
                  program, linter); // The collector may remove what was uploaded before it closed.
            } else {
              announce(program, linter);
            }
          };
      job.atEnd(new Upload(jobs.router, jobs.loop, program.hash(), jar, stored)::cancel);
    }
  }

  /** Ends the deploy if it would take what belongs to another program, or hide its tuples. */
  private boolean passes(View view, Program program) {
    if (!takeovers.knowsHolders(view, program)) {
      job.end(
          new Outcome.Unknown<>(
              "the program that has its workflow types now could not be loaded. Deploy again, or name those types with --replace."));
      return false;
    }
    var unchecked = recordChanges.unchecked(view, program);
    if (!unchecked.isEmpty()) {
      job.end(
          new Outcome.Unknown<>(
              ("a deployed program could not be loaded, so the records of %s could not be compared."
                      + " Deploy again, or name each with --replace %sNAME.")
                  .formatted(unchecked, RecordChanges.CHANNEL)));
      return false;
    }
    var conflicts = new ArrayList<>(takeovers.conflicts(view, program));
    conflicts.addAll(recordChanges.conflicts(view, program));
    if (rampPercent.isPresent()) {
      conflicts.addAll(recordChanges.conflictsOfRamp(view, program));
    }
    conflicts.addAll(services.conflicts(view, program.types()));
    if (!conflicts.isEmpty()) {
      job.end(new Outcome.Refused<>(Why.CONFLICT, String.join("\n", conflicts)));
    }
    return conflicts.isEmpty();
  }

  /** It takes effect only if there was no other deploy since the view that it was checked in. */
  private void announce(Program program, ProgramLinter linter) {
    var view = ownPart();
    if (job.hasEnded() || !passes(view, program)) {
      return;
    }
    var types = program.types().stream().sorted().toList();
    var deployed = new Admin.Deployed(Jars.name(program.hash()), types, linter.warnings());
    var deploy =
        Deploy.newBuilder()
            .setProgram(program.hash())
            .addAllTypes(types)
            .putAllServices(services.addresses())
            .putAllServiceLimits(services.limits())
            .putAllServiceRates(services.rates())
            .putAllServiceUsers(services.users(view, program.types(), linter.called()))
            .setAfter(jobs.router.view().getVersion());
    rampPercent.ifPresent(deploy::setRampPercent);
    var request =
        Stamps.on(
            ControlRequest.newBuilder().setDeploy(LocalDeploys.stored(deploy.build(), namespace)),
            stamp);
    job.atEnd(
        ControlRequests.control(jobs.router, request, answer -> end(answer, deployed))::cancel);
  }

  private void end(ControlResponse response, Admin.Deployed deployed) {
    if (response.getOvertaken()) {
      job.end(Stamps.overtaken());
      return;
    }
    // A refusal leaves the outcome unknown: a retry can be refused after the first request took
    // effect.
    if (response.hasRefusal()) {
      job.end(new Outcome.Unknown<>(response.getRefusal()));
    } else {
      jobs.currentView.publish(() -> job.end(new Outcome.Done<>(deployed)), job::atEnd);
    }
  }

  private View ownPart() {
    return LocalDeploys.in(jobs.router.view(), namespace);
  }

  private void refuse(List<String> errors) {
    job.end(new Outcome.Refused<>(Why.INVALID, String.join("\n", errors)));
  }
}
