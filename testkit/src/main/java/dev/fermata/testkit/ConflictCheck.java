package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks of a workflow that has ended: would it be in conflict, had a rival changed one of its
 * matches just before the end? Each such change gets a {@link Rehearsal}.
 */
final class ConflictCheck {
  /** A loop over a thousand tuples does nothing new after its first few. */
  private static final int MAX_CLAIMS_OF_A_NAME = 8;

  /** What a rival commits, and the words for it. */
  private record Rival(List<Delta> deltas, String text) {}

  private final Proposals proposals;
  private final Set<String> steadyChannels;

  ConflictCheck(Proposals proposals, Set<String> steadyChannels) {
    this.proposals = proposals;
    this.steadyChannels = steadyChannels;
  }

  /** Throws an {@link AssertionError} that names the change and the deeds that would be owed. */
  void check(Export export, Program program) {
    var status = export.getStatus();
    if (!status.getEnding().hasPosition() || program.isReadOnly(status.getType())) {
      return;
    }
    var space = proposals.spaceBefore(status.getEnding().getPosition());
    var tried = new HashMap<String, Integer>();
    for (var claim : Rehearsal.replayed(program, export.getHistory(), space).claims()) {
      var name = claim.getPattern().getChannel().getName();
      // A count claims its number too, and that claim brings its rivals.
      if (steadyChannels.contains(name)
          || claim.getPattern().hasUnlessHash()
          || tried.merge(name, 1, Integer::sum) > MAX_CLAIMS_OF_A_NAME) {
        continue;
      }
      for (var rival : rivals(claim, space)) {
        var conflict =
            Rehearsal.conflict(program, export.getHistory(), space, rival.deltas(), proposals);
        if (conflict.isPresent()) {
          throw new AssertionError(
              """
              %s would be paused as conflict, if just before its end somebody %s.
              %s
              If nobody can do that, name the channel in changingEachMatch."""
                  .formatted(
                      Namespace.localName(status.getWorkflow()), rival.text(), conflict.get()));
        }
      }
    }
  }

  private List<Rival> rivals(Claim claim, Tuples space) {
    var pattern = claim.getPattern();
    var place =
        Namespace.localName(pattern.getChannel().getName()) + "/" + pattern.getChannel().getKey();
    var rows = space.rows(pattern);
    var rivals = new ArrayList<Rival>();
    if (claim.getMin() > 0 && !rows.isEmpty()) {
      var first = rows.getFirst();
      var text = first.getTuple().toStringUtf8();
      var take = delta(pattern, first.getTuple(), -first.getCount());
      for (var other : others(pattern, first.getTuple())) {
        rivals.add(
            new Rival(
                List.of(take, delta(pattern, other, first.getCount())),
                "replaced %s on %s by %s".formatted(text, place, other.toStringUtf8())));
      }
      rivals.add(new Rival(List.of(take), "took %s from %s".formatted(text, place)));
    }
    if (claim.hasMax()) {
      long copies = claim.getMax() + 1 - space.count(pattern);
      candidates(pattern)
          .limit(2)
          .map(
              tuple ->
                  new Rival(
                      List.of(delta(pattern, tuple, copies)),
                      "put %s on %s".formatted(tuple.toStringUtf8(), place)))
          .forEach(rivals::add);
    }
    return rivals;
  }

  /** The test's own tuples come too, since only they can have another constant of an enum. */
  private List<ByteString> others(Pattern pattern, ByteString tuple) {
    var known =
        proposals.everPut(pattern.getChannel().getName()).stream()
            .filter(other -> !other.equals(tuple))
            .limit(2);
    return Stream.concat(Variants.of(tuple).stream(), known).distinct().toList();
  }

  /** Tuples that match, made from those of the test, so that they fit their record. */
  private Stream<ByteString> candidates(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      return Stream.of(pattern.getExact());
    }
    return proposals.everPut(pattern.getChannel().getName()).stream()
        .flatMap(tuple -> Stream.concat(Stream.of(tuple), Variants.of(tuple).stream()))
        .filter(Patterns.matcher(pattern))
        .distinct();
  }

  private static Delta delta(Pattern pattern, ByteString tuple, long change) {
    return Delta.newBuilder()
        .setChannel(pattern.getChannel())
        .setTuple(tuple)
        .setChange(change)
        .build();
  }
}
