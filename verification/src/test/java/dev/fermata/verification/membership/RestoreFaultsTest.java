package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Seal;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.known.Assumption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of one shard that are interrupted, repeated or made one after another. */
class RestoreFaultsTest {
  private record Backup(Manifest manifest, List<Piece> pieces) {}

  private static final List<Query> NOTES =
      List.of(
          Query.newBuilder()
              .setPattern(Patterns.any(ChannelId.newBuilder().setName("notes").build()))
              .setEveryKey(true)
              .build());

  private Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private long seed = 1;

  /** It then builds its state machine on the saved state, as a follower does when it is elected. */
  @Test
  void aNodeMayRestartBetweenAnyTwoEntries() {
    nap(1_000);
    note("a");
    note("b");
    fleet.scheduler.runFor(2_000); // They count as finished once their commits are settled.
    var backup = backUp();
    found(backup, 1);
    long number = 0;
    for (var whole : backup.pieces) {
      for (var piece : withOneEntryEach(whole)) {
        step(BackupRequest.newBuilder().setLoad(piece.toBuilder().setNumber(number++)));
        fleet.scheduler.runFor(40_000); // The state is saved and flushed.
        fleet.kill("n1");
        fleet.start("n1");
      }
    }
    finish(backup);

    assertThat(done(read(100, null)).results().getFirst()).hasSize(2);
    assertThat(fleet.overview().shards().getFirst().census().getRunning()).isOne();
  }

  @Test
  void aClusterDoesNotOpenBeforeItsShardsAreLoaded() {
    note("a");
    var backup = backUp();
    found(backup, 3);
    step(BackupRequest.newBuilder().setLoad(backup.pieces.getFirst()));

    assertRefused(ask(BackupRequest.newBuilder().setFinish(backup.manifest)), Why.CONFLICT);
    assertThat(fleet.view().getRestoring()).isTrue();
  }

  @Test
  void aSecondRestoreSaysThatItLoadsNothing() {
    var backup = backUp();
    restore(backup);

    var again = ask(BackupRequest.newBuilder().setLoad(backup.pieces.getFirst()));
    assertRefused(again, Why.CONFLICT);
    assertThat(again.toString()).contains("already");
    finish(backup); // The answer to this step may have been lost.
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersStandStillUntilTheRestoreIsOver(boolean leaderDiesAtTheEnd) {
    nap(40);
    var backup = backUp();
    found(backup, 3);
    load(backup);
    fleet.scheduler.runFor(60_000);
    var leader = leader();
    finish(backup);
    if (leaderDiesAtTheEnd) {
      fleet.kill(leader);
    }

    fleet.scheduler.runFor(35_000);
    assertThat(napHasEnded()).isFalse();
    fleet.scheduler.runFor(10_000);
    assertThat(napHasEnded()).isTrue();
  }

  @Test
  void aReplacedJarOutlivesTheCollectorsOfBothClustersWhileAWorkflowNeedsIt() {
    nap(400);
    var newer = Program.pack(List.of(NewNapper.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin("n1").deploy(newer, Map.of(), then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
    fleet.scheduler.runFor(150_000);
    assertThat(fleet.view().getProgramsClosedIn()).isPositive();
    restore(backUp());
    fleet.scheduler.runFor(150_000);
    assertThat(fleet.view().getProgramsClosedIn()).isPositive();
    assertThat(napHasEnded()).isFalse();

    // No node may have the program in its cache.
    fleet.machines.keySet().forEach(fleet::kill);
    fleet.machines.keySet().forEach(fleet::start);
    fleet.scheduler.runFor(150_000);
    assertThat(napHasEnded()).isTrue();
  }

  /** The removal is in the log's tail, but the stamp that made it harmless is in no backup. */
  @Test
  void aLateRemovalDuringABackupSparesTheJarInTheCopyToo() {
    nap(40);
    var removal =
        ProgramRequest.newBuilder().setRemove(fleet.view().getTypesOrThrow("nap")).setVersion(1);
    var request = Request.newBuilder().setProgram(removal).build();
    var router = fleet.node("n1").lane(0).router();
    restore(
        backUp(() -> fleet.<Response>await(then -> router.ask(Groups.ofShard(0), request, then))));

    fleet.scheduler.runFor(60_000);
    assertThat(napHasEnded()).isTrue();
  }

  @Test
  void aCursorDoesNotCrossARestore() {
    note("a");
    note("b");
    var backup = backUp();
    note("lost");
    var cursor = done(read(1, null)).next();
    restore(backup);

    assertRefused(read(1, cursor), Why.GONE);
    var own = done(read(1, null)).next();
    assertThat(done(read(1, own)).results().getFirst()).hasSize(1);
  }

  /** Whichever of the copies has the higher positions, and also after a further restore. */
  @Test
  void noCopyOfABackupAcceptsThePositionsOfAnother() {
    var monday = backUp();
    var lost = new ArrayList<>(List.of(note("tuesday")));
    for (int copy = 0; copy < 6; copy++) {
      restore(monday);
      lost.forEach(position -> assertRefused(changesAfter(position), Why.GONE));
      var kept = note("kept");
      var latest = backUp();
      lost.add(note("lost"));

      restore(latest);
      lost.forEach(position -> assertRefused(changesAfter(position), Why.GONE));
      lost.add(note("later"));
      assertThat(done(changesAfter(kept)).commits()).hasSize(1);
      lost.add(kept);
    }
  }

  @Test
  void aPositionOutlastsSeveralRestoresInARow() {
    var first = note("first");
    var lost = new ArrayList<Position>();
    for (int restores = 1; restores <= 3; restores++) {
      var backup = backUp();
      lost.add(note("lost"));
      restore(backup);
      note("kept " + restores);

      assertThat(done(changesAfter(first)).commits()).hasSize(restores);
      lost.forEach(position -> assertRefused(changesAfter(position), Why.GONE));
    }
  }

  /** Nothing is restored: each cluster is lost, and an empty one takes its place. */
  @Test
  void aClusterThatIsFoundedAnewAcceptsNoPositionOrCursorOfTheOneBefore() {
    for (int loss = 0; loss < 4; loss++) {
      var lost = note("lost");
      note("lost too");
      var cursor = done(read(1, null)).next();

      fleet = Fleet.founded(++seed, 3, 1, 3);
      List.of("a", "b", "c", "d").forEach(this::note);

      assertThat(changesAfter(lost)).isInstanceOf(Outcome.Refused.class);
      assertThat(read(1, cursor)).isInstanceOf(Outcome.Refused.class);
      assertThat(done(changesAfter(Position.getDefaultInstance())).commits()).hasSize(4);
    }
  }

  @Test
  void theFeedCanBeReadFromItsBeginningAfterRestores() {
    for (var key : List.of("a", "b")) {
      note(key);
      restore(backUp());
    }
    assertThat(done(changesAfter(Position.getDefaultInstance())).commits()).hasSize(2);
  }

  /** The same seed gives both copies the same random numbers. */
  @Test
  @Assumption(
      that = "Two restores draw different offsets",
      failsWith = "a position of the other copy")
  void twoCopiesThatDrawTheSameOffsetRefuseEachOthersPositions() {
    var backup = backUp();
    restore(backup);
    var lost = note("lost");
    seed--;
    restore(backup);
    List.of("a", "b").forEach(this::note);

    assertThat(changesAfter(lost))
        .as("a position of the other copy")
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  @Assumption(that = "A report may run again", failsWith = "it has ended in the copy")
  void aReadOnlyWorkflowThatIsOrderedBelowABackupHasEndedInIt() {
    var jar = Program.pack(List.of(Tally.class));
    this.<Admin.Deployed>expect(then -> admin().deploy(jar, Map.of(), then));
    var input = ByteString.copyFromUtf8("{}");
    this.<Status>expect(then -> clients().start("tally", "tally", input, "", then));
    fleet.scheduler.runFor(1_000);
    var backup = backUp();
    fleet.scheduler.runFor(61_000);
    var ending = this.<Status>expect(then -> clients().status("tally", 0, then)).getEnding();
    assertThat(ending.getCommitted()).isTrue();

    restore(backup);

    if (SerialOrder.isBefore(ending.getPosition(), backup.manifest.getOrigin().getPosition())) {
      Status restored = expect(then -> clients().status("tally", 0, then));
      assertThat(restored.hasEnding()).as("it has ended in the copy").isTrue();
    }
  }

  @Test
  void positionsOutlastElectionsAndARestore() {
    restore(backUp());
    var first = note("first");
    for (var node : List.of("n1", "n2", "n3")) {
      fleet.kill(node);
      fleet.scheduler.runFor(3_000);
      fleet.start(node);
      fleet.awaitRest();
    }
    note("second");
    var page = done(changesAfter(first));
    assertThat(page.commits()).hasSize(1);

    restore(backUp());
    assertThat(done(changesAfter(first)).commits()).hasSize(1);
    assertThat(done(changesAfter(page.next())).commits()).isEmpty();
  }

  private static List<Piece> withOneEntryEach(Piece whole) {
    return whole.getEntriesCount() == 0
        ? List.of(whole)
        : whole.getEntriesList().stream()
            .map(entry -> whole.toBuilder().clearEntries().addEntries(entry).build())
            .toList();
  }

  private String leader() {
    return Objects.requireNonNull(fleet.overview().shards().getFirst().leader());
  }

  private void nap(int seconds) {
    var jar = Program.pack(List.of(Napper.class));
    this.<Admin.Deployed>expect(then -> admin().deploy(jar, Map.of(), then));
    var input = ByteString.copyFromUtf8("{\"seconds\":" + seconds + "}");
    this.<Status>expect(then -> clients().start("nap", "nap", input, "", then));
    fleet.scheduler.runFor(1_000);
  }

  private boolean napHasEnded() {
    return this.<Status>expect(then -> clients().status("nap", 0, then)).hasEnding();
  }

  private Position note(String key) {
    var put = "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(key);
    Status status = expect(then -> clients().transact(key, ByteString.copyFromUtf8(put), then));
    return status.getEnding().getPosition();
  }

  private Outcome<Snapshots.Reading> read(int limit, @Nullable String after) {
    return fleet.await(then -> clients().read(NOTES, limit, after, then));
  }

  private Outcome<ChangeFeed.Page> changesAfter(Position position) {
    var request = new ChangeFeed.Request("notes", position, 100, 0);
    return fleet.await(then -> clients().changes(request, then));
  }

  private Backup backUp() {
    return backUp(() -> {});
  }

  private Backup backUp(Runnable afterTheImage) {
    var image = step(BackupRequest.newBuilder().setOpen(1));
    afterTheImage.run();
    var manifest = step(BackupRequest.newBuilder().setDescribe(true)).getManifest();
    var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition());
    step(BackupRequest.newBuilder().setSeal(seal.setImage(image.getImage())));
    var pieces = new ArrayList<Piece>();
    do {
      var fetch = Fetch.newBuilder().setImage(image.getImage()).setNumber(pieces.size());
      pieces.add(
          step(BackupRequest.newBuilder().setNode(image.getNode()).setFetch(fetch)).getPiece());
    } while (!pieces.getLast().getLast());
    return new Backup(manifest, pieces);
  }

  private void restore(Backup backup) {
    found(backup, 3);
    load(backup);
    finish(backup);
  }

  private void found(Backup backup, int nodes) {
    fleet = new Fleet(++seed, nodes);
    var peers = Fleet.peers(fleet.machines.keySet().toArray(String[]::new));
    this.<String>expect(
        then -> admin().bootstrap(peers, 1, nodes, backup.manifest.getOrigin(), then));
    fleet.awaitRest();
  }

  private void load(Backup backup) {
    backup.pieces.forEach(piece -> step(BackupRequest.newBuilder().setLoad(piece)));
  }

  private void finish(Backup backup) {
    step(BackupRequest.newBuilder().setFinish(backup.manifest));
  }

  private BackupResponse step(BackupRequest.Builder step) {
    return done(ask(step));
  }

  private Outcome<BackupResponse> ask(BackupRequest.Builder step) {
    return fleet.await(then -> admin().backup(step.build(), then));
  }

  private Admin admin() {
    return fleet.admin(fleet.witness());
  }

  private ClientService clients() {
    return fleet.node(fleet.witness()).lane(0).clientService();
  }

  private <T> T expect(Consumer<Consumer<Outcome<T>>> request) {
    return done(fleet.await(request));
  }

  private static <T> T done(Outcome<T> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }

  private static void assertRefused(Outcome<?> outcome, Why why) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.why()).isEqualTo(why));
  }
}
