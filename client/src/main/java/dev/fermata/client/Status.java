package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * How a workflow or a transaction stands.
 *
 * @param state {@code running}, {@code committed} or {@code aborted}; the last two never change
 * @param position its place in the serial order; positions sort as text
 * @param detail more about an abort, for people
 * @param paused null unless it is paused
 */
public record Status(
    String id,
    String state,
    @Nullable String position,
    JsonNode result,
    @Nullable String reason,
    @Nullable String detail,
    @Nullable String worker,
    long events,
    int rewinds,
    int resumes,
    int mostReplayed,
    @Nullable Paused paused) {

  /** Why a running workflow is set aside until a person acts. */
  public record Paused(String reason, String detail) {}

  public boolean running() {
    return state.equals("running");
  }

  /** The commit ack. */
  public boolean committed() {
    return state.equals("committed");
  }
}
