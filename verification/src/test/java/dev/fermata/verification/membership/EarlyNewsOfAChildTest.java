package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For a while, no start of a child reaches another node. */
class EarlyNewsOfAChildTest {
  private static final int PARENTS = 10;
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");

  private final Fleet fleet = Fleet.founded(1, 3, 3, 3);
  private final ClientService clients = fleet.node("n1").lane(0).clientService();
  private final List<Outcome<Status>> children = new ArrayList<>();
  private String type = "delegate";

  @ParameterizedTest
  @ValueSource(strings = {"a long poll", "a poll", "a repeated start", "a cancel"})
  void aClientThatHearsOfACommitFindsItsChild(String request) {
    startParents();
    fleet.scheduler.runFor(200);

    Consumer<Outcome<Status>> then = this::askForChild;
    for (int i = 0; i < PARENTS; i++) {
      switch (request) {
        case "a long poll" -> clients.status("p" + i, 60_000, then);
        case "a poll" -> clients.status("p" + i, 0, then);
        case "a cancel" -> clients.cancel("p" + i, then);
        default -> clients.start("p" + i, "delegate", NOTHING, "", then);
      }
    }

    assertAllChildrenAreFound();
  }

  @Test
  void aServiceFindsTheChildThatAnAfterCommitCallNames() {
    fleet.services =
        _ ->
            (post, _) -> {
              if (Json.parse(post.body()).at(List.of("id")) instanceof Json.Text(var child)) {
                clients.status(child, 0, children::add);
              }
            };

    startParents();

    assertAllChildrenAreFound();
  }

  @Test
  void alsoIfItHasManySiblings() {
    type = "delegateToMany";
    aServiceFindsTheChildThatAnAfterCommitCallNames();
  }

  @Test
  void soDoesAnOperatorWhoLooksIntoIt() {
    var shown = new ArrayList<Outcome<?>>();
    startParents();
    fleet.scheduler.runFor(200);
    var inspector = fleet.node("n1").lane(0).inspector();
    for (int i = 0; i < PARENTS; i++) {
      inspector.inspect("child-p" + i, shown::add);
    }

    fleet.awaitThat("all were shown", () -> shown.size() == PARENTS);
    assertThat(shown).allMatch(Outcome.Done.class::isInstance);
  }

  @Test
  void soDoesWhoeverReadsItsIdInATuple() {
    startParents();
    fleet.scheduler.runFor(200);

    Outcome<Snapshots.Reading> read =
        fleet.await(
            then -> clients.read(List.of(Patterns.everyKeyOf("children")), 100, null, then));
    Pattern.compile("child-[0-9a-z]+")
        .matcher(read.toString())
        .results()
        .forEach(id -> clients.cancel(id.group(), children::add));

    assertAllChildrenAreFound();
  }

  @Test
  void aCommitHasAStatusWhileItsChildCannotStart() {
    startParents();
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().hasChild();
    fleet.scheduler.runFor(200);
    fleet.<Outcome<Boolean>>await(then -> fleet.admin("n1").setReadOnly(true, Stamps.NONE, then));

    for (int i = 0; i < PARENTS; i++) {
      clients.status("p" + i, 0, this::askForChild);
    }

    fleet.awaitThat("all were asked for", () -> children.size() == PARENTS);
    assertThat(children)
        .noneMatch(Outcome.Refused.class::isInstance)
        .anyMatch(Outcome.Unknown.class::isInstance);
  }

  @Test
  void aChildIsNotThereBeforeItsParentHasCommitted() {
    startParents();
    fleet.dropped = (_, packet) -> packet.hasIncrement();
    fleet.scheduler.runFor(2_000);

    assertThat(fleet.<Outcome<Status>>await(then -> clients.status("child-p1", 0, then)))
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void theChildOfAParentThatNeverCommitsIsNotThereAndIsForgotten() {
    startParents();
    var announced = new AtomicBoolean();
    fleet.dropped =
        (_, packet) -> {
          announced.compareAndSet(false, packet.getRequest().getHome().hasAnnounce());
          return announced.get() && packet.hasIncrement();
        };
    fleet.scheduler.runFor(1_000);
    assertThat(announced).isTrue();
    assertNoChildIsThere();

    for (int i = 0; i < PARENTS; i++) {
      clients.cancel("p" + i, _ -> {});
    }
    fleet.scheduler.runFor(500);
    fleet.dropped = (_, _) -> false;
    fleet.scheduler.runFor(20_000);
    fleet.dropped = (_, packet) -> packet.getRequest().getHome().hasChildrenOf();
    assertNoChildIsThere();
  }

  private void assertNoChildIsThere() {
    for (int i = 0; i < PARENTS; i++) {
      var child = "child-p" + i;
      assertThat(fleet.<Outcome<Status>>await(then -> clients.status(child, 0, then)))
          .isInstanceOf(Outcome.Refused.class);
    }
  }

  private void startParents() {
    var jar = Program.pack(List.of(Wiring.class));
    fleet.<Outcome<Admin.Deployed>>await(
        then -> fleet.admin("n1").deploy(jar, Map.of("bank", "http://bank"), then));
    long mendedAt = fleet.scheduler.millis() + 500;
    fleet.dropped =
        (_, packet) ->
            packet.getRequest().getHome().hasChild() && fleet.scheduler.millis() < mendedAt;
    for (int i = 0; i < PARENTS; i++) {
      clients.start("p" + i, type, NOTHING, "", _ -> {});
    }
  }

  private void askForChild(Outcome<Status> parent) {
    var result = ((Outcome.Done<Status>) parent).value().getEnding().getResult();
    clients.status(result.toStringUtf8().replace("\"", ""), 0, children::add);
  }

  private void assertAllChildrenAreFound() {
    fleet.awaitThat("all were asked for", () -> children.size() >= PARENTS);
    assertThat(children).allMatch(Outcome.Done.class::isInstance);
  }
}
