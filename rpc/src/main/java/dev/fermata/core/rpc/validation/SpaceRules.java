package dev.fermata.core.rpc.validation;

import static dev.fermata.core.rpc.validation.Rules.checkShard;
import static dev.fermata.core.rpc.validation.Rules.checkWait;
import static dev.fermata.core.rpc.validation.Rules.require;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.AttemptRange;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.tuple.AttemptIds;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Member;
import dev.fermata.core.tuple.Patterns;
import java.util.HashSet;
import java.util.List;

/** Validates requests to a shard's space. */
final class SpaceRules {
  private static final ByteString NO_FIELDS = ByteString.copyFromUtf8("{}");

  private SpaceRules() {}

  static void check(SpaceRequest request, int shards) {
    switch (request.getKindCase()) {
      case FIND -> check(request.getFind().getPattern());
      case CHECK -> checkClaims(request.getCheck().getClaimsList());
      case READ -> check(request.getRead().getQuery().getPattern());
      case READ_CHANGES, LIST_TICKETS -> {}
      case TICKET -> check(request.getTicket());
      case LIST_CHANGED ->
          require(request.getListChanged().getAfter().getCommits() >= 0, "a cursor is negative");
      case AWAIT_CHANGE -> checkWait(request.getAwaitChange().getWaitMillis());
      case SUBSCRIBE -> {
        checkShard(request.getSubscribe().getHome(), shards);
        request.getSubscribe().getWatchesList().forEach(it -> checkClaims(it.getClaimsList()));
      }
      case AWAIT_FIRED -> checkShard(request.getAwaitFired().getHome(), shards);
      case TURN -> {
        check(request.getTurn().getPart(), shards);
        checkWait(request.getTurn().getWaitMillis());
      }
      case PREPARE -> check(request.getPrepare(), shards);
      case SETTLE -> {
        check(request.getSettle().getLowWater(), shards);
        for (var decision : request.getSettle().getDecisionsList()) {
          check(decision.getAttempt(), shards);
        }
        request.getSettle().getRangesList().forEach(range -> check(range, shards));
      }
      case KIND_NOT_SET -> {}
    }
  }

  private static void check(Prepare prepare, int shards) {
    check(prepare.getPart(), shards);
    check(prepare.getAttempt(), shards);
    if (prepare.getMembersCount() > 0) {
      checkMembers(prepare, shards);
    }
    require(
        !prepare.hasAfter()
            || (prepare.getMembersCount() == 0
                && prepare.getAfter().getHome() == prepare.getAttempt().getHome()
                && AttemptIds.ORDER.compare(prepare.getAfter(), prepare.getAttempt()) < 0),
        "a prepare cannot follow that attempt");
  }

  private static void checkMembers(Prepare prepare, int shards) {
    long deltas = 0;
    AttemptId before = null;
    for (var member : prepare.getMembersList()) {
      var attempt = member.getAttempt();
      check(attempt, shards);
      require(
          before == null
              ? attempt.equals(prepare.getAttempt())
              : attempt.getHome() == before.getHome()
                  && AttemptIds.ORDER.compare(before, attempt) < 0,
          "the members of a prepare are out of order");
      require(member.getDeltas() >= 0, "a member has a negative number of deltas");
      deltas += member.getDeltas();
      before = attempt;
    }
    var part = prepare.getPart();
    require(
        deltas == part.getDeltasCount()
            && deltas <= Member.MAX_COMBINED_DELTAS
            && part.getClaimsCount() == 0,
        "a part is not that of its members");
  }

  private static void check(TicketRequest ticket) {
    long millis = ticket.getMillis();
    require(millis >= 0 && millis <= Limits.MAX_RESERVATION.toMillis(), "a ticket lasts too long");
    var tuples = new HashSet<ByteString>();
    for (var row : ticket.getRowsList()) {
      require(row.getCount() > 0 && tuples.add(row.getTuple()), "a ticket has a needless row");
    }
  }

  private static void check(AttemptId attempt, int shards) {
    checkShard(attempt.getHome(), shards);
    require(attempt.getTerm() >= 0 && attempt.getCounter() >= 0, "an attempt is out of range");
  }

  private static void check(AttemptRange range, int shards) {
    check(range.getFirst(), shards);
    check(range.getLast(), shards);
    require(
        range.getFirst().getHome() == range.getLast().getHome()
            && AttemptIds.ORDER.compare(range.getFirst(), range.getLast()) <= 0,
        "a range of attempts is out of order");
  }

  static void check(Part part, int shards) {
    checkShard(part.getShard(), shards);
    checkClaims(part.getClaimsList());
    for (var delta : part.getDeltasList()) {
      checkTuple(delta.getTuple());
    }
  }

  static void checkClaims(List<Claim> claims) {
    for (var claim : claims) {
      check(claim.getPattern());
    }
  }

  private static void check(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      checkTuple(pattern.getExact());
      require(!pattern.hasUnlessHash(), "an exact pattern has a hash");
    }
    Patterns.checkConditions(pattern);
  }

  /**
   * Checks a tuple now, since a shard parses it only when a pattern needs that, perhaps years
   * later.
   */
  private static void checkTuple(ByteString tuple) {
    require(
        tuple.equals(NO_FIELDS) || JsonText.of(tuple).kind(JsonText.ROOT) == JsonText.Kind.OBJECT,
        "a tuple is not a JSON object");
  }
}
