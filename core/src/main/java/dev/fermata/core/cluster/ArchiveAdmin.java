package dev.fermata.core.cluster;

import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.ArchiveModes;
import dev.fermata.core.archive.CutLease;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.Mode;
import dev.fermata.core.schema.ArchiveSettings.State;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.Stamps;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Serves operators' requests about the archive. Each is safe to repeat, and has a deadline. */
public final class ArchiveAdmin {
  private static final int MIN_CUT_MILLIS = 50;
  public static final int MAX_CUT_MILLIS = 5_000;
  private static final int MIN_RETENTION_MILLIS = 10_000;

  private static final String MAY_BE_PROMOTED =
      "A promotion would still trust this archive to have all that clients have seen. ";
  private static final ArchiveSettings DEFAULTS =
      ArchiveSettings.newBuilder()
          .setMode(Mode.BACKUP)
          .setNeverStandby(true)
          .setCutMillis(500)
          .setRetentionMillis(Duration.ofDays(7).toMillis())
          .build();

  /**
   * @param latest has the number 0 if there is no cut, or the archive cannot be read
   * @param problem why the archive is not advancing, or its latest cut cannot be restored; or ""
   * @param forceFrom while it is stopping, when this node would stop it by force
   */
  public record Status(
      ArchiveSettings settings, ArchiveCut latest, String problem, Optional<Instant> forceFrom) {}

  private final AdminJobs jobs;
  private final ObjectStores stores;

  ArchiveAdmin(AdminJobs jobs) {
    this.jobs = jobs;
    this.stores = jobs.nodeState.settings().shard().stores().apply(jobs.loop);
  }

  /** Starts archiving to a URL, or changes the settings. What {@code change} leaves alone stays. */
  public void start(
      String url,
      Consumer<ArchiveSettings.Builder> change,
      Stamp stamp,
      Consumer<Outcome<Status>> then) {
    withSettings(
        then,
        (job, present) -> {
          var wanted = present.getState() == State.OFF ? DEFAULTS.toBuilder() : present.toBuilder();
          change.accept(wanted.setState(State.RUNNING).setSince(present.getSince()).setUrl(url));
          wanted.clearAbandoned();
          present.getAbandonedList().stream()
              .filter(it -> !it.equals(url))
              .forEach(wanted::addAbandoned);
          wanted.setNeverStandby(wanted.getNeverStandby() && wanted.getMode() == Mode.BACKUP);
          if (ArchiveModes.isUnchosen(present) && wanted.getMode() == Mode.UNCHOSEN) {
            job.end(invalid(ArchiveModes.CHOOSE));
          } else if (wanted.getCutMillis() < MIN_CUT_MILLIS
              || wanted.getRetentionMillis() < MIN_RETENTION_MILLIS) {
            job.end(
                invalid(
                    "Recovery points are at least 50 ms apart, and are kept for at least 10 s."));
          } else if (jobs.router.view().getRestoring()) {
            refuse(job, Backups.RESTORING);
          } else if (present.getState() == State.OFF) {
            claim(job, url, () -> set(job, wanted, stamp));
          } else if (present.getState() == State.FENCED
              || (present.getState() == State.RUNNING && present.getUrl().equals(url))) {
            set(job, wanted, stamp); // The control group says why a fenced cluster gets none.
          } else {
            refuse(
                job,
                "The cluster has an archive at %s. Stop that first.".formatted(present.getUrl()));
          }
        });
  }

  /**
   * Stops archiving, once the archive says that the cluster went on without it.
   *
   * @param force goes on without the store, and tells the archive when it can. One that has been a
   *     standby must first let its {@link CutLease} run out
   */
  public void stop(boolean force, Stamp stamp, Consumer<Outcome<Status>> then) {
    withSettings(
        then,
        (job, present) -> {
          boolean ended = present.getState() == State.OFF || present.getState() == State.FENCED;
          var wanted = present.toBuilder();
          if (present.getState() == State.RUNNING) {
            wanted.setState(State.STOPPING);
          }
          if (ended || !force) {
            set(job, ended ? wanted.setState(State.OFF) : wanted, stamp);
          } else if (present.getNeverStandby()
              || (present.getState() == State.STOPPING && millisUntilForce(present) <= 0)) {
            set(job, wanted.setState(State.OFF).addAbandoned(present.getUrl()), stamp);
          } else if (present.getState() == State.STOPPING) {
            refuse(
                job,
                MAY_BE_PROMOTED
                    + "It can be stopped by force from %s on.".formatted(forceFrom(present)));
          } else {
            refuse(
                job,
                MAY_BE_PROMOTED
                    + "Stop it without force, and force it %d minutes later."
                        .formatted(CutLease.WAIT_BEFORE_FORCE.toMinutes()));
          }
        });
  }

  private long millisUntilForce(ArchiveSettings stopping) {
    return jobs.nodeState.archiveLease().millisUntilForce(stopping, jobs.loop.millis());
  }

  private Instant forceFrom(ArchiveSettings stopping) {
    return Instant.ofEpochMilli(jobs.loop.wallMillis() + millisUntilForce(stopping));
  }

  /** Asks shard 0 first, since the store can confirm a cut much faster than it can list them. */
  public void status(Consumer<Outcome<Status>> then) {
    withSettings(
        then,
        (job, settings) -> {
          if (settings.getState() == State.OFF) {
            report(job, ArchiveCut.getDefaultInstance(), "");
            return;
          }
          var silence =
              afterAWhile(
                  job,
                  () ->
                      askStore(
                          job, settings, ArchiveCut.getDefaultInstance(), "shard 0 has no leader"));
          Consumer<Response> answered =
              response -> {
                silence.cancel();
                var told = response.getArchive();
                askStore(job, settings, told.getLatest(), told.getProblem());
              };
          var request =
              Request.newBuilder().setArchive(ArchiveRequest.newBuilder().setExplain(true));
          job.atEnd(jobs.router.ask(Groups.ofShard(0), request.build(), answered)::cancel);
        });
  }

  private void askStore(
      AdminJobs.Job<Outcome<Status>> job,
      ArchiveSettings settings,
      ArchiveCut told,
      String problem) {
    afterAWhile(
        job, () -> report(job, ArchiveCut.getDefaultInstance(), "the store does not answer"));
    stores.use(
        settings.getUrl(),
        store -> new Archive(store).has(told) ? told : new Archive(store).latest(),
        latest -> report(job, latest, problem),
        why -> report(job, ArchiveCut.getDefaultInstance(), why));
  }

  /** Two such waits end before the job's deadline. */
  private Loop.Timer afterAWhile(AdminJobs.Job<Outcome<Status>> job, Runnable task) {
    var timer = jobs.loop.after(jobs.router.timings().request().adminTimeoutMillis / 3, task);
    job.atEnd(timer::cancel);
    return timer;
  }

  private void claim(AdminJobs.Job<Outcome<Status>> job, String url, Runnable claimed) {
    var cluster = jobs.router.view().getCluster();
    stores.use(
        url,
        store -> new Archive(store).claimFor(cluster),
        obstacle -> {
          if (obstacle.isEmpty()) {
            claimed.run();
          } else {
            refuse(job, obstacle);
          }
        },
        why -> refuse(job, why));
  }

  private void set(
      AdminJobs.Job<Outcome<Status>> job, ArchiveSettings.Builder wanted, Stamp stamp) {
    Consumer<ControlResponse> answered =
        response -> {
          if (response.getOvertaken()) {
            job.end(Stamps.overtaken());
          } else if (response.hasRefusal()) {
            refuse(job, response.getRefusal());
          } else {
            report(job, ArchiveCut.getDefaultInstance(), "");
          }
        };
    var request = Stamps.on(ControlRequest.newBuilder().setArchive(wanted), stamp);
    job.atEnd(ControlRequests.control(jobs.router, request, answered)::cancel);
  }

  private void withSettings(
      Consumer<Outcome<Status>> then,
      BiConsumer<AdminJobs.Job<Outcome<Status>>, ArchiveSettings> work) {
    var job =
        jobs.begin(
            jobs.router.timings().request().adminTimeoutMillis,
            () -> new Outcome.Unknown<>("the control group or the archive's store did not answer"),
            then);
    Runnable refreshed = () -> work.accept(job, jobs.router.view().getArchive());
    job.atEnd(ControlRequests.refresh(jobs.router, refreshed)::cancel);
  }

  private void report(AdminJobs.Job<Outcome<Status>> job, ArchiveCut latest, String problem) {
    var settings = jobs.router.view().getArchive();
    var forceFrom =
        Optional.of(settings)
            .filter(it -> it.getState() == State.STOPPING && !it.getNeverStandby())
            .map(this::forceFrom);
    job.end(new Outcome.Done<>(new Status(settings, latest, problem, forceFrom)));
  }

  private static Outcome<Status> invalid(String why) {
    return new Outcome.Refused<>(Outcome.Why.INVALID, why);
  }

  private static void refuse(AdminJobs.Job<Outcome<Status>> job, String why) {
    job.end(new Outcome.Refused<>(Outcome.Why.CONFLICT, why));
  }
}
