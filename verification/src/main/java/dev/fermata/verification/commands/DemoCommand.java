package dev.fermata.verification.commands;

import dev.fermata.verification.demo.Demo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Runs purchases on three nodes, kills one, checks the books, and cleans up.",
    footer = {"%nExample:", "  fermata demo --stay"})
final class DemoCommand implements Callable<Integer> {
  @Option(names = "--dir", description = "Where to make the scratch folder.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--stay", description = "Then stays up, with the console and an approver's page.")
  boolean stay;

  @Option(names = "--port", description = "The nodes' first port; 0 finds free ones.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return Demo.run(scratch, port, stay, System.out) ? 0 : 1;
  }
}
