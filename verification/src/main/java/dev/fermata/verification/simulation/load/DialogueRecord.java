package dev.fermata.verification.simulation.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the outside world has seen and done in one dialogue. All times are the world's. */
final class DialogueRecord {
  static final long NEVER = Long.MAX_VALUE;

  /** The first arrival of a call. */
  record Request(String key, long cameAt) {}

  /** Something that a client has sent. It has taken effect between the two times. */
  static final class Sending {
    final long sentAt;
    long acknowledgedAt = NEVER;

    Sending(long sentAt) {
      this.sentAt = sentAt;
    }
  }

  /** By their text. */
  final Map<String, Request> requests = new LinkedHashMap<>();

  /** By the text of the request that they answer. */
  final Map<String, String> replyTexts = new HashMap<>();

  final Map<String, Sending> replies = new HashMap<>();

  /** By their id. */
  final Map<String, Sending> messages = new HashMap<>();

  final List<Sending> fareChanges = new ArrayList<>();
  int firstFare;
  int seatLeft;
  long seatLostAt = NEVER;
  int balance;
  boolean balanceHasChanged;
  boolean hasPutAReply;

  int lastFare() {
    return firstFare + fareChanges.size();
  }

  /** A new balance counts too, since its channel is not declared as stock. */
  boolean mayHaveHadAReply() {
    return !replies.isEmpty() || balanceHasChanged;
  }
}
