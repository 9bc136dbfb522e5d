package dev.fermata.core.rpc.validation;

import static dev.fermata.core.rpc.validation.Rules.checkWait;
import static dev.fermata.core.rpc.validation.Rules.require;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallClaim;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.HistoryCursor;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.tuple.Namespace;
import java.util.List;

/** Validates the messages between a home, its workers and the client services. */
final class HomeRules {
  /** A home checks the posts of one request by recursion. */
  private static final int MAX_POSTS = 64;

  private HomeRules() {}

  static void check(HomeRequest request, int shards) {
    switch (request.getKindCase()) {
      case APPEND -> check(request.getAppend(), shards);
      case INPUT -> {
        var input = request.getInput();
        require(!input.hasLease() || input.getAnswersCount() == 1, "a lease has one response");
        require(!input.getPosted() || input.getAnswersCount() <= MAX_POSTS, "it posts too many");
        checkAnswers(input.getAnswersList());
      }
      case CLAIM -> check(request.getClaim());
      case POLL -> {
        checkWait(request.getPoll().getWaitMillis());
        require(request.getPoll().getWanted() >= 0, "it polls for less than nothing");
      }
      case RECLAIM -> checkWait(request.getReclaim().getNewOwner().getLease().getMillis());
      case MIGRATE -> check(request.getMigrate());
      case AWAIT -> checkWait(request.getAwait().getWaitMillis());
      case LOAD -> {
        require(request.getLoad().getUntil() >= 0, "it loads less than nothing");
        check(request.getLoad().getCursor());
      }
      case START,
          CHILD,
          ANNOUNCE,
          CHILDREN_OF,
          LOOK_UP,
          HEARTBEAT,
          RESOLVE_CALLS,
          SEND,
          CANCEL,
          PAUSE,
          RESUME,
          KIND_NOT_SET -> {}
    }
  }

  static void check(InspectRequest request) {
    check(request.getExtract());
    if (request.getBrowse().hasNamespace()) {
      var _ = Namespace.named(request.getBrowse().getNamespace());
    }
    if (request.getCalls().hasNamespace()) {
      var _ = Namespace.named(request.getCalls().getNamespace());
    }
  }

  private static void check(CallClaim claim) {
    checkWait(claim.getWaitMillis());
    checkWait(claim.getLeaseMillis());
    require(claim.getLimit() > 0, "it claims nothing");
    require(claim.getCallsCount() == 0, "only a broker chooses a claim's calls");
  }

  private static void check(Extract extract) {
    require(extract.getMostEvents() >= 0, "it extracts less than nothing");
    check(extract.getCursor());
  }

  private static void check(HistoryCursor cursor) {
    require(
        cursor.getEvent() >= 0 && cursor.getAnswer() >= 0 && cursor.getCheckpointPiece() >= 0,
        "a page begins before its history");
  }

  static void check(Wake wake) {
    require(!wake.hasStart() || wake.getRevision() != 0, "a new workflow has no revision");
    checkAnswers(wake.getAnswersList());
  }

  private static void check(Append append, int shards) {
    require(!append.hasAttempt() && !append.hasAfter(), "only a home's leader names an attempt");
    require(append.getHeldCallsCount() == 0, "only a home's leader holds calls back");
    require(!(append.hasPaused() && append.hasEnding()), "it both pauses and ends");
    check(append.getProgress());
    for (var intent : append.getEnding().getCommitActions().getCallsList()) {
      require(intent.getKind() == Intent.Kind.KEYED, "an after-commit call is not keyed");
    }
    SpaceRules.checkClaims(append.getBlocked().getUntilList());
    SpaceRules.checkClaims(append.getBlocked().getClaimsList());
    append.getPartsList().forEach(part -> SpaceRules.check(part, shards));
    require(
        append.getPartsList().stream().map(Part::getShard).distinct().count()
            == append.getPartsCount(),
        "two parts are for one shard");
  }

  private static void check(Migrate migrate) {
    var verdict = migrate.getVerdict();
    require(!migrate.getProgram().isEmpty(), "it migrates to no program");
    require(verdict.getUntil() >= 0, "it keeps less than nothing of a journal");
    require(
        !verdict.hasCheckpoint() || verdict.getCheckpoint().getAt() == verdict.getUntil(),
        "a checkpoint is not at the end of its journal");
    int piece = verdict.getCheckpoint().getPiece();
    require(
        piece >= 0
            && piece < Math.max(1, verdict.getCheckpoint().getPieces())
            && verdict.getCheckpoint().getPieces() >= 0,
        "a piece of a checkpoint is misnumbered");
    for (var memo : verdict.getMemosList()) {
      require(memo.getKind() == Intent.Kind.MEMO, "a memo is of another kind");
    }
    for (var terms : verdict.getNewTermsList()) {
      var kind = terms.getKind();
      require(kind == Intent.Kind.ONCE || kind == Intent.Kind.KEYED, "terms are of no call");
    }
    checkIntents(verdict.getNewTermsList());
  }

  private static void check(Progress progress) {
    var segment = progress.getSegment();
    require(segment.getFrom() >= 0, "a segment begins before its journal");
    require(segment.getCount() == eventsIn(segment), "a segment miscounts its events");
    require(
        !progress.hasCheckpoint()
            || progress.getCheckpoint().getAt() == segment.getFrom() + segment.getCount(),
        "a checkpoint is not at the end of its segment");
    int piece = progress.getCheckpoint().getPiece();
    int pieces = progress.getCheckpoint().getPieces();
    require(
        pieces == 0 ? piece == 0 : piece >= 0 && piece < pieces && segment.getCount() == 0,
        "a piece of a checkpoint is misnumbered, or comes with events");
    require(progress.getMalformed().getCount() >= 0, "it passed over less than nothing");
    checkIntents(progress.getIntentsList());
  }

  private static int eventsIn(Segment segment) {
    try {
      return Events.parseFrom(segment.getEvents()).getEventsCount();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a segment cannot be read", e);
    }
  }

  private static void checkIntents(List<Intent> intents) {
    for (var intent : intents) {
      require(intent.getKind() != Intent.Kind.UNRECOGNIZED, "an intent is of an unknown kind");
      require(intent.getKind() != Intent.Kind.MESSAGE, "only a home records a message");
      require(!intent.getDetached(), "only a home detaches a call");
    }
  }

  private static void checkAnswers(List<Answer> answers) {
    for (var answer : answers) {
      require(answer.getKind() != Answer.Kind.UNRECOGNIZED, "an answer is of an unknown kind");
      boolean failure =
          answer.getKind() == Answer.Kind.FAILED || answer.getKind() == Answer.Kind.LOST;
      require(failure || !answer.hasAttempt(), "a failed attempt is no failure");
    }
  }
}
