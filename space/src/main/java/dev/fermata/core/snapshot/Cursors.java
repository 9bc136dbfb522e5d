package dev.fermata.core.snapshot;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.ReadCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a read's cursor as text. The checksum also covers the queries, which catches a cursor
 * that was garbled or is sent with other queries. Anyone can forge the checksum, so a cursor's
 * contents are still validated.
 */
final class Cursors {
  static final String NOT_OURS =
      "\"after\" is not a cursor for these queries. Send back the \"next\" of the page before,"
          + " unchanged and with the same queries, or leave it out to start a new snapshot.";

  private Cursors() {}

  static ReadCursor firstPageAt(Position position) {
    return ReadCursor.newBuilder().setPosition(position).build();
  }

  static boolean isOfAFirstPage(ReadCursor cursor) {
    return cursor.equals(firstPageAt(cursor.getPosition()));
  }

  static String text(ReadCursor cursor, List<Query> queries) {
    var body = cursor.toByteArray();
    var sealed = ByteBuffer.allocate(Integer.BYTES + body.length).putInt(checksum(body, queries));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(sealed.put(body).array());
  }

  static @Nullable ReadCursor parse(String text, List<Query> queries) {
    try {
      var sealed = Base64.getUrlDecoder().decode(text);
      var cursor = ReadCursor.parseFrom(Arrays.copyOfRange(sealed, Integer.BYTES, sealed.length));
      boolean inRange =
          isOfAFirstPage(cursor) || (cursor.getQuery() >= 0 && cursor.getQuery() < queries.size());
      return inRange && text(cursor, queries).equals(text) ? cursor : null;
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      return null;
    }
  }

  private static int checksum(byte[] body, List<Query> queries) {
    var checksum = new CRC32C();
    checksum.update(body);
    queries.forEach(query -> checksum.update(query.toByteArray()));
    return (int) checksum.getValue();
  }
}
