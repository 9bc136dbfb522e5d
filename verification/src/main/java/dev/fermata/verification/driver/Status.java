package dev.fermata.verification.driver;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Json;

/** A workflow's status, as it was seen at some time. */
public record Status(JsonNode json, long seenAt) {

  public String id() {
    return json.path("id").asText();
  }

  public boolean hasEnded() {
    return isCommitted() || json.path("state").asText().equals("aborted");
  }

  public boolean isCommitted() {
    return json.path("state").asText().equals("committed");
  }

  public JsonNode result() {
    return json.path("result");
  }

  public String worker() {
    return json.path("worker").asText();
  }

  public long rewinds() {
    return json.path("rewinds").asLong();
  }

  public long resumes() {
    return json.path("resumes").asLong();
  }

  public long mostReplayed() {
    return json.path("mostReplayed").asLong();
  }

  Outcome outcome() {
    return new Outcome(
        id(),
        json.path("position").textValue(),
        json.hasNonNull("result") ? Json.write(result()) : null,
        isCommitted() ? null : json.path("reason").asText(),
        seenAt);
  }
}
