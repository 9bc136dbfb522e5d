package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries each branch's {@link Past} along every edge by which one thing can influence another:
 * matches, answers, forks, joins, cancellations, and the workflow's own changes to channels.
 */
final class Pasts {
  /** The pasts of all who have changed a channel in this run. */
  record OfChannel(ChannelId channel, Past past) {}

  private final KnownCalls calls;
  private final Map<ChannelId, Past> channels = new LinkedHashMap<>(0);

  Pasts(KnownCalls calls) {
    this.calls = calls;
  }

  /** The branch has heard from another, by joining it or by being cancelled. */
  void heard(Branch branch, Branch from) {
    branch.past = merged(branch.past, from.past);
  }

  void answered(Branch branch, Intent call, Answer answer) {
    var key = call.getCall();
    long outcome = Keys.mix(answer.getKindValue(), answer.getTimeoutMillis());
    if (call.getQuestion()) {
      // It may have been forgotten, and asked anew under the same key.
      outcome = Keys.mix(outcome + answer.getStatus(), Keys.hash(answer.getBody()));
      for (var header : answer.getHeadersList()) {
        outcome = Keys.mix(outcome, Keys.hash(header.toByteString()));
      }
    }
    if (call.getKind() != Intent.Kind.TIMER) {
      branch.lastCall = Keys.number(key);
    }
    var deed = Ledger.isDeed(call) && KnownCalls.isResponse(answer) ? key : ByteString.EMPTY;
    branch.past = merged(branch.past, new Past(Keys.mix(Keys.number(key), outcome), deed));
  }

  /** Counts what the program is given, and not the evidence that a finding holds beside it. */
  void matched(Branch branch, Wait.Matching matching, Finding finding) {
    long result = Keys.mix(finding.getAlternative(), finding.getCount());
    boolean givesTuples =
        matching.form() != Wait.Form.COUNT && matching.form() != Wait.Form.WHETHER;
    for (var pick : givesTuples ? finding.getPicksList() : List.<SeenCopies>of()) {
      long tuple = Keys.hash(pick.getTuple());
      result = Keys.mix(Keys.mix(result + pick.getWant(), tuple), pick.getCopies());
    }
    branch.past = branch.past.with(result);
    for (var want : matching.wants()) {
      var others = channels.get(want.channel());
      if (others != null) {
        branch.past = merged(branch.past, others);
      }
    }
    for (var pick : finding.getPicksList()) {
      var want = matching.wants().get(pick.getWant());
      if (want.takes()) {
        changed(want.channel(), branch);
      }
    }
  }

  void changed(ChannelId channel, Branch by) {
    if (by.isAlone()) {
      return; // It is the only branch, so all later ones inherit its past.
    }
    var before = channels.getOrDefault(channel, Past.NONE);
    // A sum, since the order in which branches reached the channel shows in the match's result.
    var latestDeed = calls.later(before.latestDeed(), by.past.latestDeed());
    channels.put(channel, new Past(before.hash() + Keys.mix(by.path, by.past.hash()), latestDeed));
  }

  /** An empty private channel passes nothing on, and a loop may make any number of them. */
  void emptied(ChannelId channel) {
    channels.remove(channel);
  }

  List<OfChannel> save() {
    return channels.entrySet().stream()
        .map(it -> new OfChannel(it.getKey(), it.getValue()))
        .toList();
  }

  void restore(List<OfChannel> saved) {
    saved.forEach(it -> channels.put(it.channel(), it.past()));
  }

  private Past merged(Past own, Past other) {
    return new Past(
        Keys.mix(own.hash(), other.hash()), calls.later(own.latestDeed(), other.latestDeed()));
  }
}
