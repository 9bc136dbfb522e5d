package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Fork;
import dev.fermata.api.Match;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.Want;

/** Lets a match wait for the end of a branch: a watched one leaves a tuple on a private channel. */
record BranchEnds(OwnChannels channels, Queues queues, Pasts pasts) {
  private static final String CHANNEL = "fermata.ended";
  private static final ByteString TUPLE = ByteString.copyFromUtf8("{}");

  static boolean isForAnEnd(Want want) {
    return !want.shared() && want.channel().getName().equals(CHANNEL);
  }

  static boolean isFor(Wait.Matching wait, Branch branch) {
    return wait.wants().stream().anyMatch(it -> it.channel().equals(channelOf(branch)));
  }

  Match.Want<Fork.Ended> watch(Branch branch) {
    branch.isWatched = true;
    if (branch.outcome != null) {
      ended(branch);
    }
    return new Channel<>(CHANNEL, channelOf(branch).getKey(), Fork.Ended.class, false).read();
  }

  /** A branch that has returned ends again if it is cancelled. */
  void ended(Branch watched) {
    var channel = channelOf(watched);
    if (!channels.holdsPrivately(channel)) {
      channels.put(watched.number(), channel, false, TUPLE, 1);
      pasts.changed(channel, watched);
      queues.signalPrivatePut(channel);
    }
  }

  private static ChannelId channelOf(Branch branch) {
    return ChannelId.newBuilder().setName(CHANNEL).setKey(String.valueOf(branch.number())).build();
  }
}
