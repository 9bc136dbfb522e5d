package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The {@linkplain Keys#request requests} of the questions that were evicted from a call table. Each
 * eviction adds a page of them, as a lasting memo. A waiver empties the pages.
 *
 * <p>Invariant: without a waiver, no run asks such a question again.
 */
final class ForgottenQuestions {
  /** With so many pages, any question counts as forgotten. An eviction has some thousands. */
  private static final int MAX_PAGES = 16;

  private final KnownCalls calls;
  private final ByteString secret;
  private final Set<Long> requests = new HashSet<>();
  private int pages;
  private int waivers;

  ForgottenQuestions(KnownCalls calls, ByteString secret) {
    this.calls = calls;
    this.secret = secret;
    for (; !memo("forgotten", pages).isEmpty(); pages++) {
      var page = memo("forgotten", pages);
      for (var longs = page.asReadOnlyByteBuffer(); longs.hasRemaining(); ) {
        requests.add(longs.getLong());
      }
    }
    while (calls.isWaived(keyOf("forgotten waiver", waivers))) {
      waivers++;
    }
    if (waivers > 0 && !memo("forgotten waiver", waivers - 1).isEmpty()) {
      calls.updateMemo(keyOf("forgotten waiver", waivers - 1), ByteString.EMPTY);
      while (pages > 0) {
        calls.updateMemo(keyOf("forgotten", --pages), ByteString.EMPTY);
      }
      requests.clear();
    }
  }

  void add(List<Long> evicted) {
    if (!evicted.isEmpty() && pages < MAX_PAGES) {
      var page = ByteBuffer.allocate(Long.BYTES * evicted.size());
      evicted.forEach(page::putLong);
      calls.updateMemo(keyOf("forgotten", pages++), ByteString.copyFrom(page.array()));
      requests.addAll(evicted);
    }
  }

  boolean has(Intent call) {
    return pages > 0
        && call.getQuestion()
        && !calls.isRecorded(call.getCall())
        && (pages == MAX_PAGES || requests.contains(Keys.request(secret, call)));
  }

  /** Returns the key of a memo that stands for them among what the workflow owes. */
  ByteString askForWaiver() {
    var key = keyOf("forgotten waiver", waivers);
    calls.updateMemo(key, ByteString.copyFromUtf8("unused"));
    return key;
  }

  private ByteString memo(String purpose, int number) {
    var memo = calls.answerTo(keyOf(purpose, number));
    return memo == null ? ByteString.EMPTY : memo.getBody();
  }

  private ByteString keyOf(String purpose, int number) {
    return Keys.lasting(secret, purpose, number);
  }
}
