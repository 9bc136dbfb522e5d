package dev.fermata.verification.commands;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Adds this module's commands to {@code fermata}, which finds it with a {@link
 * java.util.ServiceLoader}. The production archive leaves the module out, and so lacks them.
 */
public final class VerificationCommands implements IModelTransformer {
  @Override
  public CommandSpec transform(CommandSpec root) {
    for (var command :
        List.of(DemoCommand.class, SimulateCommand.class, ChaosCommand.class, StubsCommand.class)) {
      root.addSubcommand(null, new CommandLine(command));
    }
    return root;
  }
}
