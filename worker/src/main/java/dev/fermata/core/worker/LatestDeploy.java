package dev.fermata.core.worker;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves the child workflows of a commit to the latest deploy of their type, so that a chain of
 * workflows picks up a fix. If that deploy refuses a child's input, the child keeps its parent's
 * program, which has accepted the input. So a promised start is never dropped.
 */
final class LatestDeploy {
  private final Worker worker;
  private final Ending ending;
  private final View view;

  private final Map<ByteString, Program> loaded = new LinkedHashMap<>();

  LatestDeploy(Worker worker, Ending ending) {
    this.worker = worker;
    this.ending = ending;
    view = worker.router.view();
  }

  /** Loads the programs that the children need, and then calls back. */
  void load(Runnable then) {
    for (var child : ending.getCommitActions().getWorkflowsList()) {
      var hash = newerProgram(child);
      if (hash != null && !loaded.containsKey(hash)) {
        worker.programLoader.accept(
            hash,
            program -> {
              loaded.put(hash, program);
              load(then);
            });
        return;
      }
    }
    then.run();
  }

  Ending apply() {
    var moved = ending.toBuilder();
    for (var child : moved.getCommitActionsBuilder().getWorkflowsBuilderList()) {
      var program = loaded.get(newerProgram(child.build()));
      var problem =
          program == null
              ? Optional.<String>empty()
              : worker.supervisor.problemWith(program, child);
      if (problem.isPresent()) {
        child.setOutdated("%.400s".formatted(problem.get()));
      } else if (program != null) {
        child.setProgram(program.hash()).setEncoding(Encoder.VERSION);
        child.setOnEnd(program.onEnd(child.getType()));
      }
    }
    return moved.build();
  }

  private @Nullable ByteString newerProgram(Start child) {
    var hash = DeployedPrograms.forChild(view, child);
    return child.getProgram().equals(hash) ? null : hash;
  }
}
