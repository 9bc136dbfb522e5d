package dev.fermata.core.worker.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.DeedGate;
import dev.fermata.core.home.tables.ClaimRecords;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.AwaitCut;
import dev.fermata.core.schema.ClaimRecord;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leases the calls of one claim's record from their homes. It is to a claim what {@link Caller} is
 * to a push: it gets the calls by a reclaim, and waits at the same {@link DeedGate}. The record
 * fixes the reclaims' nonce, so a repeat on any node renews the same leases and gets the same
 * calls.
 *
 * <p>Invariant: the calls leave only just after all their homes have renewed their leases. None is
 * handed back from here, since another try of the claim may have delivered it. Only its home knows.
 */
public final class Leasing {
  private static final String CLOSED =
      "The cluster is read-only, or cannot let calls leave through this node. Send the same claim again later, to any node.";

  /** The claim's calls of one workflow. */
  private final class Part {
    final Reclaim.Builder reclaim = Reclaim.newBuilder();
    HomeResponse granted = HomeResponse.getDefaultInstance();
    @Nullable PendingRequest request;
    @Nullable GrantCheck check;
    boolean isAwaited;
    boolean isChecked;

    /** The calls that the archive is known to have. A renewal may add others. */
    final Set<ByteString> archived = new HashSet<>();

    void ask(Consumer<HomeResponse> then) {
      cancelRequest();
      var home = HomeRequest.newBuilder().setReclaim(reclaim.setWallMillis(loop.wallMillis()));
      long timeoutMillis = loop.timings().request().timeoutMillis;
      request =
          router.ask(
              Groups.ofShard(router.homeOf(reclaim.getWorkflow())),
              Request.newBuilder().setHome(home).setTimeoutMillis(timeoutMillis).build(),
              response -> {
                request = null;
                then.accept(response.getHome());
              });
    }

    boolean needsCut() {
      return granted.getSends().getIntentsList().stream()
          .anyMatch(it -> DeedGate.needsCut(it, granted) && !archived.contains(it.getCall()));
    }

    void cancelRequest() {
      if (request != null) {
        request.cancel();
      }
    }

    void cancel() {
      cancelRequest();
      if (check != null) {
        check.cancel();
      }
    }
  }

  private final Router router;
  private final Loop loop;
  private final Consumer<Outcome<List<LeasedCall>>> then;
  private final long lease;
  private final List<Part> parts;
  private final Loop.Timer keeper;
  private int awaited;
  private long askedAtMillis;

  /** A home that is always slow must let calls go, so this doubles with each late round. */
  private long freshMillis;

  public Leasing(
      Router router, Loop loop, ClaimRecord record, Consumer<Outcome<List<LeasedCall>>> then) {
    this.router = router;
    this.loop = loop;
    this.then = then;
    lease =
        record.getLease() != 0
            ? record.getLease()
            : ClaimRecords.leaseOf(record.getNonce(), router.view().getCluster());
    freshMillis = loop.timings().workflow().freshGrantMillis;
    var byWorkflow = new LinkedHashMap<String, Part>();
    for (var call : record.getCallsList()) {
      var due = QueuedCall.newBuilder().setCall(call.getCall()).setGeneration(call.getGeneration());
      byWorkflow.computeIfAbsent(call.getWorkflow(), _ -> new Part()).reclaim.addDue(due);
    }
    byWorkflow.forEach(
        (workflow, part) -> {
          part.reclaim.setWorkflow(workflow).setNonce(lease).setAgesByShardTime(true);
          var holder = part.reclaim.getNewOwnerBuilder().setStart(lease);
          holder.getLeaseBuilder().setMillis(record.getLeaseMillis());
        });
    parts = new ArrayList<>(byWorkflow.values());
    keeper = loop.every(Math.clamp(record.getLeaseMillis() / 3, 1, freshMillis), this::keep);
  }

  /** Asks every home for its calls, which begins their leases anew. */
  public void ask() {
    askedAtMillis = loop.millis();
    await(parts);
    parts.forEach(part -> part.ask(response -> onGrant(part, response)));
    if (parts.isEmpty()) {
      end(new Outcome.Done<>(List.of()));
    }
  }

  public void cancel() {
    keeper.cancel();
    parts.forEach(Part::cancel);
  }

  private void onGrant(Part part, HomeResponse response) {
    if (response.getRefusal() == HomeResponse.Refusal.READ_ONLY) {
      end(new Outcome.Unknown<>(CLOSED));
      return;
    }
    part.granted = response;
    if (isLastAwaited(part)) {
      parts.removeIf(it -> it.granted.getSends().getIntentsCount() == 0);
      onAllGranted();
    }
  }

  private void onAllGranted() {
    long ageMillis = loop.millis() - askedAtMillis;
    boolean stale = ageMillis > Math.min(freshMillis, DeedGate.MAX_WORD_AGE_MILLIS);
    var toCheck = parts.stream().filter(it -> it.needsCut() || (stale && !it.isChecked)).toList();
    if (!toCheck.isEmpty()) {
      await(toCheck);
      toCheck.forEach(this::check);
    } else if (stale) {
      freshMillis = Math.min(2 * freshMillis, DeedGate.MAX_WORD_AGE_MILLIS);
      ask();
    } else {
      end(new Outcome.Done<>(calls()));
    }
  }

  private void check(Part part) {
    var request = AwaitCut.newBuilder().setWorkflow(part.reclaim.getWorkflow()).setNonce(lease);
    request.setNeedsNoCut(!part.needsCut());
    var awaiting = part.needsCut() ? part.granted.getSends().getIntentsList() : List.<Intent>of();
    part.isChecked = true;
    part.check = new GrantCheck(router, loop, request, word -> onChecked(part, awaiting, word));
    part.check.ask();
  }

  private void onChecked(Part part, List<Intent> awaiting, ArchiveResponse word) {
    part.check = null;
    if (word.getArchived()) {
      awaiting.forEach(intent -> part.archived.add(intent.getCall()));
    }
    if (word.getHandBack()) {
      end(new Outcome.Unknown<>(CLOSED));
    } else if (isLastAwaited(part)) {
      ask();
    }
  }

  /**
   * Renews the leases that wait for the archive or for another home. A home that stays silent is
   * left out, so that it holds up only its own calls. A repeat of the claim may yet get those.
   */
  private void keep() {
    boolean isOverdue = loop.millis() - askedAtMillis > DeedGate.MAX_WORD_AGE_MILLIS;
    var silent = parts.stream().filter(it -> it.isAwaited && it.check == null).toList();
    if (isOverdue && !silent.isEmpty() && silent.size() < parts.size()) {
      silent.forEach(Part::cancel);
      parts.removeAll(silent);
      ask();
    } else {
      parts.stream().filter(part -> part.request == null).forEach(part -> part.ask(_ -> {}));
    }
  }

  private void await(List<Part> some) {
    awaited = some.size();
    some.forEach(part -> part.isAwaited = true);
  }

  private boolean isLastAwaited(Part part) {
    part.isAwaited = false;
    return --awaited == 0;
  }

  private List<LeasedCall> calls() {
    var calls = new ArrayList<LeasedCall>();
    for (var part : parts) {
      var sends = part.granted.getSends();
      for (var intent : sends.getIntentsList()) {
        calls.add(new LeasedCall(part.reclaim.getWorkflow(), sends.getTrace(), intent, lease));
      }
    }
    return calls;
  }

  private void end(Outcome<List<LeasedCall>> outcome) {
    cancel();
    then.accept(outcome);
  }
}
