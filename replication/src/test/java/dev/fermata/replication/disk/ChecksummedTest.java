package dev.fermata.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.replication.schema.Diff;
import org.junit.jupiter.api.Test;

class ChecksummedTest {
  private static final Diff DIFF =
      Diff.newBuilder().setFrom(7).addDeleted(ByteString.copyFromUtf8("key")).build();
  private static final ByteString SEALED = ByteString.copyFrom(Checksummed.seal(DIFF));

  @Test
  void aRecordOpensInTheMiddleOfAFrame() {
    var frame = ByteString.copyFrom(ByteString.copyFromUtf8("head").concat(SEALED).toByteArray());
    assertThat(Checksummed.openInPlace(frame.substring(4), Diff.parser())).isEqualTo(DIFF);
  }

  @Test
  void noRecordOpensWithAByteChangedOrItsEndMissing() {
    for (int at = 0; at < SEALED.size(); at++) {
      byte[] damaged = SEALED.toByteArray();
      damaged[at] ^= 1;
      assertThat(Checksummed.openInPlace(ByteString.copyFrom(damaged), Diff.parser())).isNull();
      assertThat(Checksummed.openInPlace(SEALED.substring(0, at), Diff.parser())).isNull();
    }
  }
}
