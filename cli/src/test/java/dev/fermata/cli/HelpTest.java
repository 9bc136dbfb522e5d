package dev.fermata.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HelpTest {
  @Test
  void everyCommandHasHelpWithAnExample() {
    Fermata.commandLine()
        .getSubcommands()
        .forEach(
            (name, command) -> {
              if (!name.equals("help")) {
                assertThat(command.getUsageMessage()).contains("--help", "Example", "Exit codes");
              }
            });
  }
}
