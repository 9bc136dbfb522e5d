package dev.fermata.core.workflow;

import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workflow at the end of its journal, described for people. Long lists and texts are cut short.
 * It holds no secret and no whole call key, so it cannot be used to answer a call.
 *
 * @param from the event at which the replay began
 * @param until the event before which the replay stopped
 * @param forked how many branches there have been, whether they are shown or not
 * @param journal the last events
 * @param claims what must still be true of the space for the workflow to commit
 */
public record WorkflowSummary(
    long from,
    long until,
    int forked,
    List<BranchSummary> branches,
    List<Entry> journal,
    List<Effect> staged,
    List<Reservation> reservations,
    List<String> claims,
    Omitted omitted) {

  /** The most branches that are shown. Those that wait go before those that have ended. */
  public static final int MAX_BRANCHES = 300;

  /** How many characters of its key identify a call. */
  public static final int CALL_NAME_CHARS = 10;

  /**
   * Staged takes that were reserved, though their time may be up.
   *
   * @param event the grant, from which it lasts for {@code millis}
   */
  public record Reservation(
      @Nullable String namespace,
      String channel,
      String key,
      String tuple,
      long count,
      long event,
      long millis) {
    static Stream<Reservation> of(Confirm granted, Namespace own) {
      var ticket = granted.getTicket();
      var channel = ticket.getId().getChannel();
      return ticket.getRowsList().stream()
          .map(
              row ->
                  new Reservation(
                      own.otherOwnerOf(channel.getName()),
                      Namespace.localName(channel.getName()),
                      channel.getKey(),
                      Descriptions.clip(row.getTuple()),
                      row.getCount(),
                      granted.getEvent(),
                      ticket.getMillis()));
    }
  }

  /** How many earlier events, and how many further effects and claims, the lists leave out. */
  public record Omitted(long events, int staged, int claims) {}

  /**
   * The life of a branch, measured in events.
   *
   * @param state {@code waiting}, {@code returned}, {@code failed} or {@code cancelled}
   * @param waitingFor null unless it waits
   */
  public record BranchSummary(
      int number,
      @Nullable Integer parent,
      long from,
      long until,
      String state,
      @Nullable Need waitingFor) {}

  /**
   * What a branch waits for, or did.
   *
   * @param request what it sent, if it is a call
   * @param at the file and line of the program
   * @param deadline when it stops waiting, if it still waits and has a time limit
   * @param call the start of an open call's {@code Fermata-Call}, by which an operator names it
   */
  public record Need(
      String verb,
      String subject,
      @Nullable String request,
      String at,
      @Nullable String deadline,
      @Nullable String call) {
    Need(String verb, String subject, @Nullable String request, String at) {
      this(verb, subject, request, at, null, null);
    }
  }

  /**
   * The end of one wait of one branch.
   *
   * @param time by its worker's clock; null in a journal from before events had times
   */
  public record Entry(long event, int branch, Need need, String outcome, @Nullable String time) {}

  /** Copies of a tuple that a commit would put or, below zero, take. */
  public record Effect(
      @Nullable String namespace, String channel, String key, String tuple, long change) {
    public static Effect of(Delta delta, Namespace own) {
      var channel = delta.getChannel();
      return new Effect(
          own.otherOwnerOf(channel.getName()),
          Namespace.localName(channel.getName()),
          channel.getKey(),
          Descriptions.clip(delta.getTuple()),
          delta.getChange());
    }

    @Override
    public String toString() {
      return "%+d × %s on %s/%s".formatted(change, tuple, channel, key);
    }
  }
}
