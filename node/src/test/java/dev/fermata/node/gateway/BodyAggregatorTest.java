package dev.fermata.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.node.security.Role;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyAggregatorTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int HANDLED = 404;
  private static final Route ROUTE =
      new Route(
          Scope.CLUSTER,
          Role.ADMIN,
          HttpMethod.POST,
          "/",
          it -> it.refuse(new Problem(HANDLED, "")));

  /** Open requests have 7.7 MiB, so bodies may borrow three. */
  private final MemoryBudget budget = new MemoryBudget(128 * MEBIBYTE);

  private final BodyAggregator bodyAggregator =
      new BodyAggregator(
          125 * MEBIBYTE, budget.open(MemoryBudget.Use.OPEN_REQUESTS), new Holdings<>());

  private String holder = "batch";

  @Test
  void oneClientsOpenRequestsLeaveRoomForAnothers() {
    var slow = new Route(Scope.CLUSTER, Role.READ, HttpMethod.POST, "/", _ -> {});
    assertThat(Stream.generate(() -> new Upload(slow).end()).limit(5_000)).endsWith(429);

    holder = "shop";

    assertThat(Stream.generate(() -> new Upload(slow).end()).limit(500)).doesNotContain(429);
    assertThat(Stream.generate(() -> new Upload(slow).end()).limit(500)).endsWith(429);
  }

  @Test
  void bodiesThatNeverEndLeaveRoomForOthers() {
    var stalled = stall(200);

    assertThat(new Upload().add(MEBIBYTE).end()).isEqualTo(HANDLED);
    assertThat(stalled).extracting(Upload::end).startsWith(429).endsWith(HANDLED);
  }

  @Test
  void noMoreThanTheBoundIsKept() {
    assertThat(stall(200)).filteredOn(upload -> upload.end() == HANDLED).hasSize(128);
  }

  @Test
  void whatBodiesBorrowIsChargedAndGivenBack() {
    var stalled = stall(200);
    assertThat(budget.used(MemoryBudget.Use.OPEN_REQUESTS)).isEqualTo(3 * MEBIBYTE);

    stalled.forEach(Upload::end);
    assertThat(budget.used(MemoryBudget.Use.OPEN_REQUESTS)).isZero();
  }

  @Test
  void stalledBodiesGiveWayToOpenRequests() {
    stall(200);
    var waiting = new ArrayList<Exchange>();
    var slow = new Route(Scope.CLUSTER, Role.READ, HttpMethod.POST, "/", waiting::add);
    Stream.generate(() -> new Upload(slow)).limit(5_000).forEach(Upload::end);

    assertThat(waiting.size() * 2_049L).isGreaterThan(budget.share(MemoryBudget.Use.OPEN_REQUESTS));
  }

  @Test
  void aSlowBodyOutlastsThoseThatHaveStalled() {
    var slow = new Upload();
    for (int i = 0; i < 5; i++) {
      slow.add(1_000);
      stall(100);
    }
    assertThat(slow.end()).isEqualTo(HANDLED);
  }

  @Test
  void wholeRequestsAreLimitedByTheirBytesUntilTheyAreAnswered() {
    var waiting = new ArrayList<Exchange>();
    var slow = new Route(Scope.CLUSTER, Role.READ, HttpMethod.POST, "/", waiting::add);
    var statuses = Stream.generate(() -> new Upload(slow).add(MEBIBYTE).end()).limit(20).toList();
    assertThat(waiting).hasSize(8);
    assertThat(statuses.getLast()).isEqualTo(429);

    waiting.getFirst().refuse(new Problem(HANDLED, ""));
    assertThat(new Upload().add(MEBIBYTE).end()).isEqualTo(HANDLED);
  }

  private List<Upload> stall(int uploads) {
    return Stream.generate(() -> new Upload().add(MEBIBYTE)).limit(uploads).toList();
  }

  private final class Upload implements Request {
    private final Body body;
    private int status;

    Upload() {
      this(ROUTE);
    }

    Upload(Route route) {
      var exchange = new Exchange(this, _ -> {});
      exchange.authorized(
          new Principal(holder, Role.ADMIN, Namespace.DEFAULT, true, Set.of()), null, _ -> {});
      body = bodyAggregator.gather(this, route, exchange);
    }

    Upload add(int bytes) {
      body.add(Unpooled.wrappedBuffer(new byte[bytes]));
      return this;
    }

    int end() {
      body.end();
      return status;
    }

    @Override
    public void respond(Response response) {
      status = response.status();
    }

    @Override
    public String method() {
      return "POST";
    }

    @Override
    public String target() {
      return "/";
    }

    @Override
    public String header(AsciiString name) {
      return null;
    }

    @Override
    public String authority() {
      return null;
    }

    @Override
    public void hangUp() {}
  }
}
