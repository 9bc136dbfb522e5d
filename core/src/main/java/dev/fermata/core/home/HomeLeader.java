package dev.fermata.core.home;

import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.journal.Extracts;
import dev.fermata.core.journal.Workflow;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Agenda;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.HomeResponse.Refusal;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Purge;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Start;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** What a home's leader does, for one term. */
public final class HomeLeader implements Home.Listener {
  private final Home home;
  private final Office office;
  private final Policy policy;
  private final Loop loop;
  private final Coordinator coordinator;
  private final Scheduler scheduler;
  private final Alarms alarms;
  private final Audience audience;
  private final Vitals vitals;
  private final Crowds crowds;
  private final List<Duty> duties;

  /** Workflows with a cancel of calls on its way through the log, which an answer may lose to. */
  private final Set<String> cancelling = new HashSet<>();

  private boolean purging;

  public HomeLeader(
      int shard,
      long term,
      Home home,
      Office office,
      Policy policy,
      Router router,
      Loop loop,
      Monitor monitor,
      Sequencer positions) {
    this.home = home;
    this.office = office;
    this.policy = policy;
    this.loop = loop;
    var crew = new Crew(shard, router, loop, policy.runElsewhere());
    coordinator = new Coordinator(shard, term, home.attempts, router, positions, office::propose);
    scheduler = new Scheduler(home.workflows, crew, router.liveness(), loop);
    alarms = new Alarms(home.workflows, office, loop);
    audience = new Audience(home.workflows, office, loop);
    vitals = new Vitals(loop, monitor);
    crowds = new Crowds(loop);
    duties =
        List.of(
            audience,
            scheduler,
            alarms,
            vitals,
            crowds,
            new Owners(home.workflows, crew, router.liveness(), loop),
            new Watches(router, this::lookAgain),
            new Children(router, office));
  }

  /** Takes over from earlier leaders. Of a workflow that sleeps it reads only the deadline. */
  public void open() {
    home.listener = this;
    coordinator.inherit();
    home.workflows.agendas().forEach(this::inherit);
  }

  public void close() {
    home.listener = Home.Listener.NONE;
    coordinator.close();
    duties.forEach(Duty::close);
  }

  public void tick() {
    coordinator.tick(loop.millis());
    duties.forEach(Duty::tick);
    purgeIfDue();
  }

  public void serve(HomeRequest request, Consumer<HomeResponse> reply) {
    var command = HomeCommand.newBuilder();
    switch (request.getKindCase()) {
      case START -> start(request.getStart(), reply);
      case CHILD -> office.propose(command.setStart(request.getChild()).build(), reply);
      case APPEND -> append(request.getAppend(), reply);
      case INPUT -> admit(request.getInput(), reply);
      case RECLAIM -> office.propose(command.setReclaim(request.getReclaim()).build(), reply);
      case CANCEL -> office.propose(command.setCancel(request.getCancel()).build(), reply);
      case AWAIT -> audience.await(request.getAwait(), reply);
      case LOAD ->
          reply.accept(
              HomeResponse.newBuilder().setLoaded(scheduler.load(request.getLoad())).build());
      case KIND_NOT_SET -> reply.accept(HomeResponse.getDefaultInstance());
    }
  }

  public void inspect(InspectRequest request, Consumer<InspectResponse> reply) {
    var response = InspectResponse.newBuilder();
    switch (request.getKindCase()) {
      case BROWSE ->
          office.confirm(
              () ->
                  reply.accept(
                      response.setBrowsed(home.workflows.browse(request.getBrowse())).build()));
      case EXTRACT ->
          office.confirm(
              () -> reply.accept(response.setExtracted(extract(request.getExtract())).build()));
      case PULSE -> reply.accept(response.setPulse(vitals.pulse()).build());
      case KIND_NOT_SET -> reply.accept(response.build());
    }
  }

  public long running() {
    return vitals.running();
  }

  public Decisions answer(Inquiry inquiry) {
    return coordinator.answer(inquiry);
  }

  public int committing() {
    return coordinator.committing();
  }

  /** The workflows that are with a worker. */
  public int active() {
    return scheduler.size();
  }

  /** Whether it matters that shard time goes on. */
  public boolean hasDeadlines() {
    return !alarms.isEmpty();
  }

  @Override
  public void changed(Workflow workflow) {
    for (var duty : duties) {
      duty.attend(workflow);
    }
  }

  @Override
  public void started(Workflow workflow) {
    vitals.started(workflow);
  }

  @Override
  public void ended(Workflow workflow) {
    vitals.ended(workflow);
  }

  @Override
  public void decided(Attempt attempt) {
    coordinator.decided(attempt);
    if (!attempt.hasPosition()) {
      vitals.conflicted();
    }
  }

  private void inherit(String id, Agenda agenda) {
    var workflow = agenda.getActive() ? Objects.requireNonNull(home.workflows.find(id)) : null;
    if (workflow == null || !workflow.hasEnded()) {
      vitals.inherited();
    }
    if (workflow == null) {
      alarms.set(id, agenda.getDeadline());
      crowds.note(id, agenda.getInterestsList());
    } else {
      changed(workflow);
    }
  }

  private void start(Start start, Consumer<HomeResponse> reply) {
    if (!office.admitsStart(coordinator.attempts())
        && home.workflows.find(start.getWorkflow()) == null) {
      reply.accept(Home.refusal(Refusal.OVERLOADED));
    } else {
      office.propose(HomeCommand.newBuilder().setStart(start).build(), reply);
    }
  }

  private void append(Append asked, Consumer<HomeResponse> reply) {
    var append = asked.getPartsCount() > 0 ? coordinator.begin(asked) : asked;
    boolean cancels =
        append.getProgress().getCancelsCount() > 0 && cancelling.add(append.getWorkflow());
    office.propose(
        HomeCommand.newBuilder().setAppend(append).build(),
        response -> {
          if (cancels) {
            cancelling.remove(append.getWorkflow());
          }
          if (append.hasAttempt()) {
            coordinator.appended(append.getAttempt());
            vitals.attempted(append);
          }
          reply.accept(response);
        });
  }

  private void admit(Input input, Consumer<HomeResponse> reply) {
    crowds.admit(input.getWorkflow(), () -> screen(input, reply));
  }

  /** Anyone may post a reply, so one with a made-up token must cost the log nothing. */
  private void screen(Input input, Consumer<HomeResponse> reply) {
    if (namesACall(input)) {
      input(input, reply);
      return;
    }
    office.confirm(
        () -> {
          if (namesACall(input)) {
            input(input, reply);
          } else {
            reply.accept(Home.refusalOfStranger(home.workflows.find(input.getWorkflow())));
          }
        });
  }

  private boolean namesACall(Input input) {
    var workflow = home.workflows.find(input.getWorkflow());
    return workflow != null
        && input.getAnswersCount() > 0
        && workflow.calls().has(input.getAnswers(0).getCall());
  }

  private void input(Input input, Consumer<HomeResponse> reply) {
    var workflow = home.workflows.find(input.getWorkflow());
    var command = HomeCommand.newBuilder().setInput(input).build();
    var likely = workflow == null ? List.<Answer>of() : likelyToStand(workflow, input);
    if (workflow == null || likely.isEmpty()) {
      office.proposeAtLeisure(command, reply);
      return;
    }
    long arrivedAt = loop.millis();
    var applied = scheduler.foretell(workflow, likely);
    // If the program has anything to do about the answers, its append takes them along.
    office.proposeAtLeisure(
        command,
        response -> {
          applied.run();
          if (response.getReceipt() == Receipt.RECORDED && !workflow.hasEnded()) {
            vitals.answered(input.getWorkflow(), arrivedAt);
          }
          reply.accept(response);
        });
  }

  private List<Answer> likelyToStand(Workflow workflow, Input input) {
    var likely = new ArrayList<Answer>();
    if (workflow.isOpen() && !cancelling.contains(workflow.id())) {
      for (var answer : input.getAnswersList()) {
        if (answer.getKind() != Answer.Kind.ACCEPTED && workflow.calls().isOpen(answer.getCall())) {
          likely.add(answer);
        }
      }
    }
    return likely;
  }

  private Extracted extract(Extract extract) {
    return Extracts.piece(home.workflows.find(extract.getWorkflow()), extract);
  }

  private void lookAgain(String id) {
    var workflow = home.workflows.find(id);
    if (workflow != null && workflow.isOpen()) {
      scheduler.lookAgain(workflow);
    }
  }

  private void purgeIfDue() {
    var purge =
        Purge.newBuilder()
            .setJournalsBefore(office.now() - policy.journalRetention().toMillis())
            .setOutcomesBefore(office.now() - policy.outcomeRetention().toMillis())
            .build();
    if (!purging && home.retention.isDue(purge)) {
      purging = true;
      office.propose(HomeCommand.newBuilder().setPurge(purge).build(), _ -> purging = false);
    }
  }
}
