package dev.fermata.core.workflow.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.journal.NoteBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Format 8 kept the hashes of requests in memos of the call table. This reads them. */
public final class OldNotes {
  /** How the key of such a memo begins. */
  private static final ByteString MARK = ByteString.copyFromUtf8("\0notes\0\0");

  private OldNotes() {}

  public static boolean isKey(ByteString call) {
    return call.startsWith(MARK);
  }

  /** Returns {@code Keys.request} for each call that these answers have a note on. */
  public static Map<ByteString, Long> requests(List<Answer> answers) {
    var requests = new HashMap<ByteString, Long>(0);
    try {
      for (var answer : answers) {
        if (isKey(answer.getCall())) {
          for (var note : NoteBatch.parseFrom(answer.getBody()).getCallsList()) {
            requests.put(note.getCall(), note.getRequest());
          }
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("a workflow's notes cannot be read", e);
    }
    return requests;
  }
}
