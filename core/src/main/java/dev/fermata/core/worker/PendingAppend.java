package dev.fermata.core.worker;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Seen;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a run's next append has to tell besides its progress: answers seen, rewinds and resumes. */
final class PendingAppend {
  private final Map<ByteString, Seen> seen = new LinkedHashMap<>();
  private int rewinds;
  private int resumes;
  private int mostReplayed;

  void saw(Answer answer) {
    seen.putIfAbsent(answer.getCall(), Answers.seen(answer));
  }

  /** The execution has been replaced by one that has had just these since the last append. */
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
