package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Export;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.TracedReplay;
import dev.fermata.testkit.Rehearsal.Harm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks of a workflow that has ended: would it be paused, or expire late, had a rival changed one of
 * its matches just before the end, or in the middle of its run? Each such change gets a {@link
 * Rehearsal}.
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

  /** Throws an {@link AssertionError} that names the change and what it would do. */
  void check(Export export, Program program) {
    var status = export.getStatus();
    if (!status.getEnding().hasPosition() || program.isReadOnly(status.getType())) {
      return;
    }
    var moments = proposals.momentsOf(status.getWorkflow());
    var whole = moments.atTheEnd(export.getHistory());
    var space = proposals.spaceBefore(status.getEnding().getPosition());
    check(new Rehearsal.Scene(program, whole, status.getEnding(), whole, space, proposals));
    for (var history : moments.inTheMiddle(whole)) {
      check(new Rehearsal.Scene(program, whole, status.getEnding(), history, space, proposals));
    }
  }

  private void check(Rehearsal.Scene scene) {
    var claims = claimsToBreak(scene);
    for (var claim : claims) {
      boolean mayBeLate = scene.isTheEnd() && !takesFrom(claim.getPattern().getChannel(), scene);
      var rewrites = rewrites(claims, claim, scene.space());
      for (var rival : rivals(claim, scene.space())) {
        refuse(scene, rival, mayBeLate);
        if (!rewrites.isEmpty()) {
          var deltas = Stream.concat(rival.deltas().stream(), rewrites.stream()).toList();
          var text = rival.text() + ", and others rewrote the other tuples that it matches";
          refuse(scene, new Rival(deltas, text), mayBeLate);
        }
      }
    }
  }

  private List<Claim> claimsToBreak(Rehearsal.Scene scene) {
    var claims = new ArrayList<Claim>();
    var tried = new HashMap<String, Integer>();
    for (var claim : scene.replayed().claims()) {
      var name = claim.getPattern().getChannel().getName();
      // A count claims its number too, and that claim brings its rivals.
      if (!steadyChannels.contains(name)
          && !claim.getPattern().hasUnlessHash()
          && tried.merge(name, 1, Integer::sum) <= MAX_CLAIMS_OF_A_NAME) {
        claims.add(claim);
      }
    }
    return claims;
  }

  private static void refuse(Rehearsal.Scene scene, Rival rival, boolean mayBeLate) {
    var id = Namespace.localName(scene.whole().getStart().getWorkflow());
    switch (Rehearsal.harmOf(scene, rival.deltas(), mayBeLate).orElse(null)) {
      case null -> {}
      case Harm.Paused(var detail) -> {
        var when = scene.isTheEnd() ? "just before its end" : "at " + scene.replayed().location();
        throw new AssertionError(
            """
            %s would be paused as conflict, if %s somebody %s.
            %s
            If nobody can do that, name the channel in changingEachMatch."""
                .formatted(id, when, rival.text(), detail));
      }
      case Harm.Late(var by, var where) ->
          throw new AssertionError(
              """
              %s would expire %s late, if just before its end somebody %s.
              %s: No reply has come, so this wait would start again, since a timer is never early.
              To keep its time, peek at that channel, or fix the deadline before the read. If a \
              change there is meant to restart the wait, name the channel in changingEachMatch."""
                  .formatted(id, by, rival.text(), where));
    }
  }

  /** Takes the tuples on the other channels and puts them back, which makes them new to a rerun. */
  private static List<Delta> rewrites(List<Claim> claims, Claim broken, Tuples space) {
    var deltas = new ArrayList<Delta>();
    for (var claim : claims) {
      var pattern = claim.getPattern();
      var rows = space.rows(pattern);
      if (claim.getMin() > 0
          && !rows.isEmpty()
          && !pattern.getChannel().equals(broken.getPattern().getChannel())) {
        deltas.add(delta(pattern, rows.getFirst().getTuple(), -rows.getFirst().getCount()));
        deltas.add(delta(pattern, rows.getFirst().getTuple(), rows.getFirst().getCount()));
      }
    }
    return deltas;
  }

  /** One that has lost what it took must begin again, and a peek is no cure for that. */
  private static boolean takesFrom(ChannelId channel, Rehearsal.Scene scene) {
    return TracedReplay.of(scene.program(), scene.whole(), 0).staged().stream()
        .anyMatch(delta -> delta.getChannel().equals(channel) && delta.getChange() < 0);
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
