package dev.fermata.examples.tidewell;

import static dev.fermata.examples.tidewell.Partners.REPORT;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Flow;
import dev.fermata.api.Retry;
import dev.fermata.examples.tidewell.Partners.Report;
import java.util.List;

/**
 * Two sides bid, and a chair takes whichever bid comes next. The digest depends on the order of all
 * the bids, so it shows whether a resumed purchase made the same choices.
 */
final class Negotiation {
  /** A side makes up to so many bids when it has the floor, so that bids never pile up. */
  private static final int BIDS_IN_A_TURN = 32;

  private record Bid(int side, int number) {}

  private record Floor(int bids) {}

  private Negotiation() {}

  /** Returns the digest. */
  static String hold(Flow flow, Request request) {
    var bids = flow.privateChannel(Bid.class);
    var floor = flow.privateChannel(Floor.class);
    var sides = flow.forkEach(List.of(1, 2), (branch, side) -> bid(branch, side, floor, bids));
    var digest = flow.fork(branch -> chair(branch, request, floor, bids)).join();
    sides.cancel();
    return digest;
  }

  private static Void bid(Flow flow, int side, Channel<Floor> floor, Channel<Bid> bids) {
    for (int number = 1; ; ) {
      for (int left = flow.take(floor).bids(); left > 0; left--) {
        flow.put(bids, new Bid(side, number++));
      }
    }
  }

  private static String chair(Flow flow, Request request, Channel<Floor> floor, Channel<Bid> bids) {
    long digest = 0;
    for (int round = 1, invited = 0; round <= request.rounds(); round++) {
      if (round > invited) {
        var turn = new Floor(1 + (int) flow.random(BIDS_IN_A_TURN));
        flow.put(floor, turn);
        invited += turn.bids();
      }
      var bid = flow.take(bids);
      digest = (Long.rotateLeft(digest, 17) + 2L * bid.number() + bid.side()) * 0x9e3779b97f4a7c15L;
      if (request.reportEvery() > 0 && round % request.reportEvery() == 0) {
        report(flow, new Report(flow.id(), round, Long.toHexString(digest)), request.retry());
      }
    }
    return Long.toHexString(digest);
  }

  /** With no timeout: one that ran out during an outage would skip a report without sending it. */
  private static void report(Flow flow, Report report, Retry retry) {
    try {
      flow.call(REPORT.retrying(retry), report);
    } catch (CallFailed e) {
      // The auditor only watches, and has no say in the purchase.
    }
  }
}
