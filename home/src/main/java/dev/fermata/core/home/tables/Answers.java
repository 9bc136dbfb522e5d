package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Seen;
import dev.fermata.core.tuple.Digests;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Helpers for answers, such as their size and checksum, on which homes and workers must agree. */
public final class Answers {
  private Answers() {}

  /** An answer that the runtime gives in the service's place. */
  public static Answer of(ByteString call, Answer.Kind kind) {
    return Answer.newBuilder().setCall(call).setKind(kind).build();
  }

  /** The same cancellation or timeout, once its service knows of it. */
  public static Answer withdrawn(Answer answer) {
    return answer.toBuilder().setWithdrawn(true).build();
  }

  public static boolean isFromService(Answer answer) {
    return answer.getKind() == Answer.Kind.VALUE || answer.getKind() == Answer.Kind.FAILED;
  }

  public static Seen seen(Answer answer) {
    return Seen.newBuilder().setCall(answer.getCall()).setChecksum(checksum(answer)).build();
  }

  /** Whether a service has said the same twice, be it in a response or in a post. */
  public static boolean areAlike(Answer one, Answer other) {
    return one.getKind() == other.getKind()
        && one.getStatus() == other.getStatus()
        && one.getBody().equals(other.getBody())
        && one.getTruncated() == other.getTruncated();
  }

  /** Stands for this answer to this call. */
  public static long receipt(Answer answer) {
    return receipt(answer.getCall()) ^ checksum(answer.toBuilder().clearCharset().build());
  }

  /** Stands for any answer to this call. */
  public static long receipt(ByteString call) {
    return Digests.sha256(call).asReadOnlyByteBuffer().getLong();
  }

  public static int checksum(Answer answer) {
    var crc = new CRC32C();
    crc.update(answer.getKindValue());
    crc.update(answer.getStatus());
    crc.update(answer.getStatus() >>> 8);
    crc.update(Unwrapped.of(answer.getBody()));
    for (int i = 0; i < answer.getHeadersCount(); i++) {
      crc.update(answer.getHeaders(i).toByteArray());
    }
    if (!answer.getCharset().isEmpty()) {
      crc.update(answer.getCharsetBytes().toByteArray());
    }
    if (answer.getAfterUnknownOutcome()) {
      crc.update(1);
    }
    if (answer.getTimeoutMillis() > 0) {
      crc.update(ByteBuffer.allocate(Long.BYTES).putLong(answer.getTimeoutMillis()).array());
    }
    if (answer.hasEnvelope()) {
      crc.update(answer.getEnvelope().toByteArray());
    }
    return (int) crc.getValue();
  }
}
