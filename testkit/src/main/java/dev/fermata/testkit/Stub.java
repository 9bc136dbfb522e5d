package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Outside;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of an outside service. Unless it is told how to {@link #answer}, it accepts each
 * call and holds it until the test takes it with {@link #next}.
 */
public final class Stub<Q extends Record, A extends Record> {
  private static final int OK = 200;
  private static final int ACCEPTED = 202;

  /** A call that waits for its answer. Each way to answer says whether that came in time. */
  public final class Held {
    private final Q request;
    private final String token;

    private Held(Q request, String token) {
      this.request = request;
      this.token = token;
    }

    public Q request() {
      return request;
    }

    public boolean answer(A answer) {
      return reply(OK, TestCluster.json(answer).toStringUtf8());
    }

    public boolean fail(int status) {
      return reply(status, "");
    }

    /** For an answer that no record of the program could spell. */
    public boolean reply(int status, String body) {
      var bytes = ByteString.copyFromUtf8(body);
      Outcome<Receipt> outcome =
          cluster.await(then -> cluster.lane().desk().reply(token, status, bytes, then));
      return outcome instanceof Outcome.Done;
    }
  }

  private final String name;
  private final Class<Q> requestType;
  private final SoloCluster cluster;
  private final SkippedTime time;
  private final List<Q> requests = new ArrayList<>();
  private final Queue<Held> held = new ArrayDeque<>();
  private @Nullable Function<Q, A> answerer;
  private int toBreak;

  Stub(String name, Class<Q> requestType, SoloCluster cluster, SkippedTime time) {
    this.name = name;
    this.requestType = requestType;
    this.cluster = cluster;
    this.time = time;
  }

  /** From now on, answers each call at once. */
  public Stub<Q, A> answer(Function<Q, A> answerer) {
    this.answerer = answerer;
    return this;
  }

  /** The next so many requests arrive, but their connections break. */
  public Stub<Q, A> breakConnections(int calls) {
    toBreak = calls;
    return this;
  }

  /** The oldest call that is held. Lets time pass until there is one. */
  public Held next() {
    if (!time.passUntil(() -> !held.isEmpty(), Duration.ofDays(365))) {
      throw new AssertionError("Nobody calls " + name + ".");
    }
    return held.remove();
  }

  /** Every request that has arrived, repeats included. */
  public List<Q> requests() {
    return List.copyOf(requests);
  }

  void receive(Outside.Post post, Consumer<Outside.Result> then) {
    var request = Decoder.TUPLE.decode(post.body(), requestType);
    requests.add(request);
    Outside.Result result;
    if (toBreak > 0) {
      toBreak--;
      result = new Outside.Broken("the test broke the connection");
    } else if (answerer != null) {
      result = new Outside.Responded(OK, TestCluster.json(answerer.apply(request)));
    } else {
      held.add(new Held(request, post.replyToken()));
      result = new Outside.Responded(ACCEPTED, ByteString.EMPTY);
    }
    cluster.scheduler().after(1, () -> then.accept(result));
  }
}
