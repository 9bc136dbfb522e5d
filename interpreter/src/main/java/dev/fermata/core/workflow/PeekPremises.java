package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds a peek that a migration's program could not have had. A peek's event has the pattern only
 * as it is written, but an enum's order or a constructor also decides what that matches. A peek is
 * never made again, so such a migration is refused.
 */
public final class PeekPremises {
  private final Execution execution;
  private final MigrationQuestion question;
  private final List<Long> hashes = new ArrayList<>();
  private final Map<Class<?>, Long> hashesOfCode = new HashMap<>();
  private @Nullable String problem;

  public PeekPremises(Execution execution, MigrationQuestion question) {
    this.execution = execution;
    this.question = question;
  }

  /** Sees each event of a replay. */
  public void note(Branch branch, Event next) {
    var recorded = execution.journal().expected();
    if (next.getVerb() != Event.Verb.PEEK
        || !(branch.waitingFor instanceof Wait.Peeking peek)
        || recorded == null
        || recorded.getDigest() != peek.digest()) {
      return;
    }
    var old = question.getBaseline().getPeekPremisesList();
    int index = hashes.size();
    hashes.add(hashOf(peek));
    if (problem != null || (index < old.size() && old.get(index).equals(hashes.getLast()))) {
      return;
    }
    var seen = new Sighting(peek, next.getPeeked());
    // Any tuple that matches can serve a plain peek. All else says that some were absent.
    boolean showsAnAbsence = seen.stored().isEmpty() || peek.want().verb() != Want.Verb.READ;
    if (!seen.matches()) {
      problem =
          "A tuple that the workflow has peeked at on %s does not match the new code's pattern at %s."
              .formatted(peek.subject(), branch.location());
    } else if (showsAnAbsence && !question.getAllowRepeats()) {
      problem =
          ("With the new code the peek on %s at %s might have seen a tuple that it has not. Allow"
                  + " repeats if it may keep what it saw.")
              .formatted(peek.subject(), branch.location());
    }
  }

  public void addTo(MigrationBaseline.Builder baseline) {
    baseline.addAllPeekPremises(hashes);
  }

  /** Of the new program. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  private long hashOf(Wait.Peeking peek) {
    var record = peek.asked().pattern().channel().type();
    var fit = new RecordFit(peek.asMatch(), new MalformedTuples(), ByteString.EMPTY);
    long code =
        fit.filterOf(0) != null || record.isAnnotationPresent(SkipsMalformed.class)
            ? hashesOfCode.computeIfAbsent(record, it -> Keys.number(Program.hashOfCode(it)))
            : 0;
    return Keys.mix(Keys.hash(peek.want().pattern().toByteString()), code);
  }
}
