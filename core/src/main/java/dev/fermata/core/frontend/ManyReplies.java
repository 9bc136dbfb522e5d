package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.worker.calls.ReplyToken;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Successes that were posted together. Those to one workflow share a request, a command and a wake,
 * as the responses to its pushed calls do. Each has the outcome that it would have had alone.
 */
public final class ManyReplies {
  private static final int OK = 200;

  /** These two keep a request of several answers far below the size of the largest command. */
  private static final int MAX_TOGETHER = 64;

  private static final int MAX_SHARING_BYTES = 16 << 10;

  private record Post(
      ReplyToken token, long lease, ByteString body, Consumer<Outcome<Receipt>> then) {}

  private final ClientService service;
  private final Loop loop;
  private final Map<String, List<Post>> byWorkflow = new LinkedHashMap<>();

  ManyReplies(ClientService service, Loop loop) {
    this.service = service;
    this.loop = loop;
  }

  /**
   * Adds an answer with the status 200, to a call that has none here. {@link #send} must follow.
   *
   * @param lease the one that a worker has named, or 0
   */
  public void add(String token, long lease, ByteString body, Consumer<Outcome<Receipt>> then) {
    var parsed = ReplyToken.parse(token).orElse(null);
    if (parsed != null && body.size() <= MAX_SHARING_BYTES) {
      var posts = byWorkflow.computeIfAbsent(parsed.workflow(), _ -> new ArrayList<>());
      if (posts.size() < MAX_TOGETHER) {
        posts.add(new Post(parsed, lease, body, then));
        return;
      }
    }
    service.leases().answer(token, lease, OK, body, "", then);
  }

  public void send() {
    byWorkflow.forEach(this::send);
    byWorkflow.clear();
  }

  private void send(String workflow, List<Post> posts) {
    if (posts.size() == 1) {
      sendAlone(posts.getFirst());
      return;
    }
    var input = ReplySender.inputTo(workflow, loop);
    posts.forEach(
        it -> input.addAnswers(ReplySender.posted(it.token.call(), it.lease, OK, it.body)));
    int bytes = posts.stream().mapToInt(post -> post.body.size()).sum();
    service.<HomeResponse>begin(
        workflow,
        loop.timings().request().timeoutMillis,
        outcome -> tell(posts, outcome),
        request -> {
          if (service.holdAsAnswer(request, workflow, bytes)) {
            request.ask(
                HomeRequest.newBuilder().setInput(input),
                response -> {
                  if (response.getRefusal() == HomeResponse.Refusal.READ_ONLY
                      || !ReplySender.isTurnedAway(request, response)) {
                    request.done(response);
                  }
                });
          }
        });
  }

  /**
   * A home that cannot read one of them, or is read-only for one, records none. Each is then judged
   * by itself.
   */
  private void tell(List<Post> posts, Outcome<HomeResponse> outcome) {
    for (int i = 0; i < posts.size(); i++) {
      var post = posts.get(i);
      switch (outcome) {
        case Outcome.Done<HomeResponse>(var response) when response.getReceiptsCount() > 0 ->
            post.then.accept(ReplySender.outcomeOf(response.getReceipts(i)));
        case Outcome.Done<HomeResponse> _ -> sendAlone(post);
        case Outcome.Refused<HomeResponse>(var why, var detail) ->
            post.then.accept(new Outcome.Refused<>(why, detail));
        case Outcome.Unknown<HomeResponse>(var detail) ->
            post.then.accept(new Outcome.Unknown<>(detail));
      }
    }
  }

  private void sendAlone(Post post) {
    service.leases().answer(post.token.text(), post.lease, OK, post.body, "", post.then);
  }
}
