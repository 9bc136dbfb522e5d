package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import org.junit.jupiter.api.Test;

class RenewalsTest {
  private final ConversationState.Builder state = ConversationState.newBuilder();

  @Test
  void aWorkflowThatWasNeverCutHasNoneHoweverOftenItIsLoaded() {
    new Renewals(state, false).noteBlocked(matchOn(1));

    assertThat(new Renewals(state, true).of(matchOn(1))).isZero();
  }

  @Test
  void whatAnEarlierReleaseHasRunIsRenewedOnceOnEveryChannel() {
    assertThat(new Renewals(state, true).of(matchOn(1))).isOne();
    assertThat(new Renewals(state, true).of(matchOn(2))).isOne();
  }

  @Test
  void aChannelKeepsItsNumberWhenManyOthersAreRenewed() {
    var renewals = new Renewals(state, false);
    for (int cut = 1; cut <= 20; cut++) {
      renewals.noteCut(RetryTerms.newBuilder().addFalseChannels(channel(cut)).build());
    }

    for (int cut = 1; cut <= 20; cut++) {
      assertThat(renewals.of(matchOn(cut))).isGreaterThanOrEqualTo(cut);
    }
    assertThat(state.getRenewalsCount()).isLessThan(20);
  }

  private static Wait.Matching matchOn(int key) {
    var want = new Want(1, Want.Verb.TAKE, Patterns.any(channel(key)), true, 1);
    return new Wait.Matching(List.of(want), List.of(), Wait.Form.TUPLE, true, null);
  }

  private static ChannelId channel(int key) {
    return ChannelId.newBuilder().setName("stock").setKey(Integer.toString(key)).build();
  }
}
