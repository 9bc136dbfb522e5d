package dev.fermata.testkit.repair;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Workflows whose branches throw. */
public final class Errands {
  public record Errand(String name) {}

  static final Channels<Errand> GO = Channels.named("go", Errand.class);
  static final Operation<Errand, Errand> FETCH = Operation.of("shop", "fetch", Errand.class);

  private Errands() {}

  @Workflow
  public static void unwatched(Flow flow, Errand errand) {
    flow.spawn(branch -> fetch(branch, errand.name()));
    flow.sleep(Duration.ofHours(1));
    flow.take(GO.at("home"));
  }

  @Workflow
  public static String caught(Flow flow, Errand errand) {
    try {
      return flow.fork(branch -> fetch(branch, errand.name())).join();
    } catch (IllegalStateException _) {
      return "none";
    }
  }

  @Workflow
  public static List<String> race(Flow flow, Errand errand) {
    return flow.forkEach(List.of(errand.name(), "milk"), Errands::fetch).first(1);
  }

  private static String fetch(Flow flow, String name) {
    var fetched = flow.call(FETCH, new Errand(name));
    if (fetched.name().isEmpty()) {
      throw new IllegalStateException("no " + name);
    }
    return fetched.name();
  }
}
