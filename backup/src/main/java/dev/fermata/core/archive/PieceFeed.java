package dev.fermata.core.archive;

import static dev.fermata.core.tuple.SerialOrder.isBefore;

import com.google.protobuf.ByteString;
import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.backup.PieceSplitter;
import dev.fermata.core.backup.RestoreProgress;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Bookmark;
import dev.fermata.core.schema.Bookmark.Stage;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.LogSpan;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.ShardCut;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Turns one shard's part of an archive into the pieces of a backup. It goes by the progress that
 * the restored shard reports, so any process can go on where another has stopped, or beside it.
 * Every method blocks.
 */
public final class PieceFeed {
  /** No cache holds tickets, so each reads the store. */
  private static final int TICKETS_IN_A_PIECE = 32;

  /** A purge is a slice of long work too, but a quiet shard logs a small one every second. */
  private static final int PURGES_IN_A_PIECE = 4;

  /** Each piece costs a write on the standby, and a busy standby's archive has many small cuts. */
  private static final int CUTS_IN_A_STAGE = 64;

  final ReadAhead readAhead;
  private final ArchiveReader reader;
  private final int shard;
  private @Nullable Pieces pieces;

  PieceFeed(ArchiveReader reader, int shard) {
    this.reader = reader;
    this.shard = shard;
    this.readAhead = new ReadAhead(reader, shard);
  }

  /** Whether a shard has its last piece, and so can be led nowhere else. */
  public static boolean isClosed(Bookmark at) {
    return at.getStage() == Stage.TAIL && at.getComplete();
  }

  /** A piece that loads nothing, and is answered with the shard's progress. */
  public Piece probe() {
    var bookmark = Bookmark.getDefaultInstance();
    return Piece.newBuilder().setShard(shard).setNumber(-1).setBookmark(bookmark).build();
  }

  /**
   * The next piece on the way to a cut, or null if the shard is there.
   *
   * @param closing null to leave the shard able to follow further. Otherwise it gets the cut's
   *     tail, and this says which of its workflows pause
   */
  public @Nullable Piece next(LoadProgress progress, ArchiveCut goal, @Nullable Piece closing) {
    if (closing != null) {
      RestoreProgress.requireAgreement(progress, closing);
    }
    try {
      return nextOrDamage(progress, goal, closing);
    } catch (ObjectStore.Damaged e) {
      var at = progress.getBookmark();
      long neededUpTo = at.getComplete() ? at.getCut() + 1 : firstCutOf(at);
      if (at.getCut() > 0 && goal.getShards(shard).getImage().getFirstCut() > neededUpTo) {
        // The goal's own image needs nothing that old.
        return pieceOf(beginning(Stage.IMAGE, goal, progress), progress, closing);
      }
      if (closing != null || reader.latest().getOldest() <= goal.getOldest()) {
        throw e;
      }
      return null; // The retention has overtaken this goal, and a later one leads the standby on.
    }
  }

  @Nullable Piece nextOrDamage(LoadProgress progress, ArchiveCut goal, @Nullable Piece closing) {
    var stage = nextStage(progress, goal, closing != null);
    return stage == null ? null : pieceOf(stage, progress, closing);
  }

  private static Bookmark beginning(Stage stage, ArchiveCut cut, LoadProgress progress) {
    return Bookmark.newBuilder()
        .setStage(stage)
        .setCut(cut.getNumber())
        .setPosition(Archive.positionOf(cut))
        .setFirstPiece(progress.getPieces())
        .setMaxCommands(FrozenShard.PIECE_COMMANDS)
        .build();
  }

  private Piece pieceOf(Bookmark stage, LoadProgress progress, @Nullable Piece closing) {
    if (pieces == null || !pieces.stage.equals(stage) || pieces.number > progress.getPieces()) {
      pieces = new Pieces(stage);
    }
    var piece = pieces.next();
    while (piece.getNumber() < progress.getPieces()) {
      piece = pieces.next();
    }
    if (closing != null && piece.getLast()) {
      piece.mergeFrom(closing);
    }
    return piece.setShard(shard).setFollows(progress.getBookmark()).build();
  }

  private @Nullable Bookmark nextStage(LoadProgress progress, ArchiveCut goal, boolean closes) {
    var at = progress.getBookmark();
    boolean inTail = at.getStage() == Stage.TAIL;
    boolean beyond = at.hasPosition() && isBefore(Archive.positionOf(goal), at.getPosition());
    if (isClosed(at) || (!closes && (inTail || beyond || progress.getBeingClosed()))) {
      return null;
    }
    if (!leadsTo(at, goal) || (inTail && at.getCut() < goal.getNumber())) {
      return beginning(Stage.IMAGE, goal, progress);
    }
    if (!at.getComplete()) {
      return at;
    }
    if (at.getCut() == goal.getNumber()) {
      return closes ? beginning(Stage.TAIL, goal, progress) : null;
    }
    readAhead.moveTo(at.getCut() + 1, goal.getNumber());
    if (partOf(at.getCut() + 1).getRestarted()) {
      return beginning(Stage.IMAGE, goal, progress);
    }
    long last = at.getCut() + 1;
    long limit = Math.min(goal.getNumber(), at.getCut() + CUTS_IN_A_STAGE);
    while (last < limit && joinsTheStage(last + 1, goal)) {
      last++;
    }
    return beginning(Stage.LOG, reader.cut(last), progress).toBuilder()
        .setAfterCut(at.getCut())
        .build();
  }

  /** Only a cut with no object of its own does, so that damage stops a stage at its first cut. */
  private boolean joinsTheStage(long cut, ArchiveCut goal) {
    try {
      readAhead.moveTo(cut, goal.getNumber());
      var part = partOf(cut);
      return !part.getRestarted()
          && part.getSpansList().stream().allMatch(it -> it.getObject().isEmpty());
    } catch (ObjectStore.Damaged _) {
      return false; // The next stage begins there, and meets that.
    }
  }

  private static long firstCutOf(Bookmark stage) {
    return stage.getAfterCut() == 0 ? stage.getCut() : stage.getAfterCut() + 1;
  }

  /**
   * Whether a bookmark is of a cut that this very archive keeps, and that is not after the goal.
   */
  private boolean leadsTo(Bookmark at, ArchiveCut goal) {
    return at.getCut() >= goal.getOldest()
        && at.getCut() <= goal.getNumber()
        && at.getPosition().equals(Archive.positionOf(reader.cut(at.getCut())));
  }

  private ShardCut partOf(long cut) {
    return reader.cut(cut).getShards(shard);
  }

  /** The pieces of one stage. It reads one object at a time. */
  private final class Pieces {
    final Bookmark stage;
    long number;
    private final ShardCut part;
    private final Queue<Piece> ready = new ArrayDeque<>();
    private final Queue<LogSpan> spans = new ArrayDeque<>();
    private final Queue<ByteString> commands = new ArrayDeque<>();
    private long nextImagePiece;
    private long nextCut;

    /** The last entry of the log that has been read. */
    private long index;

    Pieces(Bookmark stage) {
      this.stage = stage;
      number = stage.getFirstPiece();
      part = partOf(stage.getCut());
      nextImagePiece = part.getImage().getPieces();
      if (stage.getStage() == Stage.TAIL) {
        nextCut = stage.getCut() + 1;
        index = part.getIndex();
        commands.addAll(reader.open(part.getSpansList().getLast()).getTailList());
      } else if (stage.getStage() == Stage.LOG) {
        nextCut = firstCutOf(stage);
        index = partOf(nextCut - 1).getIndex();
      } else {
        nextImagePiece = 0;
        nextCut = part.getImage().getFirstCut();
        index = part.getImage().getIndex();
        if (number > 0) {
          ready.add(Piece.newBuilder().setClear(true).build());
        }
      }
    }

    Piece.Builder next() {
      if (ready.isEmpty() && nextImagePiece < part.getImage().getPieces()) {
        readAhead.moveTo(part.getImage(), nextImagePiece);
        ready.addAll(new PieceSplitter().split(reader.piece(part.getImage(), nextImagePiece++)));
      }
      if (!ready.isEmpty()) {
        return ready.remove().toBuilder().setNumber(number++).setBookmark(stage);
      }
      var piece = Piece.newBuilder().setNumber(number++);
      int tickets = 0;
      int purges = 0;
      for (long bytes = 0; bytes < FrozenShard.PIECE_BYTES && hasCommands(); ) {
        var command = commands.remove();
        bytes += command.size();
        piece.addCommands(command);
        var parsed = Stored.parse(Command.parser(), command.toByteArray());
        if (isSliceOfLongWork(parsed)
            || piece.getCommandsCount() == stage.getMaxCommands()
            || (parsed.getHome().hasPurge() && ++purges == PURGES_IN_A_PIECE)
            || (parsed.getSpace().hasTicket() && ++tickets == TICKETS_IN_A_PIECE)) {
          break;
        }
      }
      boolean complete = !hasCommands();
      piece.setLast(complete && stage.getStage() == Stage.TAIL);
      return piece.setBookmark(stage.toBuilder().setComplete(complete));
    }

    /** A piece is applied without a break, so it must not join what the log has kept apart. */
    private static boolean isSliceOfLongWork(Command command) {
      var space = command.getSpace();
      return space.hasExtendIndex()
          || space.hasApplyPuts()
          || space.hasExpireTickets()
          || command.getSplit().hasSweep();
    }

    private boolean hasCommands() {
      while (commands.isEmpty() && (!spans.isEmpty() || nextCut <= stage.getCut())) {
        if (spans.isEmpty()) {
          readAhead.moveTo(nextCut, stage.getCut());
          spans.addAll(partOf(nextCut++).getSpansList());
        } else {
          take(reader.open(spans.remove()));
        }
      }
      if (commands.isEmpty() && index != part.getIndex()) {
        throw gap();
      }
      return !commands.isEmpty();
    }

    private void take(LogSpan span) {
      if (span.getAfter() > index) {
        throw gap();
      }
      for (; index < span.getAfter() + span.getEntriesCount(); index++) {
        commands.addAll(span.getEntries((int) (index - span.getAfter())).getCommandsList());
      }
    }

    private ObjectStore.Damaged gap() {
      return Archive.damage("the log of shard %d lacks entry %d".formatted(shard, index + 1));
    }
  }
}
