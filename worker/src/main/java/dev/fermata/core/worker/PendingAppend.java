package dev.fermata.core.worker;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.tables.Starvation;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Seen;
import dev.fermata.core.schema.Setbacks;
import dev.fermata.core.workflow.Conflicts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * What a run's next append reports besides its progress: the answers seen, and the counts of
 * rewinds and resumes.
 */
final class PendingAppend {
  /** In the order of their arrival. Two answers to one call are both kept, and both checked. */
  private final List<Seen> seen = new ArrayList<>();

  private final SequencedSet<String> falseClaims = new LinkedHashSet<>(0);
  private int rewinds;
  private Setbacks setbacks = Setbacks.getDefaultInstance();
  private int resumes;
  private int mostReplayed;

  void saw(Answer answer) {
    seen.add(Answers.seen(answer));
  }

  /** Replaces the answers seen, after the execution has been reloaded. */
  void sawInstead(List<Seen> answers) {
    seen.clear();
    seen.addAll(answers);
  }

  /** Counts a rewind for which no claim is known to be false. */
  void rewound() {
    rewinds++;
  }

  void rewound(long event, List<Claim> stale) {
    rewinds++;
    var setback = Setbacks.newBuilder().setCount(1).setEvent(event);
    setbacks =
        Starvation.after(
            setbacks, setback.setChannel(stale.getFirst().getPattern().getChannel()).build());
    stale.stream()
        .limit(Conflicts.MAX_CAUSES)
        .map(Conflicts::describe)
        .forEach(falseClaims::addLast);
    while (falseClaims.size() > Conflicts.MAX_CAUSES) {
      falseClaims.removeFirst();
    }
  }

  void resumed(int replayed) {
    resumes++;
    mostReplayed = Math.max(mostReplayed, replayed);
  }

  void moveTo(Append.Builder append) {
    append.addAllSeen(seen).setRewinds(rewinds).setResumes(resumes).setMostReplayed(mostReplayed);
    if (setbacks.getCount() > 0) {
      append.setSetbacks(setbacks);
    }
    if (!falseClaims.isEmpty()) {
      append.addAllFalseClaims(falseClaims);
      falseClaims.clear();
    }
    seen.clear();
    setbacks = Setbacks.getDefaultInstance();
    rewinds = resumes = mostReplayed = 0;
  }
}
