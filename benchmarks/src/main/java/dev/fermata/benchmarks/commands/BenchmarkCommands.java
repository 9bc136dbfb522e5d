package dev.fermata.benchmarks.commands;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Adds this module's commands to {@code fermata}, which finds it with a {@link
 * java.util.ServiceLoader}. The production archive leaves the module out, and so lacks them.
 */
public final class BenchmarkCommands implements IModelTransformer {
  @Override
  public CommandSpec transform(CommandSpec root) {
    for (var command :
        List.of(
            BenchCommand.class, LoadCommand.class, JudgeCommand.class, YardstickCommand.class)) {
      root.addSubcommand(null, new CommandLine(command));
    }
    return root;
  }
}
