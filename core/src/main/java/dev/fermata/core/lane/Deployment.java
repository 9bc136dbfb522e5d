package dev.fermata.core.lane;

import com.google.protobuf.ByteString;
import dev.fermata.core.control.Asks;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.Library;
import dev.fermata.core.program.Loading;
import dev.fermata.core.program.Proofreading;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.program.Upload;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.route.Outcome.Why;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Deploy;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks a JAR, stores it, and only then lets the view name it. */
final class Deployment {
  private static final long DEADLINE_MILLIS = 60_000;

  /** A warning is not worth waiting longer for a shard that keeps an earlier program. */
  private static final long COMPARE_MILLIS = 5_000;

  private final Errands errands;
  private final Library library;
  private final ByteString jar;
  private final ServiceSettings services;
  private final Errands.Errand<Outcome<Admin.Deployed>> errand;

  Deployment(
      Errands errands,
      Library library,
      ByteString jar,
      ServiceSettings services,
      Consumer<Outcome<Admin.Deployed>> then) {
    this.errands = errands;
    this.library = library;
    this.jar = jar;
    this.services = services;
    this.errand = errands.begin(DEADLINE_MILLIS, Deployment::late, then);
  }

  private static Outcome<Admin.Deployed> late() {
    return new Outcome.Unknown<>(
        "the control group or the shards that keep this program did not answer. Deploy again.");
  }

  /** Loading runs the program's static initializers, so a sandbox does it first. */
  void start() {
    errands.supervisor.tryLoading(
        jar, problem -> problem.ifPresentOrElse(why -> refuse(List.of(why)), this::load));
  }

  private void load() {
    errands.loop.offload(() -> errands.commons.programs().open(jar), this::onLoaded);
  }

  private void onLoaded(Loading loading) {
    if (errand.hasEnded()) {
      return;
    }
    switch (loading) {
      case Loading.Accepted(var program) -> store(errands.commons.programs().keep(program));
      case Loading.Refused(var errors) -> refuse(errors);
    }
  }

  private void store(Program program) {
    var router = errands.router;
    Runnable stored = () -> errand.atEnd(Asks.refresh(router, () -> proofread(program))::cancel);
    errand.atEnd(new Upload(router, errands.loop, program.hash(), jar, stored)::cancel);
  }

  /** Only now is the view fresh enough to say which services have an address. */
  private void proofread(Program program) {
    var known = errands.router.view().getServicesMap().keySet();
    var reading = new Proofreading(program, services.addresses().keySet(), known);
    if (reading.errors().isEmpty()) {
      compare(program, reading);
    } else {
      refuse(reading.errors());
    }
  }

  /** Compares it with the programs that are deployed now, as far as they load in time. */
  private void compare(Program program, Proofreading reading) {
    var others = new LinkedHashSet<>(new TreeMap<>(errands.router.view().getTypesMap()).values());
    others.remove(program.hash());
    var missing = new HashSet<>(others);
    Errands.Errand<Boolean> comparing =
        errands.begin(COMPARE_MILLIS, () -> false, _ -> announce(program, reading));
    for (var hash : others) {
      library.load(
          hash,
          other -> {
            reading.compareWith(other);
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

  private void announce(Program program, Proofreading reading) {
    if (errand.hasEnded()) {
      return;
    }
    // The deploy takes effect only if no other has since this view, so the check cannot be
    // overtaken.
    var view = errands.router.view();
    var conflicts = services.conflicts(view, program.types());
    if (!conflicts.isEmpty()) {
      errand.end(new Outcome.Refused<>(Why.CONFLICT, String.join("\n", conflicts)));
      return;
    }
    var warnings = new ArrayList<>(reading.warnings());
    warnings.addAll(services.warnings(Groups.shardCount(view)));
    var types = program.types().stream().sorted().toList();
    var deployed = new Admin.Deployed(Jars.name(program.hash()), types, warnings);
    var deploy =
        Deploy.newBuilder()
            .setProgram(program.hash())
            .addAllTypes(types)
            .putAllServices(services.addresses())
            .putAllServiceLimits(services.limits())
            .putAllServiceUsers(services.users(view, program.types(), reading.called()))
            .setAfter(view.getVersion());
    var request = ControlRequest.newBuilder().setDeploy(deploy);
    errand.atEnd(Asks.control(errands.router, request, answer -> end(answer, deployed))::cancel);
  }

  private void end(ControlResponse response, Admin.Deployed deployed) {
    // A repeat can be refused after the first sending took effect, so a refusal proves nothing.
    errand.end(
        response.hasRefusal()
            ? new Outcome.Unknown<>(response.getRefusal())
            : new Outcome.Done<>(deployed));
  }

  private void refuse(List<String> errors) {
    errand.end(new Outcome.Refused<>(Why.INVALID, String.join("\n", errors)));
  }
}
