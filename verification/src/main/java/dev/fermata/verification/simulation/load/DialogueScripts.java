package dev.fermata.verification.simulation.load;

import dev.fermata.verification.simulation.programs.Dialogues.Change;
import dev.fermata.verification.simulation.programs.Dialogues.Look;
import dev.fermata.verification.simulation.programs.Dialogues.Manner;
import dev.fermata.verification.simulation.programs.Dialogues.Script;
import dev.fermata.verification.simulation.programs.Dialogues.Source;
import dev.fermata.verification.simulation.programs.Dialogues.Step;
import dev.fermata.verification.simulation.programs.Dialogues.Topic;
import dev.fermata.verification.simulation.programs.Dialogues.Use;
import dev.fermata.verification.simulation.world.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/** Generates the script of a dialogue. */
final class DialogueScripts {
  private static final List<Use> USES =
      List.of(
          Use.IGNORED, Use.IGNORED, Use.BOUGHT, Use.BOUGHT, Use.CHECKED, Use.PEEKED, Use.PINNED);

  private final SeededRandom random;
  private final boolean isSteady;
  private final boolean onlySleeps;
  private final int topicCount;
  private final boolean debits;

  private DialogueScripts(SeededRandom random) {
    this.random = random;
    isSteady = random.chance(0.6);
    onlySleeps = isSteady && random.chance(0.15);
    topicCount = onlySleeps ? 1 : random.between(1, 2);
    debits = !onlySleeps && random.chance(0.25);
  }

  static Script generate(SeededRandom random, String workflow, int number) {
    return new DialogueScripts(random).script(workflow, number);
  }

  /** Whether neither the fare, the clock nor a late reply changes any of its calls and waits. */
  static boolean isSteady(Script script) {
    return script.steps().stream()
        .allMatch(
            it ->
                it.change() == Change.NONE
                    && it.manner() != Manner.POLLING_UNTIL
                    && !it.claimsSilence());
  }

  private Script script(String workflow, int number) {
    var topics = new ArrayList<Topic>();
    while (topics.size() < topicCount) {
      var source = random.pick(List.of(Source.values()));
      var key =
          (source == Source.COMMON_CHANNEL ? "desk" + number : workflow) + "/" + topics.size();
      topics.add(new Topic(topics.size(), source, key, steps(topics.size())));
    }
    return new Script("d" + number, random.pick(USES), random.chance(0.25), debits, topics);
  }

  private List<Step> steps(int topic) {
    var steps = new ArrayList<Step>();
    for (int count = random.between(1, 4); steps.size() < count; ) {
      var manner = onlySleeps ? Manner.SLEEP : random.pick(mannersAfter(steps, topic));
      steps.add(
          new Step(
              topic + "." + steps.size(),
              manner,
              isSteady ? Look.PEEK : random.pick(List.of(Look.values())),
              4 * (int) (manner == Manner.RACE ? random.scale(1, 20) : random.scale(10, 300)),
              manner == Manner.POSTED || random.chance(isSteady ? 0.5 : 0.1),
              random.chance(0.7),
              isSteady || random.chance(0.6)
                  ? Change.NONE
                  : random.pick(List.of(Change.values()))));
    }
    return steps;
  }

  private List<Manner> mannersAfter(List<Step> steps, int topic) {
    var manners = new ArrayList<>(List.of(Manner.values()));
    if (isSteady) {
      manners.remove(Manner.POLLING_UNTIL);
    }
    if (topic > 0 || !isSteady || steps.stream().anyMatch(it -> it.manner() == Manner.ORDER)) {
      manners.remove(Manner.ORDER);
    }
    // A workflow that sleeps before it first listens is retried even for a harmless change. A
    // tuple that comes meanwhile, for another topic or as a new balance, then rightly pauses it.
    if (steps.isEmpty() && (topicCount > 1 || debits)) {
      manners.removeIf(it -> !it.getsReplies());
    }
    return manners;
  }
}
