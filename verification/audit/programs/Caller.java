import dev.fermata.api.Channels;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import java.util.List;

/** Puts numbered tuples through the Java client until it gets a line of input, and prints how many. */
public final class Caller {
  public record Note(int number) {}

  public static void main(String[] urls) throws Exception {
    var notes = Channels.named("notes", Note.class).at("caller");
    int count = 0;
    try (var client = Client.of(List.of(urls))) {
      for (; System.in.available() == 0; count++) {
        client.transact("note-" + count, new Transaction().put(notes, new Note(count), 1));
        Thread.sleep(5);
      }
    }
    System.out.println(count);
  }
}
