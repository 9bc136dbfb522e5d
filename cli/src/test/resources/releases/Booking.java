package stored;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The program of the namespace {@code buying}, in the fixtures from 5ddb48be on. */
public final class Booking {
  public record Said(String text) {}

  private static final Channels<Said> SEATS = Channels.named("seats", Said.class);
  private static final Mailbox<Said, Said> AMEND = Mailbox.of("amend", Said.class, Said.class);
  private static final Operation<Said, Said> AUTHORIZE =
      Operation.of("bank", "authorize", Said.class).prepares("capture", "void");

  @Workflow
  public static String book(Flow flow, Said guest) {
    flow.label("guest", guest.text());
    var text = flow.reserve(SEATS.at("show"), 1, Duration.ofDays(30)).tuple().text();
    text += " " + flow.call(AUTHORIZE, guest).text();
    for (int amendments = 0; amendments < 2; amendments++) {
      var message = flow.receive(AMEND);
      text += " " + message.body().text();
      flow.reply(message, new Said(text));
    }
    return text;
  }
}
