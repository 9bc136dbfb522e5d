package dev.fermata.mirror;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fermata.client.Snapshot;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Iterator;

/**
 * A snapshot's rows in a temporary file. They may not fit the heap, and the snapshot may expire
 * before PostgreSQL has taken them all.
 */
final class SnapshotFile implements AutoCloseable {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

  record Row(String key, String tuple, long count) {}

  private final FileChannel file;

  SnapshotFile() throws IOException {
    file = FileChannel.open(Files.createTempFile("mirror", ".json"), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Writes the rows of one query, and returns their position. */
  String write(Iterator<Snapshot> pages) throws IOException {
    try (var out = JSON.createGenerator(Channels.newOutputStream(file))) {
      while (true) {
        var page = pages.next();
        for (var row : page.results().getFirst()) {
          out.writeObject(new Row(row.key(), row.tuple().toString(), row.count()));
        }
        if (!pages.hasNext()) {
          return page.position();
        }
      }
    }
  }

  Iterator<Row> read() throws IOException {
    return JSON.readerFor(Row.class).readValues(Channels.newInputStream(file.position(0)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
