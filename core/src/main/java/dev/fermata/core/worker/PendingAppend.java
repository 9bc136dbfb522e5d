package dev.fermata.core.worker;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Seen;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a run's next append reports besides its progress: the answers seen, and the counts of
 * rewinds and resumes.
 */
final class PendingAppend {
  private final Map<ByteString, Seen> seen = new LinkedHashMap<>();
  private int rewinds;
  private int resumes;
  private int mostReplayed;

  void saw(Answer answer) {
    seen.putIfAbsent(answer.getCall(), Answers.seen(answer));
  }

  /** Replaces the answers seen, after the execution has been reloaded. */
  void sawInstead(List<Seen> answers) {
    seen.clear();
    answers.forEach(answer -> seen.put(answer.getCall(), answer));
  }

  void rewound() {
    rewinds++;
  }

  void resumed(int replayed) {
    resumes++;
    mostReplayed = Math.max(mostReplayed, replayed);
  }

  Append.Builder addTo(Append.Builder append) {
    return append
        .addAllSeen(seen.values())
        .setRewinds(rewinds)
        .setResumes(resumes)
        .setMostReplayed(mostReplayed);
  }
}
