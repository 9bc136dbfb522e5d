import dev.fermata.api.*;

/** The programs of both teams. See ./run. */
public class Teams {
  record Job(int n) {}

  record Unit() {}

  @Workflow
  static void small(Flow flow, Job job) {
    flow.put(Channels.named("sold", Unit.class).at("i" + job.n() % 1000), new Unit());
    flow.put(Channels.named("bought", Unit.class).at("b" + job.n() % 1000), new Unit());
  }

  /** One step of some milliseconds, which nothing can interrupt. */
  @Workflow
  static Job heavy(Flow flow, Job job) {
    long x = job.n();
    for (int i = 0; i < 1_000_000; i++) {
      x = (x * 6364136223846793005L + i) % 1_000_000_007L;
    }
    return new Job((int) x);
  }

  @Workflow
  static void parent(Flow flow, Job job) {
    for (int i = 0; i < 1000; i++) {
      flow.startAfterCommit("small", new Job(i));
    }
  }
}
