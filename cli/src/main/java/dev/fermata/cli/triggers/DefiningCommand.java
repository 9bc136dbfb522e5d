package dev.fermata.cli.triggers;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.cli.options.ClusterUrls;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** What the commands that define a trigger have in common. The cluster checks the options. */
abstract class DefiningCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "NAME",
      description = "The trigger's name. An existing trigger of that name is changed.")
  private String name = "";

  @Mixin private ClusterUrls cluster = new ClusterUrls();

  /** Adds this kind's fields. Those that are null are left to the cluster's defaults. */
  abstract ObjectNode fill(ObjectNode spec);

  @Override
  public Integer call() {
    var spec = fill(JsonNodeFactory.instance.objectNode()).removeNulls();
    try (var client = cluster.connect()) {
      boolean paused = client.admin().defineTrigger(name, spec).path("paused").asBoolean();
      System.out.printf("%s is defined%s.%n", name, paused ? ", and still paused" : "");
    }
    return 0;
  }
}
