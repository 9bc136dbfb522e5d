package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.FirstLetters;
import dev.fermata.verification.simulation.programs.Letters;
import dev.fermata.verification.simulation.programs.Letters.Letter;
import dev.fermata.verification.simulation.programs.SecondLetters;
import dev.fermata.verification.simulation.programs.ThirdLetters;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Ramps two later editions of {@link Letters} and migrates workflows to them, while those are
 * rewound. It has random numbers of its own, so it leaves the seeds in which it has no part as they
 * are.
 */
public final class PatchLoad {
  private static final double SHARE_OF_RUNS = 0.25;
  private static final int WORKFLOWS = 8;
  private static final int POSTAGES = 3;
  private static final int POLL_MILLIS = 500;
  private static final List<ByteString> EDITIONS =
      List.of(
          Program.pack(List.of(FirstLetters.class)),
          Program.pack(List.of(SecondLetters.class)),
          Program.pack(List.of(ThirdLetters.class)));

  /** What the outside knows of one workflow. */
  private static final class Writer {
    final Map<String, String> texts = new TreeMap<>();

    /** The edition that it is known to have begun on, or 0. */
    int firstEdition;

    /** The latest edition that it is known to have been migrated to. */
    int edition = 1;

    boolean mayBeMigrated;
    final List<Letter> sinceRestore = new ArrayList<>();

    /** By place, that edition when its letter first came. */
    final Map<String, Integer> editions = new HashMap<>();
  }

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final boolean takesPart;
  private final Namespace namespace;
  private final Map<String, Writer> writers = new TreeMap<>();
  private boolean isRestored;

  /** The edition that every new workflow must get, or 0 while that is left to chance. */
  private int certainEdition;

  private int ramps;

  public PatchLoad(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.clients = clients;
    random = new SeededRandom(new Random(new Random(~world.seed).nextLong()));
    takesPart = fleet.shape.theme() != ClusterShape.Theme.PURGING && random.chance(SHARE_OF_RUNS);
    namespace = random.chance(0.5) ? Namespace.DEFAULT : Namespace.named("letters");
    services.add(namespace.stored(Letters.SERVICE), this::serve);
  }

  public void open() {
    if (takesPart) {
      deploy(1, OptionalInt.empty(), () -> ramp(2, () -> {}));
      changePostage(0, () -> {});
    }
  }

  public void useWithin(int millis) {
    if (!takesPart) {
      return;
    }
    for (int i = 0; i < WORKFLOWS; i++) {
      var id = namespace.stored("letters-" + i);
      var order = new Letters.Order(random.between(1, 6), (int) random.scale(20, 800));
      clients.later(id, random.between(0, millis / 2), () -> start(id, order));
    }
    Runnable third = () -> ramp(3, () -> migrate(3, () -> {}));
    Runnable later = () -> clients.later("a ramp", random.between(0, millis / 3), third);
    clients.later("a migration", random.between(0, millis / 2), () -> migrate(2, later));
    raisePostage(1, millis);
  }

  public void beforeRestore() {
    isRestored = true;
  }

  /** Every backup follows the first ramp. */
  public void closeAt(Clients restored) {
    if (!takesPart) {
      return;
    }
    writers.forEach((id, writer) -> followAfterRestore(restored, id, writer));
    restored.<Boolean>expectSuccess(
        "the ramp",
        (lane, then) -> {
          var view = lane.router().view();
          var type = namespace.stored(Letters.TYPE);
          then.accept(
              view.containsTypes(type)
                  ? new Outcome.Done<>(view.containsRamps(type))
                  : new Outcome.Unknown<>("It has no view yet."));
        },
        hasRamp -> require(hasRamp, "the restore has lost its ramp"));
  }

  /**
   * The old cluster may have sent other words after its backup, so a workflow that goes on is
   * judged by what the restored one sends.
   */
  private void followAfterRestore(Clients restored, String id, Writer writer) {
    restored.<Status>retryUntilKnown(
        id,
        (lane, then) -> lane.clientService().status(id, POLL_MILLIS, then),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Status>(var status))) {
            return; // It was started after the backup.
          } else if (!status.hasEnding()) {
            resumeIfPaused(restored, status);
            restored.later(id, 1, () -> followAfterRestore(restored, id, writer));
            return;
          }
          require(status.getEnding().getCommitted(), id + " ended as " + status.getEnding());
          var sent = Json.parse(status.getEnding().getResult().toStringUtf8(), Letters.Sent.class);
          require(
              sent.letters().containsAll(writer.sinceRestore),
              "%s committed %s, and has sent %s".formatted(id, sent, writer.sinceRestore));
        });
  }

  private void resumeIfPaused(Clients at, Status status) {
    var id = status.getWorkflow();
    var paused = status.getPaused();
    require(!paused.getReason().equals("conflict"), id + " was paused: " + paused.getDetail());
    if (status.hasPaused()) {
      at.<Status>ask((lane, then) -> lane.clientService().resume(id, then), _ -> {});
    }
  }

  private CallTransport.Result serve(CallTransport.Post post) {
    var writer = writers.get(namespace.stored(Namespace.localName(post.workflow())));
    if (writer != null && isRestored) {
      writer.sinceRestore.add(Json.parse(post.body().toStringUtf8(), Letter.class));
    } else if (writer != null) {
      var letter = Json.parse(post.body().toStringUtf8(), Letter.class);
      var earlier = writer.texts.putIfAbsent(letter.place(), letter.text());
      writer.editions.putIfAbsent(letter.place(), writer.edition);
      require(
          earlier == null || earlier.equals(letter.text()),
          "%s has sent %s after '%s'".formatted(post.workflow(), letter, earlier));
    }
    return new CallTransport.Responded(200, post.body());
  }

  private void start(String id, Letters.Order order) {
    var writer = new Writer();
    writers.put(id, writer);
    int expected = certainEdition;
    int rampsBefore = ramps;
    var input = LargeChannel.canonical(order);
    var type = namespace.stored(Letters.TYPE);
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().start(id, type, input, "", then),
        _ -> {
          writer.firstEdition = ramps == rampsBefore ? expected : 0;
          follow(id, order, writer);
        });
  }

  private void follow(String id, Letters.Order order, Writer writer) {
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().status(id, POLL_MILLIS, then),
        status -> {
          if (status.hasEnding()) {
            require(status.getEnding().getCommitted(), id + " ended as " + status.getEnding());
            var result = status.getEnding().getResult().toStringUtf8();
            judge(id, order, writer, Json.parse(result, Letters.Sent.class));
            return;
          }
          resumeIfPaused(clients, status);
          clients.later(id, 1, () -> follow(id, order, writer));
        });
  }

  private void judge(String id, Letters.Order order, Writer writer, Letters.Sent sent) {
    var texts = new TreeMap<String, String>();
    sent.letters().forEach(it -> texts.put(it.place(), it.text()));
    var facts = "%s committed %s, and has sent %s".formatted(id, sent, writer.texts);
    require(texts.equals(writer.texts), facts);
    require(
        sent.edition() >= Math.max(writer.edition, writer.firstEdition),
        "it ended on too early an edition: " + facts);
    require(
        writer.firstEdition != 1 || writer.mayBeMigrated || sent.edition() == 1,
        "a ramp without a share got it: " + facts);
    require(writer.firstEdition < 2 || texts.containsKey(Letters.CHECK), "no check: " + facts);
    for (var branch : Letters.BRANCHES) {
      // A letter that follows one which came after a migration is at a place that no older code
      // saw.
      int least = writer.firstEdition;
      for (int round = 0; round < order.rounds(); round++) {
        var text = texts.getOrDefault(branch + round, "");
        int edition = text.endsWith(Letters.POSTSCRIPT) ? 3 : text.equals(Letters.TYPO) ? 1 : 2;
        require(edition >= least, "%s%d lacks a patch: %s".formatted(branch, round, facts));
        require(edition <= sent.edition(), facts);
        least = Math.max(edition, writer.editions.getOrDefault(branch + round, 1));
      }
    }
    if (texts.containsValue(Letters.TYPO) && sent.edition() > 1) {
      world.reach(CoveragePoint.PATCHED);
    }
  }

  private void migrate(int edition, Runnable then) {
    var ids = List.copyOf(writers.keySet());
    if (ids.isEmpty()) {
      then.run();
      return;
    }
    writers.values().forEach(it -> it.mayBeMigrated = true);
    var to = Jars.name(Digests.sha256(EDITIONS.get(edition - 1)));
    stamped(
        stamp -> {
          var options = new Migrator.Options(false, false, stamp, List.of(), to);
          clients.<List<MigrationResult>>retryUntilKnown(
              "a migration",
              (lane, done) -> lane.migrator().migrate(ids, options, done),
              outcome -> {
                if (outcome instanceof Outcome.Done<List<MigrationResult>>(var results)) {
                  results.forEach(it -> note(it, edition));
                }
                then.run();
              });
        });
  }

  private void note(MigrationResult result, int edition) {
    require(result.kind() != MigrationResult.Kind.REFUSED, "a migration was refused: " + result);
    var writer = writers.get(result.id());
    if (writer != null && result.kind() == MigrationResult.Kind.MIGRATED) {
      writer.edition = edition;
    }
  }

  private void ramp(int edition, Runnable then) {
    int percent = random.pick(List.of(0, 0, 30, 100));
    certainEdition = 0;
    ramps++;
    deploy(
        edition,
        OptionalInt.of(percent),
        () -> {
          certainEdition = percent == 0 ? 1 : percent == 100 ? edition : 0;
          then.run();
        });
  }

  private void deploy(int edition, OptionalInt percent, Runnable then) {
    var jar = EDITIONS.get(edition - 1);
    var address = ServiceSettings.of(Map.of(Letters.SERVICE, "http://" + Letters.SERVICE));
    stamped(
        stamp ->
            clients.<Admin.Deployed>expectSuccess(
                "a deploy",
                (lane, done) ->
                    lane.admin().deploy(namespace, jar, address, Set.of(), percent, stamp, done),
                _ -> then.run()));
  }

  /** Without a stamp, a late repeat of a request could undo the next. */
  private void stamped(Consumer<Stamp> then) {
    clients.<Stamp>expectSuccess("a stamp", (lane, done) -> lane.admin().newStamp(done), then);
  }

  private void raisePostage(int cents, int millis) {
    if (cents <= POSTAGES) {
      Runnable next = () -> raisePostage(cents + 1, millis);
      clients.later(
          "a postage", random.between(0, millis / POSTAGES), () -> changePostage(cents, next));
    }
  }

  private void changePostage(int cents, Runnable then) {
    var put = Map.of("channel", Letters.CHANNEL, "key", "", "tuple", new Letters.Postage(cents));
    var take = Map.of("channel", Letters.CHANNEL, "key", "", "match", Map.of());
    var takes = cents == 0 ? List.of() : List.of(take);
    var body = LargeChannel.canonical(Map.of("put", List.of(put), "take", takes));
    var id = namespace.stored("postage-" + cents);
    clients.<Status>expectSuccess(
        id, (lane, done) -> lane.clientService().transact(id, body, done), _ -> then.run());
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      world.fail(Check.PATCHES, problem);
    }
  }
}
