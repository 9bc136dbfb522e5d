package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.leader.HomeLeader;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.program.JarCollector;
import dev.fermata.core.program.Jars;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.ProgramCommand;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.ProgramResponse;
import dev.fermata.core.schema.Surveyed;
import dev.fermata.core.view.ViewRefresher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A home's part in removing JARs: see {@link JarCollector}. It refuses requests that would make a
 * new reference to a closed program, and surveys the references that there are. It must be the last
 * step before the home, since its verdict holds only for a command that is proposed at once.
 *
 * <p>Invariant: once a fence is logged, a program that was closed by then gets a new reference here
 * only from a parent that has one, or after it has been deployed again.
 */
final class ProgramFence {
  /** Each takes up to four reads of the store. */
  private static final int RECORDS_IN_A_TICK = 56;

  /** One pass over the home's records, and all children that have arrived since it began. */
  private static final class Survey {
    final long id;
    final long closedIn;

    final Set<ByteString> unused;

    /** Null until the fence is applied, and again when the pass is done. */
    byte @Nullable [] cursor;

    boolean done;

    Survey(long id, ProgramRequest request) {
      this.id = id;
      closedIn = request.getVersion();

      unused = new HashSet<>(request.getSurvey().getHashesList());
    }
  }

  private final Shard shard;
  private final Term term;
  private final HomeLeader home;
  private final ViewRefresher refresher;
  private @Nullable Survey survey;
  private long closedIn;
  private boolean stopped;

  ProgramFence(Shard shard, Term term, HomeLeader home) {
    this.shard = shard;
    this.term = term;
    this.home = home;
    this.refresher = new ViewRefresher(shard.router);
  }

  void open() {
    closedIn = shard.jarStore.closedIn();
  }

  void close() {
    stopped = true;
  }

  void serve(HomeRequest request, Consumer<HomeResponse> reply) {
    if (survey != null && request.hasChild()) {
      survey.unused.remove(request.getChild().getProgram());
    }
    if (request.hasStart() || request.hasChild()) {
      visit(1); // Its record may lie ahead of the survey, which must gain on the starts.
    }
    if (passes(request)) {
      home.serve(request, reply);
      return;
    }
    // The sender's view may be the newer one.
    refresher.refresh(
        () -> {
          if (stopped) {
            return;
          }
          if (passes(request)) {
            home.serve(request, reply);
          } else {
            reply.accept(refusalOf(request));
          }
        });
  }

  /** Begins a survey unless it is under way, and answers with how far it has come. */
  void survey(ProgramRequest request, Consumer<ProgramResponse> reply) {
    if (request.getVersion() >= closedIn
        && (survey == null || survey.closedIn < request.getVersion())) {
      begin(new Survey(shard.loop.random().nextLong() | 1, request));
    }
    term.confirm(
        () -> reply.accept(ProgramResponse.newBuilder().setSurveyed(report(request)).build()));
  }

  void tick() {
    visit(RECORDS_IN_A_TICK);
  }

  private void visit(int records) {
    if (survey != null && survey.cursor != null) {
      var unused = survey.unused;
      survey.cursor =
          unused.isEmpty()
              ? null
              : shard.home.visitPrograms(survey.cursor, records, unused::remove);
      survey.done = survey.cursor == null;
    }
  }

  private void begin(Survey next) {
    survey = next;
    closedIn = next.closedIn;
    term.propose(
        ProgramCommand.newBuilder().setFence(true).setVersion(closedIn).build(),
        () -> next.cursor = WorkflowTable.firstRecord());
  }

  private Surveyed report(ProgramRequest request) {
    if (survey == null || survey.closedIn != request.getVersion()) {
      return Surveyed.getDefaultInstance();
    }
    var used = new ArrayList<>(request.getSurvey().getHashesList());
    used.removeAll(survey.unused);
    return Surveyed.newBuilder().setId(survey.id).setDone(survey.done).addAllUsed(used).build();
  }

  private boolean passes(HomeRequest request) {
    return switch (request.getKindCase()) {
      case START -> isOpen(request.getStart().getProgram());
      case MIGRATE ->
          mayRefer(request.getMigrate().getWorkflow(), request.getMigrate().getProgram());
      case APPEND -> mayPromiseChildren(request.getAppend());
      default -> true;
    };
  }

  private boolean mayPromiseChildren(Append append) {
    var children = append.getEnding().getCommitActions().getWorkflowsList();
    return children.isEmpty()
        || children.stream().allMatch(child -> mayRefer(append.getWorkflow(), child.getProgram()));
  }

  private boolean mayRefer(String workflow, ByteString program) {
    return isOpen(program) || program.equals(shard.home.programOf(workflow));
  }

  private boolean isOpen(ByteString program) {
    var view = shard.router.view();
    return program.isEmpty()
        || (view.getVersion() >= closedIn
            && (view.getProgramsClosedIn() == 0 || Jars.isOpen(program, view)));
  }

  /** Each of these makes its sender choose a program again. */
  private static HomeResponse refusalOf(HomeRequest request) {
    var response = HomeResponse.newBuilder();
    return switch (request.getKindCase()) {
      case APPEND -> response.setAppended(Appended.getDefaultInstance()).build();
      case MIGRATE -> response.setMigrated(false).build();
      default -> response.setRefusal(HomeResponse.Refusal.OVERLOADED).build();
    };
  }
}
